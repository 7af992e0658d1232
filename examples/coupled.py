"""An ocean and an atmosphere, each on its own ranks. What mixing and sunlight explain the sea?

The ocean carries its surface temperature round two gyres, on a grid. The atmosphere is a line of
latitudes that spreads heat faster, so it sub-cycles. In each step their leaders trade temperatures
by latitude. On one rank, that rank plays both parts, and sends to itself.

    python examples/coupled.py
"""

import numpy as np
from pictures import run_and_draw, show_gradient

import ebbtide as eb

SUB_STEPS = 4
AIR_MIXING, COOLING = 0.2, 0.004  # in each sub-step
AIR_RESPONSE, SEA_RESPONSE = 0.01, 0.005
TO_AIR, TO_SEA = 1, 2  # tags


class Ocean:
    def __init__(self, comm, inputs):
        self.comm, self.grid = comm, eb.Grid(comm, inputs["sea"].shape, halo=1)
        grid = self.grid
        inside = grid.exchange(eb.ones(grid.tile_shape))
        stream, mixing = grid.read_padded(inputs["stream"]), grid.read_padded(inputs["mixing"])
        self.faces = []
        for y, x, sign in [(0, 1, -1), (1, 0, 1)]:
            is_open = inside * eb.shift(inside, y, x)
            current = sign * (stream - eb.shift(stream, -x, -y))
            spread = 0.5 * (mixing + eb.shift(mixing, y, x))
            self.faces.append((y, x, is_open * 0.5 * current, is_open * spread))

    def by_latitude(self, sea):
        """Each latitude's mean temperature, on the leader."""
        (ny, nx), (rows, _) = self.grid.shape, self.grid.tile
        return self.comm.reduce(eb.zeros(ny).at[rows].set(sea.sum(axis=1) / nx), root=0)

    def step(self, sea, air_on_leader):
        air = self.comm.bcast(air_on_leader, root=0)[self.grid.tile[0], None]
        padded = self.grid.exchange(sea)
        for y, x, current, spread in self.faces:
            ahead = eb.shift(padded, y, x)
            flux = current * (padded + ahead) + spread * (padded - ahead)
            sea = sea - self.grid.interior(flux - eb.shift(flux, -y, -x))
        return sea + SEA_RESPONSE * (air - sea)


class Atmosphere:
    def __init__(self, comm, inputs):
        edges = np.arange(comm.size + 1) * len(inputs["air"]) // comm.size
        self.comm, self.counts = comm, np.diff(edges)
        self.rows = slice(*edges[comm.rank : comm.rank + 2])
        self.sunlight = inputs["sunlight"][self.rows] * inputs["solar_constant"]

    def by_latitude(self, air):
        return self.comm.gatherv(air, self.counts, root=0)

    def step(self, air, sea_on_leader):
        comm = self.comm
        sea = comm.scatterv(sea_on_leader, self.counts, root=0)
        neighbours = [rank for rank in (comm.rank - 1, comm.rank + 1) if 0 <= rank < comm.size]
        for _ in range(SUB_STEPS):
            # At a pole the edge is repeated, so that no heat crosses it.
            edges = {comm.rank - 1: air[:1], comm.rank + 1: air[-1:]}
            for rank in neighbours:
                comm.send(edges[rank], dest=rank)
            for rank in neighbours:
                edges[rank] = comm.recv(1, source=rank)
            padded = np.concatenate([edges[comm.rank - 1], air, edges[comm.rank + 1]])
            radiation = self.sunlight - COOLING * air * (1 + air / 300) ** 4
            air = air + AIR_MIXING * np.diff(padded, 2) + AIR_RESPONSE * (sea - air) + radiation
        return air


def coupled(world, inputs):
    eb.default_wrt("mixing", "sunlight", "solar_constant", "sea")
    latitudes = len(inputs["air"])
    air_leader, sea_leader = 0, min(max(world.size // 4, 1), world.size - 1)
    in_sea, in_air = world.rank >= sea_leader, world.rank < max(sea_leader, 1)
    comm = world.split(color=in_sea)

    start = {}
    if in_sea:
        ocean = Ocean(comm, inputs)
        start["sea"] = ocean.grid.read(inputs["sea"])
    if in_air:
        atmosphere = Atmosphere(comm, inputs)
        start["air"] = inputs["air"][atmosphere.rows]

    def offer(temperatures, leader, dest, tag):
        if world.rank == leader:
            world.send(temperatures, dest, tag)

    def accept(leader, source, tag):
        return world.recv(latitudes, source if world.rank == leader else eb.PROC_NULL, tag)

    def step(state, n):
        if in_sea:
            offer(ocean.by_latitude(state["sea"]), sea_leader, air_leader, TO_AIR)
        if in_air:
            offer(atmosphere.by_latitude(state["air"]), air_leader, sea_leader, TO_SEA)
        new = {}
        if in_sea:
            new["sea"] = ocean.step(state["sea"], accept(sea_leader, air_leader, TO_SEA))
        if in_air:
            new["air"] = atmosphere.step(state["air"], accept(air_leader, sea_leader, TO_AIR))
        return new

    end = eb.time_loop(step, start, steps=int(inputs["steps"]))
    if in_sea:
        eb.add_misfit(0.5 * (end["sea"] - ocean.grid.read(inputs["observed_sea"])) ** 2)
        ocean.grid.record("final_sea", end["sea"])
    if in_air:
        eb.add_misfit(0.5 * (end["air"] - inputs["observed_air"][atmosphere.rows]) ** 2)


def make_inputs(size=48, steps=300):
    """A basin from the equator to the pole, with currents that are strongest in the west."""
    y, x = np.meshgrid(*[np.arange(1, n + 1) / n for n in (size, 2 * size)], indexing="ij")
    warmth = 28 * np.cos(0.5 * np.pi * y) ** 2
    gyres = np.sin(2 * np.pi * y) * (1 - x) * (1 - np.exp(-x / 0.08))
    return {
        "sea": warmth,
        "air": warmth[:, 0] - 1,
        "stream": size / 48 * 2.5 * gyres,
        "mixing": 0.08 + 0.02 * np.cos(3 * x),
        "sunlight": 0.005 * warmth[:, 0] + 0.01,
        "solar_constant": 1.0,
        "observed_sea": warmth + 1.5 * gyres,
        "observed_air": warmth[:, 0],
        "steps": steps,
    }


def draw(figure, inputs, result):
    panels = figure.subplot_mosaic([["sea", "mixing"], ["sun", "sun"]], height_ratios=[2, 1])
    sea = panels["sea"].imshow(result.outputs["final_sea"], origin="lower", cmap="RdYlBu_r")
    figure.colorbar(sea)
    panels["sea"].set_title("Final sea temperature (°C)")
    show_gradient(panels["mixing"], result.gradient["mixing"], "Gradient for the ocean's mixing")
    panels["sun"].plot(np.linspace(0, 90, len(inputs["air"])), result.gradient["sunlight"])
    panels["sun"].set(title="Gradient for the sunlight, through both models", xlabel="latitude")


if __name__ == "__main__":
    run_and_draw(coupled, make_inputs(), draw, ranks=8)
