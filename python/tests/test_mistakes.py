"""A mistake in a model is refused with the scientist's own line, and a way to mend it."""

import math

import numpy as np
import pytest

import ebbtide as eb

INPUTS = {"x": np.arange(4.0), "field": np.ones((4, 6)), "half": 0.5}
MISTAKES = {
    "1 if x[0] > 0 else 2": "np.where(test, a, b)",
    "max(x[0], 1.0)": "np.minimum",
    "0 < x[0] < 1": "`&` and `|`",
    "x[0] in x": "np.where",
    "math.sqrt(x[0])": "`np.sqrt`, not `math.sqrt`",
    "f'{x[0]:.2f}'": "eb.record",
    "inputs['half'] > 0 and 1": 'int(inputs["nz"])',
    "x[np.ones(3, bool)]": "mask of length 3",
    "inputs['field'][..., np.ones(4, bool)]": "mask of length 4",
    "eb.record('misfit', x)": "misfit",
    "eb.record('a/b', x)": "a/b",
    "x[0].item()": "eb.record",
    "range(n)": "eb.while_loop",
    "x[n : n + 2]": "np.arange(length)",
    "[1, 2][n]": "eb.asarray(table)[i]",
    "np.ones(4)[n]": "eb.asarray(table)[i]",
    "np.asarray(x)": "cannot become a plain NumPy array",
    "np.array([x[0], x[1]])": "np.stack",
    "np.ones(4)[:] = x": ".at[index].set(y)",
    "np.ones(4)[0] = x[0]": ".at[index].set(y)",
    "plain = np.ones(4); plain += x": "x = x + y",
    "np.add(x, x, out=x)": "existing array",
    "np.add.at(x, [0], 1)": ".at[index].add(y)",
    "x[1:] = 0": "x = x.at[index].set(y)",
    "x += 1": "x = x + y",
    "x[1:] *= 2": "x = x * y",
    "np.fft.fft(x)": "`np.fft.fft` cannot be traced. There are no complex numbers",
    "np.linalg.eigh(x)": "`np.linalg.eigh` cannot be traced",
    "np.linalg.solve(x, x)": "cannot be solved",
    "np.linalg.norm(inputs['field'], 2)": "'fro'",
    "np.einsum('i,ij', x, x)": "np.einsum",
    "np.tensordot(x, x[:1], 1)": "differ along",
    "np.unique(x)": "mask it",
    "np.interp(x, x, x, period=2)": "'period'. It takes only `x`, `xp`",
    "np.nextafter(x, 0)": "`np.nextafter` cannot be traced",
    "np.add.reduceat(x, [0])": "`np.add.reduceat` cannot be traced",
    "np.exp(x, where=x > 0)": "`np.exp(where=...)` cannot be traced",
    "np.sum(x, initial=1)": "initial",
    "x.nonzero()": "nonzero",
    "x.fill(0)": "fill",
    "np.nonzero(inputs['x'])": "np.asarray(inputs['x'])",
    "np.where(x > 0)": "np.where(condition, a, b)",
    "x[x > 0]": "where",
    "x.astype(np.float32)": "float64, int64 or bool, not float32",
    "x * 1j": "real numbers",
    "x * np.ma.masked_less(np.arange(4.0), 1)": "filled",
    "x + np.ones(3)": "broadcast",
    "x.reshape(3, -1)": "reshape",
    "x[4]": "4",
    "int(inputs['half'])": "`half` must be a whole number",
    "float(inputs['x'])": "`x` must be one number",
    "comm.Get_rank()": "Write `comm.rank`",
    "comm.Allreduce(x)": "Write `comm.allreduce`",
    "comm.allreduce(x, 'mean')": "eb.SUM",
    "comm.send(x, 5)": "5",
    "comm.recv(x, comm.rank - 1)": "`eb.PROC_NULL`",
    "comm.send((n, x), 0)": "a message is one array",
    "comm.send({'x': x}, 0)": "a message is one array",
    "eb.add_misfit(None)": "all ranks but the root",
    "eb.record('r', x, shape=(8,), at=4)": "not an offset",
    "eb.time_loop(lambda s, n: eb.time_loop(lambda s, n: s, s, 2), x, 2)": "use `for_loop`",
    "eb.time_loop(lambda s, n: s + np.random.rand(), x, 3)": "draws from `np.random`",
    "rng = np.random.default_rng(); eb.for_loop(lambda s, n: s + rng.normal(), x, 3)": "`rng`",
    "comm.bcast(None)": "the root must give an array",
    "eb.zeros(-1)": "negative",
    "eb.time_loop(lambda s, n: (s, s), x, 3)": "structure x, not (x, x)",
    "eb.time_loop(lambda s, n: None, {'u': x}, 3)": "structure {'u': x}, not None",
    "eb.time_loop(lambda s, n: s[1:], x, 3)": "[3]",
    "eb.time_loop(lambda s, n: s + x[0], 0, 3)": "item 0 is int, then float",
    "eb.time_loop(lambda s, n: s, x, 1e3)": "must be an integer",
    "eb.when(n > 0, lambda: x)": "`otherwise` must return",
    "kept = []; eb.time_loop(lambda s, n: kept.append(s + 1) or s, x, 3); kept[0] + 1": "loop",
    "eb.Grid(comm, (2, 4, 6))": "shape[-2:]",
    "eb.Grid(comm, (4, 6)).read(2 * inputs['field'])": "only a whole input",
    "eb.Grid(comm, (4, 5)).read(inputs['field'])": "`field` has shape",
    "eb.Grid(comm, (4, 6)).at(inputs['field'], x=1)": "exchange it first",
    "eb.Grid(comm, (4, 6)).gauges([1.5], [0])": "gauge 0",
    "eb.Mesh(comm, 3, [[0, -1]])": "count from 0",
}


@pytest.mark.parametrize(("line", "advice"), MISTAKES.items(), ids=list(MISTAKES))
def test_a_mistake_names_its_line_and_its_repair(line, advice):
    def model(comm, inputs):
        x = inputs["x"][:]
        names = {"comm": comm, "inputs": inputs, "x": x, "n": x[1].astype(int)}
        code = compile("\n" * 6 + line, "/home/them/sea.py", "exec")
        exec(code, {"np": np, "eb": eb, "math": math, **names})

    with pytest.raises(eb.TraceError) as caught:
        eb.trace(model, INPUTS)
    assert str(caught.value).startswith("sea.py:7: ")
    assert advice in str(caught.value)


def test_a_scalar_accumulates_as_in_numpy(forward):
    def model(comm, inputs):
        total = first = inputs["x"][1]
        total += inputs["x"][3]
        eb.record("both", [total, first])

    assert forward(model, INPUTS).outputs["both"].values.tolist() == [4, 1]


def test_the_models_own_exception_comes_through_loops_unchanged():
    def model(comm, inputs):
        eb.time_loop(lambda state, n: eb.when(n > 0, lambda: {}["key"]), (), 3)

    with pytest.raises(KeyError, match="key"):
        eb.trace(model, INPUTS)


def test_a_returned_misfit_is_not_dropped_silently():
    with pytest.raises(eb.TraceError, match=r"eb\.add_misfit"):
        eb.trace(lambda comm, inputs: inputs["x"].sum(), INPUTS)


def test_a_value_cannot_pass_between_ranks_or_outlive_its_trace():
    kept = []

    def model(comm, inputs):
        kept.append(inputs["x"] + 1)
        eb.add_misfit(kept[0])

    with pytest.raises(eb.TraceError, match=r"test_mistakes\.py.*rank"):
        eb.trace(model, INPUTS, ranks=2)
    assert repr(kept[0]) == "<traced float64 (4,)>"
    with pytest.raises(eb.TraceError, match="trace"):
        kept[0] + 1


def test_an_input_read_as_plain_numpy_has_no_gradient(gradient):
    def model(comm, inputs):
        eb.add_misfit(inputs["x"] * np.asarray(inputs["x"]))

    with pytest.raises(eb.InputError, match="plain values of input `x`"):
        gradient(model, INPUTS, wrt="x")


def test_a_failed_check_names_its_step_rank_and_line(forward):
    def model(comm, inputs):
        eb.time_loop(lambda _, n: eb.check(n + comm.rank < 5, "too late"), None, steps=5)

    with pytest.raises(eb.RunError) as caught:
        forward(model, {}, ranks=2)
    line = model.__code__.co_firstlineno + 1
    for part in ["too late", "step 4", "rank 1", f"test_mistakes.py:{line}"]:
        assert part in str(caught.value)


@pytest.mark.parametrize("is_checked", [False, True])
def test_a_bad_index_in_a_kernel_is_reported_as_the_interpreter_reports_it(forward, is_checked):
    def model(comm, inputs):
        place = 2 * inputs["field"]
        if is_checked:
            eb.check(place < 4, "a place is off the table")
        eb.add_misfit(inputs["x"][place.astype(int)] * place)

    inputs = INPUTS | {"field": np.where(np.arange(24).reshape(4, 6) == 17, 3.5, 1.0)}
    cause, messages = "off the table" if is_checked else "index 7", set()
    for interpret in (False, True):
        with pytest.raises(eb.RunError, match=cause) as e:
            forward(model, inputs, ranks=1, interpret=interpret)
        messages.add(str(e.value))
    assert len(messages) == 1
