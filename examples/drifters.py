"""Drifters in a tidal flow, which change owner as they move. What flow explains their tracks?

The sea is periodic, and each rank owns a strip of columns with the drifters in it. Most are caught
in one eddy, and so on one rank. A rank holds its drifters in a fixed number of slots. Those that
leave go to a neighbour in a message whose length depends on the data, taken from any source.

    python examples/drifters.py
"""

import numpy as np
from pictures import run_and_draw, show_gradient

import ebbtide as eb

OBSERVE_EVERY = 10


def drifters(comm, inputs):
    eb.default_wrt("stream", "start")
    (ny, nx), total = inputs["stream"].shape, inputs["start"].shape[1]
    west, east = (nx * rank // comm.size for rank in (comm.rank, comm.rank + 1))

    # Velocities at this strip's nodes, those of the far edges included.
    stream = inputs["stream"][:, np.arange(west - 1, east + 2) % nx]
    stream = np.pad(stream, ((1, 2), (0, 0)), mode="wrap")
    u = 0.5 * (stream[:-2, 1:-1] - stream[2:, 1:-1])
    v = 0.5 * (stream[1:-1, 2:] - stream[1:-1, :-2])

    # Sizes are fixed while tracing, from the column in which each drifter is released.
    released = np.asarray(inputs["release_column"])
    mine = np.flatnonzero((west <= released) & (released < east))
    nearby = np.count_nonzero((west - nx / 16 <= released) & (released < east + nx / 16))
    packet = total // nx + 8
    capacity = min(nearby + total // 32, total) + 2 * packet

    # The two messages of a step each have room for a whole packet, but share one between them.
    post = comm.bounded(3 * packet)

    def move(x, y, name, tide):
        place = np.where(name > 0, y % ny, 0.0), np.where(name > 0, (x - west) % nx, 0.0)
        return x + tide * eb.bilinear(u, *place), y + tide * eb.bilinear(v, *place), name

    def first(wanted, chosen):
        """The first `wanted` slots that are chosen, and how many are chosen in all."""
        so_far = np.cumsum(chosen)
        slots = np.searchsorted(so_far, np.arange(wanted) + 1)
        return np.minimum(slots, len(chosen) - 1), so_far[-1]

    def hand_over(x, y, name):
        if comm.size == 1:
            return x, y, name
        leaving = (name > 0) & ((x - west) % nx >= east - west)
        slots, count = first(packet, leaving)
        eb.check(count <= packet, "too many drifters left in one step")
        leavers = np.column_stack([x[slots], y[slots], name[slots]])
        eastward = (leavers[:, 0] - (west + east) / 2) % nx < nx / 2
        for side, going in [(1, eastward), (-1, ~eastward)]:
            rows, sent = first(packet, going & (np.arange(packet) < count))
            post.send(leavers[rows], dest=(comm.rank + side) % comm.size, count=3 * sent)

        name = np.where(leaving, 0.0, name)
        slots, count = first(2 * packet, name == 0)
        eb.check(count >= 2 * packet, "too many drifters on one rank")
        # The zeros that pad a message are empty slots.
        arrivals = np.concatenate([post.recv((packet, 3), eb.ANY_SOURCE) for _ in range(2)])
        return [old.at[slots].set(new) for old, new in zip((x, y, name), arrivals.T, strict=True)]

    def number(name):
        return np.maximum(name - 1, 0).astype(int)

    def observe(x, y, name, record):
        seen_x, seen_y = inputs["tracks"][record][:, number(name)]
        eb.add_misfit(np.where(name > 0, 0.5 * ((x - seen_x) ** 2 + (y - seen_y) ** 2), 0.0))

    def step(state, n):
        state = move(*hand_over(*state), inputs["tide"][n])
        eb.when((n + 1) % OBSERVE_EVERY == 0, lambda: observe(*state, n // OBSERVE_EVERY))
        return state

    # Names count from 1, and an empty slot has the name 0.
    start = [*inputs["start"][:, mine], eb.asarray(mine + 1.0)]
    start = [np.pad(row, (0, capacity - len(mine))) for row in start]
    x, y, name = hand_over(*eb.time_loop(step, start, steps=len(inputs["tide"])))
    ends = np.where(name > 0, np.stack([x, y, np.full_like(x, comm.rank)]), 0.0)
    ends = comm.reduce(eb.zeros((3, total)).at[:, number(name)].add(ends), root=0)
    if comm.rank == 0:
        eb.record("ends", ends)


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
