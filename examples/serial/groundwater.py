import jax
import jax.numpy as jnp
from groundwater import DT, TOLERANCE
from jax.scipy.sparse.linalg import cg


def misfit(inputs):
    corners = inputs["triangles"].T
    x, y = inputs["x"][corners], inputs["y"][corners]
    # Twice the area times the gradient of each corner's hat function.
    east = jnp.roll(y, 2, 0) - jnp.roll(y, 1, 0)
    north = jnp.roll(x, 1, 0) - jnp.roll(x, 2, 0)
    area = jnp.abs(jnp.sum(x * east, axis=0)) / 2
    weight = DT * jnp.exp(inputs["log_conductivity"]) / (4 * area)

    def to_nodes(values):
        return jnp.zeros_like(inputs["x"]).at[corners].add(values)

    mass = to_nodes(jnp.broadcast_to(area / 3, corners.shape))
    kept = mass * (inputs["storage"] + DT * inputs["leak"])
    diagonal = kept + to_nodes(weight * (east**2 + north**2))

    def matrix_times(head):
        h = head[corners]
        slope = weight * jnp.sum(east * h, axis=0), weight * jnp.sum(north * h, axis=0)
        return kept * head + to_nodes(east * slope[0] + north * slope[1])

    def step(head, data):
        pumping, observed = data
        water = inputs["storage"] * mass * head - DT * pumping * inputs["wells"]
        head, _ = cg(matrix_times, water, tol=TOLERANCE, M=lambda r: r / diagonal)
        return head, jnp.sum(inputs["boreholes"] * (head - observed) ** 2) / 2

    data = inputs["pumping"], inputs["observed"]
    return jax.lax.scan(step, jnp.zeros_like(mass), data)[1].sum()
