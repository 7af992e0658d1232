"""Random grid models of the kind that blocks run. A seed gives the model and its inputs.

Each function that is traced draws from a generator of its own, so it is the same on every call.
"""

from random import Random

import numpy as np

import ebbtide as eb

GAUGES = 5
WRT = ["start", "map", "depth", "holes", "forcing", "rate", "profile", "fill"]

SMOOTH = [np.tanh, np.sin, np.arctan, lambda x: x / (1 + x * x), lambda x: np.sqrt(x * x + 0.5)]
PAIRS = [np.add, np.subtract, np.multiply, lambda a, b: np.where(a > 0.123, b, a / 2)]
PAIRS += [lambda a, b: np.maximum(a, b + 0.123), lambda a, b: a / (2 + b * b)]
#: Neither these nor their slopes are finite where `d` is zero, as it is on land and past the edges.
SINGULAR = [lambda x, d: x / d, lambda x, d: x * np.log(d), lambda x, d: x / np.sqrt(d)]
SINGULAR += [lambda x, d: np.sqrt((1 + x * x) / d), lambda x, d: (d * (2 + np.sin(x))) ** -0.5]


def coast(rng, shape):
    """A sloping shore with islands, and a pond behind it."""
    y, x = np.indices(shape) / np.reshape(shape, (2, 1, 1)) - 0.5
    angle = rng.uniform(0, 2 * np.pi)
    wet = x * np.cos(angle) + y * np.sin(angle) < rng.uniform(0, 0.7)
    for _ in range(rng.integers(4)):
        wet &= np.hypot(y - rng.uniform(-0.5, 0.5), x - rng.uniform(-0.5, 0.5)) > rng.uniform(
            0, 0.25
        )
    wet[rng.integers(shape[0]), rng.integers(shape[1])] = True
    return wet


class Case:
    def __init__(self, seed, sizes=(5, 12, 40), coincides=False):
        """If it `coincides`, it has as many layers as the grid or its frame has rows or columns."""
        rng = np.random.default_rng(seed)
        self.seed = seed
        self.halo = int(rng.choice([1, 1, 2, 3]))
        self.shape = shape = tuple(int(rng.integers(5, rng.choice(sizes) + 1)) for _ in "yx")
        self.layers = layers = [(), (), (2,), (3,), (5,)][rng.integers(5)]
        if coincides:
            self.layers = layers = (int(rng.choice(shape) + rng.choice([0, 2, 6, 6]) * self.halo),)
        self.has_land = rng.random() < 0.7
        self.steps = [int(steps) for steps in rng.integers(2, 14, 1 + (rng.random() < 0.3))]
        self.wet = wet = coast(rng, shape) if self.has_land else np.ones(shape, bool)
        gauges = rng.choice(np.argwhere(wet), GAUGES)
        self.gauges = gauges.T
        self.inputs = {
            "wet": wet,
            "start": rng.normal(size=layers + shape),
            "map": rng.normal(size=shape),
            "depth": np.where(wet, rng.uniform(1, 2, shape), 0),
            "holes": np.where(wet, rng.normal(size=shape), np.nan),
            "calm": rng.random(shape) < 0.1,
            "forcing": rng.normal(size=(max(self.steps), *shape)),
            "observed": rng.normal(size=(max(self.steps), GAUGES)),
            "rate": rng.uniform(0.2, 0.8),
            "profile": rng.uniform(0.2, 0.8, layers or 1),
            "fill": rng.uniform(0.2, 0.8),
        }

    def model(self, comm, inputs):
        sea, draw = Sea(self, comm, inputs), Random(self.seed)
        start = sea.grid.read(inputs["start"])
        state = [start, eb.zeros(start.shape), sea.grid.read(inputs["map"]), start / 2]
        state = state[: draw.randint(1, 4)]
        # Some fields are exchanged at the end of a step, and so are carried with their halos.
        state = [sea.grid.exchange(x) if draw.random() < 0.4 else x for x in state]
        state += [sea.grid.read_padded(inputs["map"], fill=inputs["fill"][...])] * draw.randint(
            0, 1
        )
        level = inputs["rate"] * 1.0
        for loop, steps in enumerate(self.steps):
            seed = draw.random()

            def step(state, n, seed=seed, loop=loop):
                return Step(sea, seed, *state, n).whole(f"loop{loop}")

            state, level = eb.time_loop(step, (state, level), steps)
            sea.add_misfit(sea.tile(draw.choice(state)) * level, draw)
        sea.grid.record("last", sea.tile(state[0]))
        # Every input is then used, whatever was drawn.
        others = [sea.grid.read(inputs[name]) for name in ("map", "depth", "holes")]
        others += [sea.grid.read(inputs["forcing"], 0) * inputs["fill"] * sea.profile]
        eb.add_misfit(sea.grid.sum(np.tanh(sum(others, sea.tile(state[0])))))


class Sea:
    """What does not change with time."""

    def __init__(self, case, comm, inputs):
        self.case, self.comm, self.inputs = case, comm, inputs
        wet = inputs["wet"] if case.has_land else None
        self.grid = grid = eb.Grid(comm, case.shape, halo=case.halo, wet=wet)
        self.wet = grid.read(inputs["wet"])
        self.depth = grid.read_padded(inputs["depth"])
        self.profile = inputs["profile"][...].reshape(case.layers and (*case.layers, 1, 1))
        self.gauges = grid.gauges(*case.gauges)
        between = np.minimum(case.gauges + 0.25, np.reshape(case.shape, (2, 1)) - 1)
        self.bilinear = grid.bilinear_gauges(*between)

    def is_padded(self, x):
        return x.shape[-2:] == self.grid.padded_shape

    def tile(self, x):
        return self.grid.interior(x) if self.is_padded(x) else x

    def add_misfit(self, x, draw):
        if self.case.has_land or draw.random() < 0.3:
            eb.add_misfit(self.grid.sum(x * x))
        else:
            eb.add_misfit(draw.choice([x * x, (x * x).sum() / 3]))


class Step:
    """Draws operations, each on what the earlier ones made."""

    def __init__(self, sea, seed, state, level, n):
        self.sea, self.grid, self.state, self.level, self.n = sea, sea.grid, state, level, n
        self.draw = Random(seed)
        self.tiles = [sea.tile(x) for x in state]
        self.padded = [x for x in state if sea.is_padded(x)]

    def whole(self, name):
        work = [self.stencil] * 3 + [self.singular] * 2 + [self.cellwise, self.parameter]
        work += [
            self.column,
            self.solve,
            self.forced,
            self.kink,
            self.branch,
            self.inner,
            self.summed,
        ]
        for _ in range(self.draw.randint(3, 9)):
            self.tiles.append(self.draw.choice(work)())
        for i, effect in enumerate([self.gauge, self.gauge, self.record, self.check, self.term]):
            if self.draw.random() < 0.4:
                self.now_and_then(effect, f"{name}_{i}")
        return [self.advanced(x) for x in self.state], self.level

    def nested(self, seed, *tiles):
        return Step(self.sea, seed, [*self.state, *tiles], self.level, self.n)

    def any(self):
        return self.draw.choice(self.tiles[-2:] if self.draw.random() < 0.6 else self.tiles)

    def like(self, x, new):
        return new.mean(axis=0) if new.ndim > x.ndim else new + 0 * self.sea.tile(x)

    def advanced(self, x):
        tile = self.sea.tile(x)
        new = 0.6 * tile + 0.5 * np.tanh(self.like(x, self.tiles[-1] + self.any()))
        if not self.sea.is_padded(x):
            return new
        return self.draw.choice([self.grid.exchange(new), self.grid.exchange(new) + x / 4])

    def shifted(self, padded):
        halo = self.sea.case.halo
        return self.grid.at(
            padded, y=self.draw.randint(-halo, halo), x=self.draw.randint(-halo, halo)
        )

    def any_padded(self):
        if not self.padded or self.draw.random() < 0.5:
            self.padded.append(self.grid.exchange(self.any()))
        x = self.draw.choice(self.padded)
        others = [self.sea.inputs["rate"], self.sea.profile, self.sea.depth, 1.0]
        return self.draw.choice([x, np.sin((x + 0.5) * self.draw.choice(others))])

    def stencil(self):
        x = self.any_padded()
        if self.draw.random() < 0.3:
            # A flux through each cell's face, and its divergence.
            y, across = self.draw.choice([(0, 1), (1, 0)])
            flux = (eb.shift(x, y, across) - x) * self.sea.depth * self.sea.inputs["rate"]
            return self.grid.interior(flux) - self.grid.at(flux, y=-y, x=-across)
        return self.draw.choice(PAIRS)(self.shifted(x), self.shifted(x)) + self.shifted(x) / 2

    def cellwise(self):
        return self.draw.choice(SMOOTH)(self.draw.choice(PAIRS)(self.any(), self.any()))

    def parameter(self):
        return self.any() * self.draw.choice(
            [self.sea.inputs["rate"], self.sea.profile, self.level]
        )

    def singular(self):
        x = self.draw.choice([self.any, self.stencil])()
        depth = self.grid.interior(self.sea.depth)
        if self.draw.random() < 0.5:
            # This one is zero only further from the water.
            around = (-1, 0, 1)
            depth = sum(self.grid.at(self.sea.depth, y=y, x=x) for y in around for x in around) / 4
        if self.draw.random() < 0.3:
            x = x * self.grid.read(self.sea.inputs["holes"])
        x = self.draw.choice(SINGULAR)(x, depth)
        return np.where(self.sea.wet, x, 0.25) if self.sea.case.has_land else x

    def kink(self):
        x = self.any() * ~self.grid.read(self.sea.inputs["calm"])
        return np.where(self.sea.wet, x * np.sqrt(x * x), 0)

    def forced(self):
        forcing = self.sea.inputs["forcing"]
        if self.draw.random() < 0.5:
            return self.any() + self.grid.read(forcing, self.n)
        padded = self.grid.read_padded(forcing, self.n // 2, fill=self.sea.inputs["fill"][...])
        return self.any() * self.shifted(padded)

    def column(self):
        x = self.any() * self.sea.profile
        if x.ndim == 2:
            x = np.stack([x, self.tiles[0] if self.tiles[0].ndim == 2 else x * x])
            return np.cumsum(x, axis=0)[1]
        return self.draw.choice(
            [
                lambda: np.cumsum(x, axis=0),
                lambda: np.cumsum(x[::-1], axis=0)[::-1],
                lambda: x.sum(axis=0),
                lambda: x[-1],
                lambda: x - eb.shift(x, 1, 0, 0),
                lambda: x.at[0].add(x[1] * self.level),
                lambda: np.concatenate([x[:1], np.diff(x, axis=0)]),
                lambda: np.max(x + np.arange(len(x))[:, None, None] / 7, axis=0),
                lambda: np.prod(np.tanh(x), axis=0),
            ]
        )()

    def solve(self):
        """The matrix is all zeros on land."""
        if not self.sea.case.layers:
            return self.cellwise()
        depth, rhs = self.grid.interior(self.sea.depth), self.any() * self.sea.profile
        mixing = depth * self.draw.choice([self.sea.profile, 0.3 + 0.2 * np.sin(self.any())])
        x = eb.tridiagonal(-mixing, depth + 2 * mixing, -mixing, rhs)
        return np.where(self.sea.wet, x, 0) if self.sea.case.has_land else x

    def branch(self):
        x, seed = self.any(), self.draw.random()
        test = self.draw.choice([self.n % 3 == 1, self.n < 2, self.grid.sum(x) > 0.123])
        return eb.when(test, lambda: self.like(x, self.nested(seed, x).stencil()), lambda: x / 2)

    def inner(self):
        seed = self.draw.random()

        def turn(x, _):
            return x / 2 + self.like(x, np.tanh(self.nested(seed, x, x).stencil()))

        if self.draw.random() < 0.5:
            return eb.for_loop(turn, self.any(), self.draw.randint(2, 3))
        return eb.while_loop(
            lambda now: now[1] < self.n % 3,
            lambda now: (turn(*now), now[1] + 1),
            (self.any(), 0),
            most=2,
        )[0]

    def summed(self):
        mean = self.grid.sum(np.tanh(self.any())) / self.sea.case.wet.sum()
        self.level = 0.5 * self.level + np.cos(mean) / 4
        return self.any() - mean

    def now_and_then(self, effect, name):
        x, seed = self.any(), self.draw.random()
        if self.draw.random() < 0.5:
            effect(x, name, Random(seed))
        else:
            eb.when(self.n % 2 == 1, lambda: effect(x, name, Random(seed)))

    def gauge(self, x, name, draw):
        if draw.random() < 0.5:
            gauges, samples = self.sea.gauges, self.sea.gauges.sample(x)
        else:
            gauges, samples = self.sea.bilinear, self.sea.bilinear.sample(self.grid.exchange(x))
        gauges.record(name, samples)
        if draw.random() < 0.5:
            eb.add_misfit(samples**2)
            return
        collected = gauges.collect(samples)
        if self.sea.comm.rank == 0:
            eb.add_misfit((collected - self.sea.inputs["observed"][self.n]) ** 2)

    def record(self, x, name, draw):
        if draw.random() < 0.5:
            self.grid.record(name, x)
        else:
            eb.record(name, self.grid.sum(x))

    def check(self, x, name, draw):
        """A few of these fail."""
        holds = [
            np.isfinite(np.where(self.sea.wet, x, 0) if self.sea.case.has_land else x),
            np.isfinite(self.grid.sum(x)),
            ~self.sea.wet | (x < 1 + 9 / (self.n + 1)),
        ]
        eb.check(draw.choice(holds), f"{name} is out of range")

    def term(self, x, name, draw):
        self.sea.add_misfit(x, draw)
