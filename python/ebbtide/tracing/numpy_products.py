"""NumPy's products, convolutions and small dense solves."""

import string
from collections import Counter
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from ebbtide.tracing.array import FUNCTIONS, Array, asarray, implements, refuse, type_of, zeros
from ebbtide.tracing.numpy_shapes import astype, broadcast_to, ravel, stack, transpose

FUNCTIONS |= {
    np.outer: lambda a, b: ravel(a)[:, None] * ravel(b),
    np.vdot: lambda a, b: ravel(a) @ ravel(b),
}


@implements(np.tensordot)
def tensordot(a: Any, b: Any, axes: Any = 2) -> Array:
    a, b = asarray(a), asarray(b)
    of_a, of_b = (range(-axes, 0), range(axes)) if isinstance(axes, int) else axes
    of_a, of_b = normalize_axis_tuple(of_a, a.ndim), normalize_axis_tuple(of_b, b.ndim)
    if [a.shape[i] for i in of_a] != [b.shape[i] for i in of_b]:
        refuse(f"shapes {a.shape} and {b.shape} differ along the axes that are summed")
    left = list(range(a.ndim))
    right = [of_a[of_b.index(i)] if i in of_b else a.ndim + i for i in range(b.ndim)]
    return _contract([(a, left), (b, right)], [i for i in left + right if i not in of_a])


@implements(np.dot)
def dot(a: Any, b: Any) -> Array:
    a, b = asarray(a), asarray(b)
    if not (a.ndim and b.ndim):
        return a * b
    return a @ b if b.ndim <= 2 else tensordot(a, b, (-1, -2))


@implements(np.inner)
def inner(a: Any, b: Any) -> Array:
    a, b = asarray(a), asarray(b)
    return tensordot(a, b, (-1, -1) if a.ndim and b.ndim else 0)


@implements(np.einsum)
def einsum(subscripts: Any, *operands: Any, optimize: Any = False) -> Array:
    """Operands are multiplied from left to right, whatever `optimize` says."""
    if not isinstance(subscripts, str):
        refuse("`np.einsum` is traced only with its subscripts as text")
    arrays = [asarray(operand) for operand in operands]
    np.einsum(subscripts, *(np.zeros([min(n, 1) for n in a.shape]) for a in arrays))  # Checks them.
    given, arrow, wanted = subscripts.replace(" ", "").partition("->")

    def labels(term: str, unnamed: int) -> list[Any]:
        before, dots, after = term.partition("...")
        return [*before, *range(-unnamed if dots else 0, 0), *after]

    terms = list(zip(arrays, given.split(","), strict=True))
    unnamed = [a.ndim - len(term.replace("...", "")) for a, term in terms]
    if not arrow:
        once = (name for name, n in Counter(given).items() if n == 1)
        wanted = "..." + "".join(sorted(name for name in once if name in string.ascii_letters))
    factors = [(a, labels(term, n)) for (a, term), n in zip(terms, unnamed, strict=True)]
    return _contract(factors, labels(wanted, max(unnamed)))


def _contract(factors: list[tuple[Array, list[Any]]], wanted: list[Any]) -> Array:
    """The product of arrays with labelled axes. A label is summed once nothing else needs it."""
    dtype = np.result_type(*(type_of(a) for a, _ in factors))
    factors = [_diagonals(astype(a, dtype), names) for a, names in factors]
    order = list(dict.fromkeys([*wanted, *(name for _, names in factors for name in names)]))
    product: Any = None
    for position, (factor, names) in enumerate(factors):
        factor = transpose(factor, [names.index(name) for name in order if name in names])
        factor = factor[tuple(slice(None) if name in names else None for name in order)]
        product = factor if product is None else product * factor
        needed = {*wanted, *(name for _, later in factors[position + 1 :] for name in later)}
        if done := tuple(axis for axis, name in enumerate(order) if name not in needed):
            product = astype(product.sum(done), type_of(product))
            order = [name for name in order if name in needed]
    return product


def _diagonals(a: Array, names: list[Any]) -> tuple[Array, list[Any]]:
    """An array and its labels, with one axis for each label that repeats."""
    for second, name in enumerate(names):
        if (first := names.index(name)) != second:
            if a.shape[first] != a.shape[second]:
                refuse(f"the axes labelled `{name}` differ in length, in shape {a.shape}")
            rest = [other for axis, other in enumerate(names) if axis not in (first, second)]
            return _diagonals(FUNCTIONS[np.diagonal](a, 0, first, second), [*rest, name])
    return a, names


@implements(np.cross)
def cross(a: Any, b: Any, *, axis: int = -1) -> Array:
    a, b = (np.moveaxis(asarray(x), axis, 0) for x in (a, b))  # type: ignore[type-var]
    if len(a) != 3 or len(b) != 3:
        refuse("`np.cross` is traced only for vectors of three components")
    return stack([a[i - 2] * b[i - 1] - a[i - 1] * b[i - 2] for i in range(3)], axis)


@implements(np.convolve)
def convolve(a: Any, v: Any, mode: str = "full") -> Array:
    short, long = sorted([asarray(v), asarray(a)], key=np.size)
    m, n = short.size, long.size
    kept = {"full": (0, n + m - 1), "same": ((m - 1) // 2, n), "valid": (m - 1, n - m + 1)}
    if mode not in kept or (short.ndim, long.ndim) != (1, 1):
        refuse("a convolution takes two 1-D arrays, and the mode 'full', 'same' or 'valid'")
    first, count = kept[mode]
    windows = first + np.arange(count)[:, None] + np.arange(m)
    terms = FUNCTIONS[np.pad](long, m - 1)[windows] * short[::-1]
    if mode != "valid":  # The padding must not meet a NaN.
        terms = FUNCTIONS[np.where]((windows >= m - 1) & (windows < n + m - 1), terms, False)
    return astype(terms.sum(-1), type_of(terms))


@implements(np.correlate)
def correlate(a: Any, v: Any, mode: str = "valid") -> Array:
    a, v = asarray(a), asarray(v)
    # NumPy centres 'same' on the longer array.
    return convolve(a, v[::-1], mode) if a.size >= v.size else correlate(v, a, mode)[::-1]


@implements(np.linalg.solve)
def solve(a: Any, b: Any) -> Array:
    """Elimination with partial pivoting, unrolled over the rows."""
    a, b = astype(a, float), astype(b, float)
    if b.ndim == 1:
        return solve(a, b[:, None])[..., 0]
    if a.ndim < 2 or b.ndim < 2 or not a.shape[-2] == a.shape[-1] == b.shape[-2]:
        refuse(f"matrices of shape {a.shape} cannot be solved for a side of shape {b.shape}")
    n, batch = a.shape[-1], np.broadcast_shapes(a.shape[:-2], b.shape[:-2])
    parts = [x if x.shape[:-2] == batch else broadcast_to(x, batch + x.shape[-2:]) for x in (a, b)]
    rows, pivots = FUNCTIONS[np.concatenate](parts, -1), []
    for left in range(n, 0, -1):
        chosen = np.arange(left)[:, None] == abs(rows[..., 0]).argmax(-1)[..., None, None]
        pivot = FUNCTIONS[np.where](chosen, rows, 0).sum(-2, keepdims=True)
        rest = FUNCTIONS[np.where](chosen, rows[..., :1, :], rows)[..., 1:, :]
        pivots.append(pivot[..., 1:] / pivot[..., :1])
        rows = rest[..., 1:] - rest[..., :1] * pivots[-1]
    x = zeros((*batch, 0, b.shape[-1]))
    for known, pivot in enumerate(reversed(pivots)):
        row = pivot[..., known:] - pivot[..., :known] @ x if known else pivot
        x = FUNCTIONS[np.concatenate]([row, x], -2) if known else row
    return x


@implements(np.linalg.inv)
def inv(a: Any) -> Array:
    return solve(a, np.eye(a.shape[-1] if a.ndim else 0))
