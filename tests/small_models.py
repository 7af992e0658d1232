"""Models with answers that can be worked out by hand."""

import numpy as np

import ebbtide as eb


def share(comm, values):
    """This rank's run of a one-dimensional input."""
    first, last = (len(values) * rank // comm.size for rank in (comm.rank, comm.rank + 1))
    return values[first:last]


def squares(comm, inputs):
    """Every rank holds the total, and adds it: it must count once."""
    eb.add_misfit(comm.sum(share(comm, inputs["x"]) ** 2))


def decay(comm, inputs):
    """After n steps, x has become x / (1 + n x)."""
    steps = int(inputs["steps"])
    eb.add_misfit(eb.time_loop(lambda u, n: u / (1 + u), share(comm, inputs["x"]), steps=steps))


def steep(comm, inputs):
    """Takes a logarithm of almost nothing at step 2, if x starts at 2: its slope overflows."""

    def step(x, n):
        eb.when(n == 2, lambda: eb.add_misfit(np.log(x + 1e-320)))
        return x - 1

    eb.time_loop(step, share(comm, inputs["x"]), steps=5)


def ring(comm, inputs):
    """Passes squares round the ranks."""

    def step(x, n):
        comm.send(x * x, (comm.rank + 1) % comm.size, tag=7)
        return comm.recv(x.shape, (comm.rank - 1) % comm.size, tag=7)

    eb.add_misfit(eb.time_loop(step, share(comm, inputs["x"]), steps=3))


def forced(comm, inputs):
    """Reads a record of the forcing in every step, and so for as long as the job runs."""

    def step(x, n):
        comm.send(np.sin(x + inputs["forcing"][n][comm.rank]), (comm.rank + 1) % comm.size)
        x = comm.recv(x.shape, (comm.rank - 1) % comm.size)
        eb.add_misfit(x * x, own=True)
        if comm.rank == 0:
            eb.record("volume", np.sum(x))
        return x

    eb.default_wrt("x")
    eb.time_loop(step, inputs["x"][comm.rank], steps=inputs["forcing"].shape[0])


def forced_grid(comm, inputs):
    """The same on a grid, which blocks can run."""
    eb.default_wrt("x")
    grid = eb.Grid(comm, inputs["x"].shape)

    def step(x, n):
        x = grid.at(grid.exchange(np.sin(x + grid.read(inputs["forcing"], n))), y=-1)
        eb.add_misfit(x * x)
        eb.record("volume", grid.sum(x))
        return x

    eb.time_loop(step, grid.read(inputs["x"]), steps=inputs["forcing"].shape[0])


def faint(comm, inputs):
    eb.add_misfit(1 + 1e-11 * share(comm, inputs["x"]))


def sharp(comm, inputs):
    eb.add_misfit(np.exp(1000 * share(comm, inputs["x"])))


def one_percent_off(comm, inputs):
    x = share(comm, inputs["x"])
    eb.add_misfit(np.exp(0.99 * x + 0.01 * eb.stop_gradient(x)))


def hinge(comm, inputs):
    eb.add_misfit(np.maximum(share(comm, inputs["x"]), 0))


def forgotten_halo(comm, inputs):
    """Each rank takes differences within its own run only."""
    x = share(comm, inputs["x"])
    eb.add_misfit((x[1:] - x[:-1]) ** 2, own=True)


def records_its_misfit(comm, inputs):
    total = comm.sum(share(comm, inputs["x"]))
    eb.record("misfit", total)
    eb.add_misfit(total**2)


def laggard(comm, inputs):
    """At every boundary, messages and sums are open, and so in reverse are their cotangents."""
    right, left = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size

    def start(x):
        comm.send(x, right)
        return comm.irecv(x, left), comm.iallreduce(x * x)

    def step(state, n):
        x, [(mail, total), *queue] = state
        x = x + 1e-4 * np.sin(mail.wait() + total.wait())
        if comm.rank == 0:
            eb.record("volume", np.sum(x), own=True)
        return x, [*queue, start(x)]

    x = share(comm, inputs["x"])
    x, queue = eb.time_loop(step, (x, [start(x) for _ in range(3)]), steps=int(inputs["steps"]))
    eb.add_misfit(x * sum(mail.wait() for mail, _ in queue), compare=False)


def recorder(comm, inputs):
    """Records all of x in one step of `every`. If it `asks`, then only while x is positive."""
    every, asks = int(inputs["every"]), int(inputs["asks"])

    def step(x, n):
        is_due = (n % every == 0) & (x[0] > 0 if asks else True)
        eb.when(is_due, lambda: eb.record("x", x))
        return x * 1.000001

    eb.default_wrt("x")
    eb.add_misfit(eb.time_loop(step, inputs["x"][:], steps=int(inputs["steps"])))


def counter(comm, inputs):
    """Whole numbers go round the ranks, so the answer is known exactly."""

    def step(x, n):
        comm.send(x + 1, (comm.rank + 1) % comm.size)
        x = comm.recv(x.shape, (comm.rank - 1) % comm.size)
        eb.add_misfit(x * x, own=True)
        return x

    eb.default_wrt("x")
    eb.time_loop(step, inputs["x"][comm.rank], steps=int(inputs["steps"]))


def rod_by_hand(comm, inputs):
    """Trades its own halos. With a `leak`, every rank loses heat at its end in the first step."""

    def step(t, n):
        east, west = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
        t = t + 1e-4 * (np.concatenate([comm.sendrecv(t[-1:], east, west), t[:-1]]) - np.sin(t))
        t = t.at[0].multiply(1 - inputs["leak"] * (n == 0))
        eb.add_misfit(np.where(n == 1, t**2, 0.0))
        return 0.9999 * t

    eb.add_misfit(eb.time_loop(step, share(comm, inputs["x"]), int(inputs["steps"])) ** 2)
