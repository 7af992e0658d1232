"""Three models that communicate unlike the examples, each against a serial JAX version."""

from functools import cache

import jax
import jax.numpy as jnp
import numpy as np
import pytest

import ebbtide as eb

jax.config.update("jax_enable_x64", True)


class Acoustic:
    """Teams of ranks share out the shots, and each team divides the grid."""

    wrt = ("speed", "wavelet", "source", "observed")

    @staticmethod
    def inputs(rng):
        return {
            "speed": rng.uniform(0.2, 0.3, (12, 17)),
            "wavelet": rng.normal(size=30),
            "source": rng.uniform(2, 10, (4, 2)),
            "receivers": rng.integers(0, 12, (2, 5)),
            "observed": rng.normal(size=(4, 30, 5)),
        }

    @staticmethod
    def advance(xp, old, u, at, speed, source, y, x, kick):
        near, far = (at(0, k) + at(0, -k) + at(k, 0) + at(-k, 0) for k in (1, 2))
        spot = xp.exp(-((y - source[:, :1, None]) ** 2) - (x - source[:, 1:, None]) ** 2)
        return 2 * u - old + speed**2 * (4 / 3 * near - far / 12 - 5 * u) + kick * spot

    def model(self, comm, inputs):
        teams = np.gcd(comm.size, 4)
        shots = np.arange(4)[comm.rank % teams :: teams]
        grid = eb.Grid(comm.split(comm.rank % teams), inputs["speed"].shape, halo=2)
        fixed = grid.read(inputs["speed"]), inputs["source"][shots], *grid.indices()
        receivers = grid.gauges(*np.asarray(inputs["receivers"]))

        def step(state, n):
            padded = grid.exchange(state[1])
            new = self.advance(
                np, *state, lambda y, x: grid.at(padded, y=y, x=x), *fixed, inputs["wavelet"][n]
            )
            observed = inputs["observed"][shots, n][:, receivers.own]
            eb.add_misfit((receivers.sample(new) - observed) ** 2)
            return state[1], new

        eb.time_loop(step, 2 * (np.zeros((len(shots), *grid.tile_shape)),), steps=30)
        eb.add_misfit(np.diff(inputs["wavelet"]) ** 2)

    def serial(self, speed, wavelet, source, receivers, observed):
        def step(state, now):
            padded = jnp.pad(state[1], ((0, 0), (2, 2), (2, 2)))

            def at(y, x):
                return padded[:, 2 + y : 14 + y, 2 + x : 19 + x]

            new = self.advance(jnp, *state, at, speed, source, *np.mgrid[:12, :17], now[0])
            return (state[1], new), (new[:, *receivers] - now[1]) ** 2

        rest = 2 * (jnp.zeros((4, 12, 17)),)
        misfits = jax.lax.scan(step, rest, (wavelet, observed.swapaxes(0, 1)))[1]
        return misfits.sum() + jnp.sum(jnp.diff(wavelet) ** 2)


class Spectral:
    """Slabs of unequal height, transposed by `alltoallv` between Hartley transforms."""

    wrt = ("start", "viscosity")
    n = 20
    k = np.fft.fftfreq(n, 1 / n)

    def inputs(self, rng):
        return {"start": rng.normal(size=(self.n, self.n)), "viscosity": 0.01}

    def model(self, comm, inputs):
        slabs = np.array_split(np.arange(self.n), comm.size)
        mine = slabs[comm.rank]
        counts = [len(mine) * len(slab) for slab in slabs]
        fourier = np.fft.fft(np.eye(self.n), norm="ortho")
        hartley = fourier.real - fourier.imag
        decay = np.exp(-inputs["viscosity"] * (self.k[mine, None] ** 2 + self.k**2))

        def transform(u):
            came = comm.alltoallv((u @ hartley).T.ravel(), counts, counts)
            blocks = np.split(came, np.cumsum(counts)[:-1])
            return np.hstack([block.reshape(len(mine), -1) for block in blocks]) @ hartley

        def step(u, n):
            return transform(decay * transform(u + 0.05 * u * (1 - u**2)))

        u = eb.time_loop(step, inputs["start"][mine], steps=10)
        eb.add_misfit(np.sum(u**4) + comm.sum(u) ** 2)

    def serial(self, start, viscosity):
        u, decay = start, jnp.exp(-viscosity * (self.k[:, None] ** 2 + self.k**2))
        for _ in range(10):
            u = jnp.fft.ifft2(decay * jnp.fft.fft2(u + 0.05 * u * (1 - u**2))).real
        return jnp.sum(u**4) + u.sum() ** 2


class Farm:
    """Rank 0 hands the next experiment to whichever worker answers, with its number as the tag."""

    wrt = ("rates", "starts")
    tasks = 11

    def inputs(self, rng):
        return {"rates": np.array([0.15, 0.04]), "starts": rng.random((self.tasks, 2))}

    @staticmethod
    def react(xp, rates, y):
        return y + xp.stack([-rates[0] * y[0] * y[1], (rates[0] * y[0] - rates[1]) * y[1]])

    def model(self, comm, inputs):
        rates, workers = comm.bcast(None if comm.rank else inputs["rates"]), comm.size - 1

        def experiment(task):
            return eb.for_loop(lambda y, _: self.react(np, rates, y), inputs["starts"][task], 8)

        def work(task):
            return comm.sendrecv(experiment(task), 0, 0, task, room=task, recvtag=0)

        def collect(ends, turn):
            if not workers:
                return ends.at[turn].set(experiment(turn))
            status = eb.Status()
            end = comm.recv(2, eb.ANY_SOURCE, eb.ANY_TAG, status=status)
            comm.send(turn + workers, status.source)
            return ends.at[status.tag].set(end)

        if comm.rank:
            eb.while_loop(lambda task: task < self.tasks, work, comm.rank - 1, most=self.tasks)
        else:
            ends = eb.for_loop(collect, np.zeros((self.tasks, 2)), self.tasks)
            eb.add_misfit((ends.T - np.arange(self.tasks)) ** 2)

    def serial(self, rates, starts):
        y = starts.T
        for _ in range(8):
            y = self.react(jnp, rates, y)
        return jnp.sum((y - np.arange(self.tasks)) ** 2)


@cache
def serial_answer(kind):
    inputs = kind().inputs(np.random.default_rng(1))
    both = jax.value_and_grad(lambda varied: kind().serial(**inputs | varied))
    return inputs, *jax.jit(both)({name: inputs[name] for name in kind.wrt})


@pytest.mark.parametrize("ranks", [1, 3, 16])
@pytest.mark.parametrize("kind", [Acoustic, Spectral, Farm])
def test_a_model_matches_its_serial_version(gradient, kind, ranks):
    inputs, misfit, gradients = serial_answer(kind)
    result = gradient(kind().model, inputs, ranks=ranks, wrt=kind.wrt)
    assert result.misfit == pytest.approx(float(misfit), rel=1e-11)
    for name, expected in gradients.items():
        error = np.linalg.norm(result.gradient[name].values - expected)
        assert error < 1e-11 * np.linalg.norm(expected), name
