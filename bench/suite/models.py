"""The models. Each takes the library `eb` and the arrays `np`, before its usual arguments."""

from typing import Any

import numpy

AXES = (0, 1), (1, 0)


def around(grid: Any, padded: Any, reach: int = 1) -> Any:
    """The sum of the four cells at that distance."""
    return sum(grid.at(padded, y=k * y, x=k * x) for y, x in AXES for k in (-reach, reach))


def weno(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """A dye is carried by fifth-order WENO fluxes, with three Runge-Kutta stages."""
    grid = eb.Grid(comm, inputs["dye"].shape[1:], halo=3, periodic=True)

    def at_face(a: Any, b: Any, c: Any, d: Any, e: Any) -> Any:
        bends = a - 2 * b + c, b - 2 * c + d, c - 2 * d + e
        slopes = a - 4 * b + 3 * c, b - d, 3 * c - 4 * d + e
        guesses = 2 * a - 7 * b + 11 * c, -b + 5 * c + 2 * d, 2 * c + 5 * d - e
        weights = [
            best / (13 / 12 * bend**2 + 0.25 * slope**2 + 1e-6) ** 2
            for best, bend, slope in zip((0.1, 0.6, 0.3), bends, slopes, strict=True)
        ]
        return sum(w * guess for w, guess in zip(weights, guesses, strict=True)) / (
            6 * sum(weights)
        )

    def advance(dye: Any) -> Any:
        padded, loss = grid.exchange(dye), 0
        for y, x in AXES:
            flux = at_face(*(eb.shift(padded, k * y, k * x) for k in range(-2, 3)))
            loss = loss + 0.2 * (flux - eb.shift(flux, -y, -x))
        return dye - grid.interior(loss)

    def step(dye: Any, n: Any) -> Any:
        return dye / 3 + 2 / 3 * advance(0.75 * dye + 0.25 * advance(advance(dye)))

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["dye"]), int(inputs["steps"])) ** 2)


def shallow_water(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """Finite volumes with Rusanov's flux and Manning's drag, and four Runge-Kutta stages."""
    grid = eb.Grid(comm, inputs["depth"].shape, periodic=True)
    manning = 0.03 * grid.read(inputs["manning"])

    def rates(state: Any) -> Any:
        h, hu, hv = padded = grid.exchange(*state)
        u, v, pressure = hu / h, hv / h, 4.9 * h * h
        depth, speed = grid.at(h), grid.at(np.sqrt(u * u + v * v + 1e-8))
        drag = 9.8 * manning**2 * speed / (depth * np.cbrt(depth))
        change = [0.0, -drag * state[1], -drag * state[2]]
        fluxes = (hu, hu * u + pressure, hv * u), (hv, hu * v, hv * v + pressure)
        for (y, x), normal, flux in zip(AXES, (u, v), fluxes, strict=True):
            wave = np.abs(normal) + np.sqrt(9.8 * h)
            wave = np.maximum(wave, eb.shift(wave, y, x))
            for i, (q, f) in enumerate(zip(padded, flux, strict=True)):
                face = 0.5 * (f + eb.shift(f, y, x) - wave * (eb.shift(q, y, x) - q))
                change[i] = change[i] - (grid.at(face) - grid.at(face, y=-y, x=-x))
        return change

    def step(state: Any, n: Any) -> Any:
        stages = [rates(state)]
        for dt in 0.02, 0.02, 0.04:
            stages.append(rates([q + dt * k for q, k in zip(state, stages[-1], strict=True)]))
        each = zip(state, *stages, strict=True)
        return [q + 0.04 / 6 * (a + 2 * b + 2 * c + d) for q, a, b, c, d in each]

    depth = grid.read(inputs["depth"])
    eb.add_misfit(
        eb.time_loop(step, [depth, 0.3 * depth, 0.2 * depth], int(inputs["steps"]))[1] ** 2
    )


def flood(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """Local-inertial flow that wets and dries, with a time step that follows the deepest water."""
    grid = eb.Grid(comm, inputs["bed"].shape, halo=2)
    bed, manning = grid.read_padded(inputs["bed"]), 0.05 * grid.read_padded(inputs["manning"])

    def through_faces(depth: Any, flow: Any, dt: Any, y: int, x: int) -> Any:
        level = bed + depth
        over = np.maximum(level, eb.shift(level, y, x)) - np.maximum(bed, eb.shift(bed, y, x))
        wet = (bed > 0) & (eb.shift(bed, y, x) > 0) & (over > 1e-3)
        h = np.where(wet, over, 1.0)
        pushed = flow - 0.98 * dt * h * (eb.shift(level, y, x) - level)
        flow = pushed / (1 + 9.8 * dt * manning**2 * np.abs(flow) / (h * h * np.cbrt(h)))
        return np.where(wet, flow, 0.0)

    def step(state: Any, n: Any) -> Any:
        dt = 2 / np.sqrt(9.8 * np.maximum(grid.max(state[0]), 0.1))
        depth, east, north = grid.exchange(*state)
        east, north = through_faces(depth, east, dt, 0, 1), through_faces(depth, north, dt, 1, 0)
        outflow = east - eb.shift(east, 0, -1) + north - eb.shift(north, -1, 0)
        return [grid.interior(x) for x in (depth - 0.1 * dt * outflow, east, north)]

    depth = grid.read(inputs["depth"])
    start = [depth, 0.01 * depth, 0.01 * depth]
    eb.add_misfit(eb.time_loop(step, start, int(inputs["steps"]))[0] ** 2)


def closure(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """A small neural network gives each cell its diffusivity."""
    grid = eb.Grid(comm, inputs["heat"].shape)
    first, second, last = (inputs[name][...] - 1 for name in ("first", "second", "last"))

    def step(heat: Any, n: Any) -> Any:
        padded = grid.exchange(heat)
        bend = around(grid, padded) - 4 * heat
        slopes = [grid.at(padded, y=y, x=x) - grid.at(padded, y=-y, x=-x) for y, x in AXES]
        hidden = np.tanh(np.stack([heat, bend, *slopes], axis=-1) @ first + inputs["bias"][...])
        return heat + (0.1 + 0.01 * (np.tanh(hidden @ second) @ last)) * bend

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["heat"]), int(inputs["steps"])) ** 2)


def tracers(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """Twenty tracers in one array are carried, mixed, and taken up at rates of their own."""
    grid = eb.Grid(comm, inputs["mixing"].shape)
    mixing, rate = 0.1 * grid.read(inputs["mixing"]), 0.01 * inputs["rate"][...]

    def step(c: Any, n: Any) -> Any:
        padded = grid.exchange(c)
        carried = 0.1 * (grid.at(padded, x=-1) - c) + mixing * (around(grid, padded) - 4 * c)
        sunk = 0.05 * (eb.shift(c, -1, 0, 0) - c)
        return c + carried + sunk - rate[:, None, None, None] * c * (c[0] / (0.5 + c[0]))

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["tracers"]), int(inputs["steps"])) ** 2)


def particles(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """Particles, as an array of [N, 3], sink through a current that weakens with depth."""
    count, size = inputs["start"].shape[0], inputs["u"].shape[0]
    rank, ranks = (comm.rank, comm.size) if comm else (0, 1)
    u, v = inputs["u"][...] - 1, inputs["v"][...] - 1

    def velocity(p: Any) -> Any:
        x, y, shear = p[:, 0] % (size - 1), p[:, 1] % (size - 1), np.exp(-p[:, 2] / size)
        flow = [shear * eb.bilinear(u, y, x), shear * eb.bilinear(v, y, x), 0.1 * shear]
        return np.stack(flow, axis=1)

    def step(p: Any, n: Any) -> Any:
        return p + 0.1 * velocity(p + 0.05 * velocity(p))

    start = size * inputs["start"][count * rank // ranks : count * (rank + 1) // ranks]
    eb.add_misfit((eb.time_loop(step, start, int(inputs["steps"])) - start) ** 2)


def mesh(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """Finite volumes on an unstructured mesh, with a flux that grows with the head."""
    cells = eb.Mesh(comm, inputs["head"].shape[0], inputs["faces"])
    conductance = 0.02 * cells.read_elements(inputs["conductance"])

    def step(head: Any, n: Any) -> Any:
        left, right = cells.at_corners(cells.exchange(head))
        flux = conductance * (left + right) * (left - right)
        return head + cells.assemble(-flux, flux)

    eb.add_misfit(eb.time_loop(step, cells.read(inputs["head"]), int(inputs["steps"])) ** 2)


def implicit(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """Each step of a diffusion is solved by conjugate gradients."""
    grid = eb.Grid(comm, inputs["heat"].shape)
    capacity = grid.read(inputs["capacity"])

    def matrix_times(x: Any) -> Any:
        return (capacity + 8) * x - 2 * around(grid, grid.exchange(x))

    def step(heat: Any, n: Any) -> Any:
        return eb.conjugate_gradient(comm, matrix_times, capacity * heat, tolerance=1e-11)

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["heat"]), int(inputs["steps"])) ** 2)


def acoustic(eb: Any, np: Any, comm: Any, inputs: Any) -> None:
    """A wave in three dimensions, of eighth order in space, with a sponge from a plain array."""
    ny, nx = inputs["speed"].shape[1:]
    grid = eb.Grid(comm, (ny, nx), halo=4)
    y, x = numpy.meshgrid(numpy.linspace(-1, 1, ny), numpy.linspace(-1, 1, nx), indexing="ij")
    sponge = (1 - 0.05 * (y**8 + x**8))[grid.tile]
    courant = (0.2 * grid.read(inputs["speed"])) ** 2

    def step(state: Any, n: Any) -> Any:
        before, now = state
        padded, bend = grid.exchange(now), -3 * 205 / 72 * now
        for k, weight in enumerate((8 / 5, -1 / 5, 8 / 315, -1 / 560), 1):
            vertical = eb.shift(now, k, 0, 0) + eb.shift(now, -k, 0, 0)
            bend = bend + weight * (around(grid, padded, k) + vertical)
        return now, sponge * (2 * now - before + courant * bend)

    start = grid.read(inputs["pressure"])
    eb.add_misfit(eb.time_loop(step, (start, start), int(inputs["steps"]))[1] ** 2)
