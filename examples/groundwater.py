"""Wells draw down an island's groundwater. What conductivity explains the heads at the boreholes?

Linear finite elements on triangles, with implicit time steps. The ranks solve each step together
by conjugate gradients. The gradient comes from the solved equation, not from the iterations, and
includes the matrix's own dependence on the conductivity.

    python examples/groundwater.py
"""

import numpy as np
from pictures import gradient_colours, run_and_draw

import ebbtide as eb

DT, TOLERANCE = 1.0, 1e-11


def groundwater(comm, inputs):
    eb.default_wrt("log_conductivity", "storage", "pumping")
    mesh = eb.Mesh(comm, len(inputs["x"]), inputs["triangles"])
    x, y = (mesh.at_corners(mesh.read_padded(inputs[name])) for name in ("x", "y"))
    dx, dy = ([z[i - 1] - z[i - 2] for i in range(3)] for z in (x, y))  # the side facing corner i
    area = 0.5 * np.abs(dx[0] * dy[1] - dy[0] * dx[1])
    scale = DT * np.exp(mesh.read_elements(inputs["log_conductivity"])) / (4 * area)
    conductance = [-scale * (dx[i - 1] * dx[i - 2] + dy[i - 1] * dy[i - 2]) for i in range(3)]

    node_area = mesh.assemble(area, area, area) / 3
    capacity = inputs["storage"] * node_area
    kept = capacity + DT * mesh.read(inputs["leak"]) * node_area
    diagonal = kept + mesh.assemble(*(conductance[i - 1] + conductance[i - 2] for i in range(3)))
    wells, boreholes = mesh.read(inputs["wells"]), mesh.read(inputs["boreholes"])

    def matrix_times(head):
        h = mesh.at_corners(mesh.exchange(head))
        flow = [conductance[i] * (h[i - 2] - h[i - 1]) for i in range(3)]
        return kept * head + mesh.assemble(*(flow[i - 1] - flow[i - 2] for i in range(3)))

    def jacobi(residual):
        return residual / diagonal

    def step(head, n):
        water = capacity * head - DT * inputs["pumping"][n] * wells
        head = eb.conjugate_gradient(
            comm, matrix_times, water, guess=head, precondition=jacobi, tolerance=TOLERANCE
        )
        eb.add_misfit(0.5 * boreholes * (head - inputs["observed"][n]) ** 2)
        return head

    head = eb.time_loop(step, np.zeros_like(kept), steps=len(inputs["pumping"]))
    mesh.record("head", head)


def make_inputs(rings=16, steps=20):
    """A lobed island of jittered rings of nodes, which leaks to the sea along its shore."""
    from matplotlib.tri import Triangulation

    rng = np.random.default_rng(0)
    ring = np.repeat(np.arange(rings + 1), np.maximum(6 * np.arange(rings + 1), 1))
    angle = 2 * np.pi * np.arange(len(ring)) / np.maximum(6 * ring, 1)
    radius = ring + np.where(ring < rings, rng.uniform(-0.25, 0.25, len(ring)), 0)
    triangles = Triangulation(radius * np.cos(angle), radius * np.sin(angle)).triangles
    radius *= 1 + 0.15 * np.sin(3 * angle) * ring / rings
    x, y = radius * np.cos(angle), radius * np.sin(angle)

    def at_nodes(count):
        return np.isin(np.arange(len(x)), rng.choice(np.flatnonzero(ring < 0.8 * rings), count))

    return {
        "x": x,
        "y": y,
        "triangles": triangles,
        "log_conductivity": 0.5 * np.sin(4 * x / rings)[triangles].mean(axis=1),
        "storage": 0.2,
        "leak": np.where(ring == rings, 1.0, 0.0),
        "wells": at_nodes(rings**2 // 64) * 1.0,
        "boreholes": at_nodes(rings**2 // 16) * 1.0,
        "pumping": 1 + np.sin(np.arange(steps) / 3),
        "observed": -0.3 * np.arange(1, steps + 1) / steps,
    }


def draw(figure, inputs, result):
    heads, sensitivity = figure.subplots(1, 2)
    triangles = inputs["x"], inputs["y"], inputs["triangles"]
    gradient = result.gradient["log_conductivity"].values
    figure.colorbar(heads.tripcolor(*triangles, result.outputs["head"].values, cmap="YlGnBu_r"))
    heads.triplot(*triangles, color="0.5", linewidth=0.2)
    image = sensitivity.tripcolor(*triangles, gradient, **gradient_colours(gradient))
    figure.colorbar(image, extend="both")
    for name, marker in [("wells", "kv"), ("boreholes", "k.")]:
        sensitivity.plot(*(inputs[axis][inputs[name] > 0] for axis in "xy"), marker, label=name)
    sensitivity.legend(loc="upper right")
    heads.set(title="Final head", aspect=1)
    sensitivity.set(title="Gradient for the log of conductivity", aspect=1)


if __name__ == "__main__":
    run_and_draw(groundwater, make_inputs(), draw, ranks=4)
