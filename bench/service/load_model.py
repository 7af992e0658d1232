"""The model that `load.py` runs, and its gradient by NumPy alone.

Heat spreads over a plate whose edges are held at zero. The input `scale` multiplies the misfit, so
every job can have an answer of its own that is known at no cost.
"""

from typing import Any

import numpy as np


def plate(comm: Any, inputs: Any) -> None:
    import ebbtide as eb

    grid = eb.Grid(comm, inputs["kappa"].shape, halo=1)
    kappa = grid.read(inputs["kappa"])

    def step(heat: Any, n: Any) -> Any:
        t = grid.exchange(heat)
        around = grid.at(t, x=1) + grid.at(t, x=-1) + grid.at(t, y=1) + grid.at(t, y=-1)
        return heat + kappa * (around - 4 * heat)

    final = eb.time_loop(step, grid.read(inputs["start"]), steps=int(inputs["steps"]))
    eb.add_misfit(inputs["scale"] * final**2)


def make_inputs(side: int, steps: int) -> dict[str, Any]:
    start, kappa = np.random.default_rng(side).random((2, side, side))
    return {"start": start, "kappa": 0.1 + 0.1 * kappa, "steps": steps, "scale": 1.0}


def make_modes(side: int, steps: int) -> tuple[dict[str, Any], dict[str, Any]]:
    """Inputs and their answer, for a run that is too long to repeat in NumPy.

    With one `kappa` everywhere, each sine mode only shrinks by a factor of its own in every step.
    """
    angles = np.pi * np.arange(1, side + 1) / (side + 1)
    waves = [(1, 1), (2, 1), (1, 3)]
    shapes = [np.outer(np.sin(m * angles), np.sin(n * angles)) for m, n in waves]
    rates = [-4 * sum(np.sin(k * angles[0] / 2) ** 2 for k in wave) for wave in waves]
    kappa = min(0.2, -0.3 / (steps * rates[0]))
    decays = [np.exp(np.log1p(kappa * rate) * np.arange(steps + 1)) for rate in rates]
    modes = list(zip(shapes, rates, decays, strict=True))
    final = sum(decay[-1] * shape for shape, _, decay in modes)
    gradient = sum(
        2 * back[-1] * rate * np.dot(back[-2::-1], forth[:-1]) * adjoint * shape
        for adjoint, _, back in modes
        for shape, rate, forth in modes
    )
    inputs = {"start": sum(shapes), "kappa": np.full((side, side), kappa), "steps": steps}
    return inputs | {"scale": 1.0}, {"misfit": np.sum(final**2), "gradient_kappa": gradient}


def answer(inputs: dict[str, Any]) -> dict[str, Any]:
    def laplacian(field: Any) -> Any:
        t = np.pad(field, 1)
        return t[1:-1, 2:] + t[1:-1, :-2] + t[2:, 1:-1] + t[:-2, 1:-1] - 4 * field

    def history(heat: Any, count: int) -> list[Any]:
        states = [heat]
        for _ in range(count):
            states.append(states[-1] + kappa * laplacian(states[-1]))
        return states

    kappa, steps = inputs["kappa"], int(inputs["steps"])
    stretches = [min(200, steps - first) for first in range(0, steps, 200)]
    starts = [inputs["start"]]
    for count in stretches:
        starts.append(history(starts[-1], count)[-1])
    final = starts.pop()
    adjoint, gradient = 2 * final, np.zeros_like(kappa)
    for start, count in zip(reversed(starts), reversed(stretches), strict=True):
        for heat in reversed(history(start, count - 1)):
            gradient += adjoint * laplacian(heat)
            adjoint = adjoint + laplacian(kappa * adjoint)
    return {"misfit": np.sum(final**2), "gradient_kappa": gradient}
