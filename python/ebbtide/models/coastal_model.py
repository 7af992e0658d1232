"""A hydrostatic coastal model on a C grid with equal sigma layers, scored against gauges.

Arrays are [layer, y, x], with layer 0 on top. `u` sits on a cell's east face and `v` on its north
face. Salt is held as its difference from the ocean's. The state keeps its halos, and a step works
on whole padded arrays: kernels compute only the cells that are needed.

For speed, constants and 2-D factors are always combined before they meet a 3-D field.
"""

from typing import Any, NamedTuple

import numpy as np

import ebbtide as eb
from ebbtide.models.coastal_checks import check_inputs, check_series

GRAVITY, CORIOLIS, HALINE, OCEAN_SALT = 9.81, 1e-4, 7.6e-4, 35.0
WIND_X, WIND_Y = 5e-5, -2e-5  # kinematic stress, m2/s2
VISCOSITY = 0.02  # in cells squared for each step
SIGMAS = {"eta": 0.05, "salt": 0.5}  # the standard errors of readings that have none of their own
DOMAIN_LENGTH, SECONDS_PER_METRE = 102400.0, 0.02  # these give `dx` and `dt` their defaults

# The maps that the model reads, each with a harmless value to stand in on land.
MAPS = {
    "depth": 1.0,
    "log_drag": 0.0,
    "log_mix": 0.0,
    "sponge": 0.0,
    "river": 0.0,
    "surface_salt": OCEAN_SALT,
}


Field = Any  # a traced array, which NumPy's own annotations do not know
Sums = dict[str, Field]  # at gauges whose readings are means over time


class State(NamedTuple):
    eta: Field
    u: Field
    v: Field
    salt: Field


def coastal(comm: eb.Comm, inputs: eb.Inputs) -> None:
    """Runs one step for each value of `tide`, and adds the misfit at the gauges."""
    eb.default_wrt("depth", "log_drag", "log_mix")
    eb.axes_rise()
    if comm.rank == 0:
        check_inputs(inputs, MAPS)
        label_outputs(inputs)
    sea = Sea(comm, inputs)
    if comm.rank == 0:
        check_series(inputs, sea.dt)
    grid, steps = sea.grid, len(inputs["tide"])
    observer = Table(sea, inputs) if "reading_time" in inputs else Records(sea, inputs)
    gauges = observer.gauges
    keeps_series = bool(inputs.get("gauge_series", False))

    def step(carried: tuple[State, Sums], n: Field) -> tuple[State, Sums]:
        state, sums = carried
        u, v = grid.exchange(*sea.momentum(state))
        eta, salt = sea.transport(State(state.eta, u, v, state.salt), inputs["tide"][n])
        eta, salt = grid.exchange(eta, salt)

        level, surface = grid.interior(eta), grid.interior(salt)[0]
        sums = observer.observe(n, level, surface, sums)
        if keeps_series:
            gauges.record("gauge_eta", gauges.sample(level))
            gauges.record("gauge_salt", gauges.sample(surface) + OCEAN_SALT)
        volume = grid.sum(level) * sea.dx**2
        eb.check(np.isfinite(volume), "the water's volume is not finite: try a smaller `dt`")
        eb.record("volume", volume)
        return State(eta, u, v, salt), sums

    final, _ = eb.time_loop(step, (sea.at_rest(), observer.start), steps=steps)
    if inputs.get("final_fields", False):
        for name, field in final._replace(salt=final.salt + OCEAN_SALT)._asdict().items():
            grid.record(name, field)


def label_outputs(inputs: eb.Inputs) -> None:
    step = inputs["tide"].dims or ("step",)
    cells = inputs["mask"].dims or ("y", "x")
    eb.label_output("misfit", units="1")
    eb.label_output("volume", units="m3", dims=step)
    for name, units in {"eta": "m", "u": "m s-1", "v": "m s-1", "salt": "1e-3"}.items():
        eb.label_output(name, units=units, dims=("layer", *cells))
        if name in SIGMAS:
            eb.label_output(f"gauge_{name}", units=units, dims=(*step, "gauge"))


class Records:
    """Gauges in given cells, which are all read after every `observe_every` steps."""

    def __init__(self, sea: "Sea", inputs: eb.Inputs) -> None:
        self.gauges = sea.grid.gauges(inputs["gauge_y"], inputs["gauge_x"])
        self.inputs, self.every = inputs, int(inputs["observe_every"])
        self.start: Sums = {}

    def observe(self, n: Field, eta: Field, salt: Field, sums: Sums) -> Sums:
        gauges, every = self.gauges, self.every

        def compare() -> None:
            record = n // every
            modelled = gauges.collect([gauges.sample(eta), gauges.sample(salt) + OCEAN_SALT])
            if modelled is not None:
                for row, (name, sigma) in enumerate(SIGMAS.items()):
                    observed = self.inputs["observed_" + name][record]
                    error = np.where(np.isnan(observed), 0.0, modelled[row] - observed)
                    eb.add_residuals(error / sigma)

        eb.when(n % every == every - 1, compare)
        return sums


class Table:
    """Readings that each have their own position and time."""

    def __init__(self, sea: "Sea", inputs: eb.Inputs) -> None:
        self.readings = readings = eb.Readings(
            sea.grid, inputs, dt=sea.dt, steps=len(inputs["tide"])
        )
        self.gauges, self.names = readings.gauges, [q for q in SIGMAS if q in readings.names]
        self.start = {name: readings.no_sums() for name in self.names if readings.has_means}

    def observe(self, n: Field, eta: Field, salt: Field, sums: Sums) -> Sums:
        def field(name: str) -> Field:
            return eta if name == "eta" else salt + OCEAN_SALT

        def compare(error: Any) -> None:
            for name in self.names:
                off = error(name, sums=sums[name]) if sums else error(name, field(name))
                eb.add_residuals(off / error.sigma(name, SIGMAS[name]))

        sums = {name: self.readings.add_up(n, x, field(name)) for name, x in sums.items()}
        self.readings.when_due(n, compare)
        return sums


class Sea:
    """One rank's tile: its fixed maps, with halos, and the physics that acts on it."""

    def __init__(self, comm: eb.Comm, inputs: eb.Inputs) -> None:
        shape = inputs["mask"].shape
        self.grid = grid = eb.Grid(comm, shape, halo=1, wet=inputs["mask"])
        self.nz = int(inputs["nz"])
        self.dx = float(inputs.get("dx", DOMAIN_LENGTH / max(shape)))
        self.dt = float(inputs.get("dt", SECONDS_PER_METRE * self.dx))
        self.layer = np.arange(self.nz, dtype=float)[:, None, None]

        wet = grid.read_padded(inputs["mask"]) > 0
        y, x = grid.tile
        maps, place = {}, f"a wet cell of [{y.start}:{y.stop}, {x.start}:{x.stop}]"
        for name, on_land in MAPS.items():
            maps[name] = np.where(wet, grid.read_padded(inputs[name]), on_land)
            finite = np.isfinite(grid.interior(maps[name]))
            eb.check(finite, f"`{name}` is NaN or infinite in {place}")
        eb.check(grid.interior(maps["depth"]) > 0, f"`depth` is not positive in {place}")
        self.wet = wet.astype(float)
        self.depth, self.surface_salt = maps["depth"], maps["surface_salt"]
        self.sponge, self.river = maps["sponge"], maps["river"]
        self.drag, self.mix = np.exp(maps["log_drag"]), np.exp(maps["log_mix"])

    def at_rest(self) -> State:
        salt = (self.surface_salt - OCEAN_SALT) * (1 - 0.3 * (self.layer + 0.5) / self.nz)
        return State(np.zeros_like(self.depth), np.zeros_like(salt), np.zeros_like(salt), salt)

    def momentum(self, state: State) -> tuple[Field, Field]:
        """The new velocities."""
        eta, u, v, salt = state
        dt = self.dt
        dz = (self.depth + eta) * (1 / self.nz)

        # Every change of velocity is divided by `unit`, which leaves advection with no factor.
        unit = 0.5 * dt / self.dx
        buoyancy = GRAVITY * HALINE
        salt_above = np.cumsum(salt, axis=0) - 0.5 * salt
        pressure = 2 * GRAVITY * eta + (2 * buoyancy * dz) * salt_above

        def advance(own: Any, other: Any, x: int, y: int, turn: float, wind: float) -> Field:
            """One velocity component, whose faces lie in direction (x, y)."""

            def both(a: Field) -> Field:
                return a + eb.shift(a, y, x)

            def across(a: Field) -> Field:
                return eb.shift(a, y, x) - a

            ahead, behind = eb.shift(own, y, x), eb.shift(own, -y, -x)
            left, right = eb.shift(own, x, y), eb.shift(own, -x, -y)
            pair = both(other)
            cross = 0.25 * (pair + eb.shift(pair, -x, -y))
            slope = buoyancy * across(eta) - (self.layer + 0.5) * (buoyancy * across(dz))
            pushed = (
                own * ((1 - 4 * VISCOSITY) / unit - ahead + behind)
                + cross * (turn * dt / unit - left + right)
                + (VISCOSITY / unit) * (ahead + behind + left + right)
                - (across(pressure) + both(salt) * slope)
            )

            inverse_dz = 2 / both(dz)
            pushed = pushed.at[0].add((wind * dt / unit) * inverse_dz)
            speed = np.sqrt(own[-1] ** 2 + cross[-1] ** 2 + 1e-4)
            friction = 0.5 * dt * both(self.drag) * speed * inverse_dz
            coupling = 0.5 * dt * both(self.mix) * inverse_dz**2
            is_open = unit * self.wet * eb.shift(self.wet, y, x)
            return mix_columns(is_open * pushed, 1.0, coupling, friction)

        return advance(u, v, 1, 0, CORIOLIS, WIND_X), advance(v, u, 0, 1, -CORIOLIS, WIND_Y)

    def transport(self, state: State, tide: Field) -> tuple[Field, Field]:
        """The new sea level and salt."""
        eta, u, v, salt = state
        dt, nz = self.dt, self.nz
        dz = (self.depth + eta) * (1 / nz)

        def net_outflow(east: Field, north: Field) -> Field:
            return east - eb.shift(east, 0, -1) + north - eb.shift(north, -1, 0)

        def upwind(flow: Field, *toward: int) -> Field:
            return flow * np.where(flow > 0, salt, eb.shift(salt, *toward))

        # Flows are in metres of a cell's thickness for each step.
        east = (0.5 * dt / self.dx) * (dz + eb.shift(dz, 0, 1)) * u
        north = (0.5 * dt / self.dx) * (dz + eb.shift(dz, 1, 0)) * v
        lost_above = np.cumsum(net_outflow(east, north), axis=0)
        lost = lost_above[-1]
        sinking = (self.layer + 1) / nz * lost - lost_above
        salt_down = upwind(sinking, 1, 0, 0)
        salt_out = net_outflow(upwind(east, 0, 1), upwind(north, 1, 0))
        content = dz * salt - salt_out - salt_down + eb.shift(salt_down, -1, 0, 0)

        free_eta = eta - lost
        new_dz = (self.depth + free_eta) * (1 / nz)
        forced = (1 - self.sponge - self.river) * content - (OCEAN_SALT * self.river) * new_dz
        new_salt = mix_columns(forced, new_dz, dt * self.mix / new_dz)
        return free_eta + self.sponge * (tide - free_eta), new_salt


def mix_columns(rhs: Field, weight: Any, coupling: Field, bed: Any = None) -> Field:
    """Backward-Euler vertical mixing. In each layer it solves

    weight * x + coupling * (x - x_above) + coupling * (x - x_below) = rhs,

    with no flux through the surface, and a loss of `bed * x` through the bed.
    """
    off = -coupling
    diagonal: Field = np.broadcast_to(weight + 2 * coupling, rhs.shape)
    diagonal = diagonal.at[0].add(off).at[-1].add(off if bed is None else off + bed)
    return eb.tridiagonal(off, diagonal, off, rhs, axis=0)
