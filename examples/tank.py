"""How the waves that are left in a tank depend on its friction. The model is tank.f90."""

from pathlib import Path
from typing import Any

import numpy as np

import ebbtide as eb

SOURCE = eb.Fortran(Path(__file__).with_name("tank.f90"))


def tank(comm: eb.Comm, inputs: eb.Inputs) -> None:
    eb.default_wrt("friction")
    ny, nx = inputs["friction"].shape

    def set_controls(variables: Any) -> None:
        first = variables["first"]
        variables["friction"] = inputs["friction"][first : first + variables["rows"]]

    def add_misfit(variables: Any) -> None:
        eb.add_misfit(variables["eta(:, 1:rows)"] ** 2)

    size = [nx, ny, int(inputs["steps"])]
    SOURCE.run(comm, "tank.f90:30", arguments=size, before=set_controls, after=add_misfit)


def make_inputs(ny: int = 32, nx: int = 48, steps: int = 400) -> dict[str, Any]:
    return {"friction": np.full((ny, nx), 0.01), "steps": steps}


if __name__ == "__main__":
    print(eb.check_gradient(tank, make_inputs(), ranks=4))
