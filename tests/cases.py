"""The coastal cases that the tests share. Kernels are compiled for a layer count, so few differ."""

from functools import cache

from ebbtide.models.coastal_inputs import Case, make_inputs


def coastal(nx=37, ny=29, nz=3, steps=60, gauges=24, observe_every=10, seed=0):
    return make_inputs(Case(nx, ny, nz, steps, gauges, observe_every, seed))


# Given no budget, an endless job might store states until it had most of the machine's memory.
FRUGAL = {"memory": "32MiB", "max_recompute": 100}


def endless():
    """A job that is still running when a test comes to interrupt it."""
    return coastal(nx=96, ny=96, steps=1_000_000, gauges=2, observe_every=1000)


def with_land(side=48, **more):
    """The north-eastern third is dry, so that some of 16 or 64 tiles hold nothing else."""
    inputs = coastal(nx=side, ny=side, seed=2, **more)
    for name in ("mask", "sponge", "river"):
        inputs[name][side // 2 - 2 :, side // 2 - 2 :] = 0
    wet = inputs["mask"][inputs["gauge_y"], inputs["gauge_x"]] > 0
    for name in ("gauge_y", "gauge_x", "observed_eta", "observed_salt"):
        inputs[name] = inputs[name][..., wet]
    return inputs | {"gauges": wet.sum()}


CASES = {
    # Both extents are prime, so every tiling is unequal.
    "unequal tiles": coastal,
    "tall": lambda: coastal(nx=24, ny=70, nz=8, steps=200, observe_every=20, seed=1),
    "all-land tiles": with_land,
    # Up to 16 ranks group their steps, and one step is left over.
    "large tiles": lambda: with_land(side=131, steps=45, observe_every=5),
    "own dx and dt": lambda: coastal(nx=64, ny=16, nz=1, seed=3) | {"dx": 900.0, "dt": 11.0},
}


@cache
def expected(name):
    # Importing JAX takes a second, which most tests can do without.
    import oracle

    return oracle.answer(CASES[name]())
