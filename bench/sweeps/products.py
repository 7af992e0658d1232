"""Times the coastal model's products, beside its forward run and its gradient, and beside JAX's.

python -m bench.sweeps.products --size 1024 1024 16 --steps 400 --ranks 512 --memory 128MiB
python -m bench.sweeps.products --size 128 96 8 --steps 400 --ranks 16 --jax
"""

import argparse
import importlib
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

WRT = "depth", "log_drag", "log_mix"
Arrays = dict[str, Any]
Times = dict[str, float]


def sweeps_s(run: Callable[[], eb.Result]) -> tuple[eb.Result, float]:
    """Of a second run, which finds its kernels compiled."""
    run()
    result = run()
    return result, result.stats.forward_s + result.stats.reverse_s


def along(gradient: Arrays, direction: Arrays) -> float:
    return sum(float(np.vdot(gradient[name], direction[name])) for name in WRT)


def of_ebbtide(inputs: Arrays, direction: Arrays, options: Any) -> tuple[Times, float]:
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        program = eb.trace("coastal", inputs, ranks=options.ranks, plain_ranks=options.plain_ranks)
        same: Any = {"cluster": cluster, "fresh": True, "progress": False}
        same |= {"memory": options.memory, "threads": options.threads}
        lin = eb.linearize(program, inputs, **same)
        runs: dict[str, Any] = {
            "forward": lambda: eb.forward(program, inputs, **same),
            "gradient": lambda: eb.gradient(program, inputs, **same),
            "jvp": lambda: lin.jvp(direction).result,
            "gauss_newton": lambda: lin.gauss_newton(direction).result,
            "hvp": lambda: lin.hvp(direction).result,
        }
        found = {name: sweeps_s(run) for name, run in runs.items()}
    slope = along(found["gradient"][0].gradient, direction)
    np.testing.assert_allclose(found["jvp"][0].misfit, slope, rtol=1e-9)
    return {name: x[1] for name, x in found.items()}, along(found["hvp"][0].gradient, direction)


def of_jax(inputs: Arrays, direction: Arrays) -> tuple[Times, float]:
    sys.path.append(str(Path(__file__).parents[2] / "tests"))
    import jax

    oracle = importlib.import_module("oracle")
    dx = oracle.DOMAIN_LENGTH / max(inputs["depth"].shape)
    sizes = {name: int(inputs[name]) for name in ("nz", "observe_every")}
    case = SimpleNamespace(dx=dx, dt=0.02 * dx, **sizes)

    def misfit(fixed: Arrays) -> Any:
        return lambda x: oracle.misfit(x, case, fixed)[0]

    runs: dict[str, Any] = {
        "forward": lambda fixed, x, v: misfit(fixed)(x),
        "gradient": lambda fixed, x, v: jax.grad(misfit(fixed))(x),
        "jvp": lambda fixed, x, v: jax.jvp(misfit(fixed), [x], [v])[1],
        "hvp": lambda fixed, x, v: jax.jvp(jax.grad(misfit(fixed)), [x], [v])[1],
    }
    given, times = (inputs, {name: inputs[name] for name in WRT}, direction), {}
    for name, run in runs.items():
        compiled, began = jax.jit(run).lower(*given).compile(), time.perf_counter()
        found = jax.block_until_ready(compiled(*given))
        times[name] = time.perf_counter() - began
    return times, along(found, direction)


def show(who: str, times: Times) -> None:
    bases = {"gradient": "forward", "jvp": "forward", "gauss_newton": "gradient", "hvp": "gradient"}
    for name, seconds in times.items():
        ratio = f", {seconds / times[bases[name]]:.2f} of a {bases[name]}" if name in bases else ""
        print(f"{who:8}{name:13}{seconds:8.3f} s{ratio}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, nargs=3, default=[128, 96, 8], metavar=("X", "Y", "Z"))
    parser.add_argument("--steps", type=int, default=400)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--memory")
    parser.add_argument("--plain-ranks", action="store_true")
    parser.add_argument("--jax", action="store_true")
    options = parser.parse_args()
    nx, ny, nz = options.size
    inputs, rng = make_inputs(Case(nx, ny, nz, options.steps)), np.random.default_rng(0)
    direction = {name: rng.normal(size=inputs[name].shape) for name in WRT}
    times, curvature = of_ebbtide(inputs, direction, options)
    show("Ebbtide", times)
    if options.jax:
        times, wanted = of_jax(inputs, direction)
        show("JAX", times)
        np.testing.assert_allclose(curvature, wanted, rtol=1e-8)


if __name__ == "__main__":
    main()
