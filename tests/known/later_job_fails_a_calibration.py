"""A detached calibration that was accepted is failed for good by its owner's quota, and its
gradients are deleted.

Promise (Q6, E7, E8): a submission past a limit is refused *at once*, so that accepted work is
never turned away. A calibration's gradients give way when their owner needs the room, and the
journal says that this is so that no search is ended after hours. Two cases break that.

- A calibration is under way, and its owner submits an ordinary job that fits her quota. Either
  that job must be refused, or both must end. Instead it is accepted, all the calibration's
  gradients are deleted to make room for it, and the calibration then fails with "would pass a
  storage quota". Nothing of its work is left.
- A calibration is accepted under a quota that has room for it and for one gradient. It must
  end, or be refused at once. Instead it computes a gradient, and fails when it asks for the
  next.

Cause: a calibration is charged for its inputs and its own result (`Spec::result_bytes`,
crates/protocol/src/job.rs), but holds no room for the gradient that it will ask for next.
`check_room` (crates/controller/src/ledger/admission.rs) refuses that one like any new job, and
`see_through` (crates/node/src/lead/search.rs) takes the refusal as final. And `shed_gradients`
(ledger/searches.rs) never frees the latest gradient, even when the search has read it and is
asking for the next.

The controls have the same quota with no other job, and a quota with room for two gradients. It
takes about a minute.
"""

import numpy as np
from ring_nodes import FOLDER, ask, cluster, finish, grant, judge, until

MODEL = """
import numpy as np
import ebbtide as eb

def bowl(comm, inputs):
    x = inputs["x"][...]
    eb.add_misfit(inputs["weight"][...] * (x - 1) ** 4 + 0.1 * x**2)

def movie(comm, inputs):
    def step(x, n):
        eb.record("x", x)
        return x + 1

    eb.add_misfit(eb.time_loop(step, inputs["x"] * 1.0, int(inputs["steps"])))
"""
CELLS, KB = 12_500, 1000  # A field takes 100 kB.
(FOLDER / "models.py").write_text(MODEL)
file, nodes = cluster(1, controllers=1)


def calibrate(user, number):
    np.savez(
        inputs := FOLDER / f"bowl{number}.npz",
        x=np.zeros(CELLS),
        weight=np.geomspace(1e-2, 1e4 + number, CELLS),
    )
    words = "--ranks", 1, "--wrt", "x", "--interpret", "--iterations", 60, "--detach"
    return ask("calibrate", "models.py:bowl", inputs, *words, "--cluster", user)


def user_with(name, quota):
    assert "error" not in ask("limit", name, "--storage", quota, "--cluster", file)
    return grant(file, name)


def end_of(said, user):
    if "error" in said:
        return f"refused at once: {said['error']}"

    def status():
        return ask("status", said["job"], "--cluster", user)

    now = until(
        lambda: (now := status())["stage"] in ("saved", "failed") and now, "end of the job", 400
    )
    return f"{now['stage']} {now['note'] or ''}".strip()


def account(user):
    return next(iter(ask("users", "--cluster", user)["users"].values()))


ada = user_with("ada", 4000 * KB)
judge(
    "control: a calibration alone, under a quota of 4 MB",
    "saved",
    end := end_of(calibrate(ada, 0), ada),
    end == "saved",
)

bob = user_with("bob", 4000 * KB)
search = calibrate(bob, 1)
had = until(lambda: (count := account(bob)["results"]) >= 10 and count, "ten gradients", 200)
# The longest run that the cluster accepts. Each refusal comes at once, and changes nothing.
for steps in range(3400, 2000, -40):
    np.savez(FOLDER / "movie.npz", x=np.zeros(125), steps=steps)
    other = ask(
        "submit",
        "models.py:movie",
        "movie.npz",
        "--forward",
        "--ranks",
        1,
        "--interpret",
        "--cluster",
        bob,
    )
    if "error" not in other:
        break
print(f"the calibration had {had} gradients or more, and a job of {steps} kB: {end_of(other, bob)}")
judge(
    "the same, and a later job that is accepted",
    "saved",
    end := end_of(search, bob),
    end == "saved",
)
print(f"  results that are left, with that job's: {account(bob)['results']}")

for name, quota, what in [
    ("cy", 900, "control: room for two gradients"),
    ("di", 680, "room for one gradient"),
]:
    user = user_with(name, quota * KB)
    end = end_of(calibrate(user, quota), user)
    judge(
        what, "saved, or refused at once", end, end == "saved" or end.startswith("refused at once")
    )
finish()
