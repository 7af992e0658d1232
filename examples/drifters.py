"""Drifters in a tidal flow, which change owner as they move. What flow explains their tracks?

The sea is periodic, and each rank owns a strip of columns with the drifters in it. Most are caught
in one eddy, and so on one rank. A rank holds its drifters in a fixed number of slots. Those that
leave go to a neighbour in a message whose length depends on the data, taken from any source.

    python examples/drifters.py
"""

import ebbtide as eb
import numpy as np
from pictures import run_and_draw, show_gradient

OBSERVE_EVERY = 10
X, Y, NAME = range(3)  # the rows of a rank's slots; NAME counts from 1, and is 0 in an empty slot


def drifters(comm, inputs):
    eb.default_wrt("stream", "start")
    (ny, nx), total = inputs["stream"].shape, inputs["start"].shape[1]
    edges = np.arange(comm.size + 1) * nx // comm.size
    west, east = edges[comm.rank : comm.rank + 2]
    neighbours = sorted({(comm.rank + side) % comm.size for side in (-1, 1)} - {comm.rank})

    # Velocities at this strip's nodes, the far edge's included.
    stream = inputs["stream"][:, np.arange(west - 1, east + 2) % nx]
    u = 0.5 * (np.roll(stream, 1, axis=0) - np.roll(stream, -1, axis=0))[:, 1:-1]
    v = 0.5 * (stream[:, 2:] - stream[:, :-2])

    # Sizes are fixed while tracing, from the column in which each drifter is released.
    released = np.asarray(inputs["release_column"])
    mine = np.flatnonzero((west <= released) & (released < east))
    nearby = np.count_nonzero((west - nx / 16 <= released) & (released < east + nx / 16))
    packet = total // 32 + 8
    capacity = min(nearby + total // 8, total) + packet
    slots = eb.zeros((3, capacity)).at[:NAME, : len(mine)].set(inputs["start"][:, mine])
    slots = slots.at[NAME, : len(mine)].set(mine + 1.0)

    def move(slots, tide):
        x, y, name = slots
        left, below = np.floor(x), np.floor(y)
        i = np.where(name > 0, left % nx - west, 0).astype(int)
        j = (below % ny).astype(int)
        above = (j + 1) % ny

        def at_drifters(field):
            south = field[j, i] + (x - left) * (field[j, i + 1] - field[j, i])
            north = field[above, i] + (x - left) * (field[above, i + 1] - field[above, i])
            return south + (y - below) * (north - south)

        return np.stack([x + tide * at_drifters(u), y + tide * at_drifters(v), name])

    def first_few(chosen):
        """The first `packet` slots that are chosen, and how many are chosen in all."""
        so_far = np.cumsum(chosen.astype(int))
        found = np.searchsorted(so_far, np.arange(packet) + 1)
        return np.minimum(found, capacity - 1), so_far[-1]

    def hand_over(slots):
        column = np.floor(slots[X]) % nx
        for neighbour in neighbours:
            theirs = (edges[neighbour] <= column) & (column < edges[neighbour + 1])
            leaving = theirs & (slots[NAME] > 0)
            where, count = first_few(leaving)
            comm.send(slots[:, where].T, dest=neighbour, count=3 * count)
            slots = slots.at[NAME].set(np.where(leaving, 0.0, slots[NAME]))
        at_home = (west <= column) & (column < east)
        eb.check(at_home | (slots[NAME] == 0), "a drifter crossed a whole strip in one step")
        for _ in neighbours:
            arrivals = comm.recv((packet, 3), source=eb.ANY_SOURCE)  # zeros pad it: empty slots
            where, count = first_few(slots[NAME] == 0)
            eb.check(count >= packet, "too many drifters on one rank")
            slots = slots.at[:, where].set(arrivals.T)
        return slots

    def names(slots):
        return np.maximum(slots[NAME] - 1, 0).astype(int)

    def observe(slots, record):
        error = slots[:NAME] - inputs["tracks"][record][:, names(slots)]
        eb.add_misfit(np.where(slots[NAME] > 0, 0.5 * error**2, 0.0))

    def step(slots, n):
        slots = move(slots, inputs["tide"][n])
        slots = hand_over(slots) if neighbours else slots
        eb.when((n + 1) % OBSERVE_EVERY == 0, lambda: observe(slots, n // OBSERVE_EVERY))
        return slots

    slots = eb.time_loop(step, slots, steps=len(inputs["tide"]))
    ends = np.where(slots[NAME] > 0, slots.at[NAME].set(comm.rank), 0.0)
    eb.record("ends", comm.allreduce(eb.zeros((3, total)).at[:, names(slots)].add(ends)))


def make_inputs(size=64, count=400, steps=200):
    """A row of eddies and a jet. Four drifters in five start in the eye of one eddy."""
    rng = np.random.default_rng(0)
    y, x = np.meshgrid(*2 * [2 * np.pi * np.arange(size) / size], indexing="ij")
    eye = np.array([[0.53], [0.5]])
    eddies = np.cos(2 * (x - 2 * np.pi * eye[0])) * np.cos(y)
    start = rng.uniform(0, 1, (2, count))
    crowd = 4 * count // 5
    start[:, :crowd] = eye + 0.025 * (start[:, :crowd] - 0.5)
    start *= size
    drift = rng.normal(0, 0.05, (steps // OBSERVE_EVERY, 2, count)).cumsum(axis=0)
    return {
        "stream": size / 64 * (1.5 * eddies + 2.5 * np.cos(y) + 0.4 * np.cos(2 * y)),
        "start": start,
        "release_column": start[0].astype(int),
        "tide": 1 + 0.5 * np.sin(np.arange(steps) / 15),
        "tracks": start + drift,
    }


def draw(figure, inputs, result):
    size = len(inputs["stream"])
    flow, sensitivity = figure.subplots(1, 2)
    x, y, owner = result.outputs["ends"].values
    flow.contour(inputs["stream"], 14, colors="0.8", linewidths=0.7, linestyles="solid")
    flow.scatter(*inputs["start"], s=16, c="0.4", marker="+", linewidths=0.6)
    flow.scatter(x % size, y % size, s=12, c=owner, cmap="tab10", zorder=2)
    flow.set(title="Releases (+), and ends coloured by rank", aspect=1)
    show_gradient(sensitivity, result.gradient["stream"], "Gradient for the stream function")


if __name__ == "__main__":
    run_and_draw(drifters, make_inputs(), draw, ranks=8)
