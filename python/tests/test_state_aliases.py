"""Random models that know their lists, dicts and dataclasses by several names. Each gives what it
gives in plain Python, or is refused."""

import contextlib
import dataclasses
import random

import numpy as np
import pytest
from plain_python import PLAIN

import ebbtide as eb


@dataclasses.dataclass
class Pair:
    u: object
    v: object


def weigh(a, b):
    return 3 * a + b


# How to build one, name a field, and take its fields in order.
KINDS = [
    ("Pair({}, {})", "Pair({}, {})", "{}.{}", "({0}.u, {0}.v)"),
    ("[{}, {}]", "[{}, {}]", "{}['uv'.index('{}')]", "{}"),
    ("dict(u={}, v={})", "dict(u={}, v={})", "{}['{}']", "{}.values()"),
    ("dict(u={}, v={})", "dict(v={1}, u={0})", "{}['{}']", "{}.values()"),
]

# How to hand on one or two of them, and take them out again.
NESTS = [
    *[("{}", "[{}] * 2")] * 4,
    ("({}, {})", "{}"),
    ("dict(a={}, b={})", "{}.values()"),
    ("Pair({}, {})", "(lambda pair: (pair.u, pair.v))({})"),
]


class Writer:
    def __init__(self, seed):
        self.random, self.lines, self.count = random.Random(seed), [], 0
        self.first, self.other, self.field_of, self.in_order = self.random.choice(KINDS)

    def name(self):
        self.count += 1
        return f"s{self.count}"

    def field(self, names):
        return self.field_of.format(self.random.choice(names), self.random.choice("uv"))

    def value(self, names):
        if self.random.random() < 0.15:
            return f"weigh(*{self.in_order.format(self.random.choice(names))})"
        return f"{self.field(names)} * {self.random.randint(2, 5)} + {self.field(names)}"

    def new(self, names, form=None):
        return (form or self.first).format(self.value(names), self.value(names))

    def block(self, names, depth, turn, statements):
        def say(line):
            self.lines.append("    " * depth + line)

        def function(head, first, names, statements, turn=turn, form=None):
            say(f"def {head}:")
            say(f"    {first}")
            inner = self.block(names, depth + 1, turn, statements)
            say(f"    return {pack(lambda: self.result(inner, form))}")

        def pack(part):
            return wrap.format(part(), part())

        def take(name, nest):
            return f"{name}, {name}x = {unwrap.format(nest)}"

        names = [*names]
        for _ in range(statements):
            new, roll = self.name(), self.random.random() * (1 if depth < 3 else 0.45)
            wrap, unwrap = self.random.choice(NESTS)
            if roll < 0.35:
                say(f"{self.field([*names, *names[-1:] * 3])} = {self.value(names)}")
                continue
            given = wrap.format(self.random.choice(names), self.random.choice(names))
            parts = [f"{new}sx", f"{new}s"]
            if roll < 0.45:
                say(f"{new} = {new}x = {self.new(names)}")
            elif roll < 0.75:
                for side, form in zip("ab", (self.first, self.other), strict=True):
                    count = self.random.choice([0, 0, 0, 1])
                    function(f"{new}{side}()", "pass", names, count, form=form)
                say(take(new, f"eb.when({turn} == {self.random.randint(0, 1)}, {new}a, {new}b)"))
            elif roll < 0.8:
                say("@eb.custom_gradient(lambda arguments, result, cotangent: (cotangent,))")
                function(f"{new}a(s)", take(parts[1], "s"), parts, self.random.randint(0, 1))
                say(take(new, f"{new}a({given})"))
            else:
                seen = [*self.random.sample(names, self.random.randint(0, 1)), *parts]
                count = self.random.randint(0, 3)
                function(f"{new}a(s, n)", take(parts[1], "s"), seen, count, "n", self.other)
                loop = self.random.choice(["for_loop", "time_loop"][: 1 + (depth == 1)])
                say(take(new, f"eb.{loop}({new}a, {given}, {self.random.randint(1, 3)})"))
            names += [f"{new}x", new]
        return names

    def result(self, names, form):
        is_new = self.random.random() < 0.4
        return self.new(names, form) if is_new else self.random.choice([*names, *names[-1:] * 3])


def random_model(seed):
    writer = Writer(seed)
    writer.lines.append("def model(eb, x):")
    writer.lines.append(f"    s0 = {writer.first.format('x * 1', 'x * 2')}")
    writer.lines.append(
        f"    s0x = {writer.first.format('x * 3', writer.random.choice(['x * 4', 4.0]))}"
    )
    names = writer.block(["s0", "s0x"], 1, "x", writer.random.randint(1, 5))
    writer.lines.append(f"    return {writer.value(names)} + {writer.value(names[-1:])}")
    source, space = "\n".join(writer.lines), {"Pair": Pair, "weigh": weigh}
    exec(source, space)
    return space["model"], source


def outcomes(forward, seeds):
    """The answers of those that are not refused, from one job."""

    def together(models):
        def model(comm, inputs):
            for seed, each in models.items():
                eb.record(f"m{seed}", each(eb, inputs["x"]))

        return eb.trace(model, {"x": 1.0})

    accepted = {}
    for seed in seeds:
        with contextlib.suppress(eb.TraceError):
            together(one := {seed: random_model(seed)[0]})
            accepted |= one
    outputs = forward(together(accepted), {"x": 1.0}, interpret=True).outputs
    return {seed: np.ravel(outputs[f"m{seed}"])[0] for seed in accepted}


@pytest.mark.parametrize("first", range(0, 400, 50))
def test_a_model_means_what_it_means_in_python_or_is_refused(forward, first):
    found = outcomes(forward, range(first, first + 50))
    assert len(found) >= 15
    for seed, answer in found.items():
        model, source = random_model(seed)
        assert answer == pytest.approx(model(PLAIN, 1.0), rel=1e-12), source
