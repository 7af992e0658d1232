"""While its owner's calibration runs under a quota, a job whose inputs take over 30 s to send can
never be submitted.

Promise (E8, G2, Q6): a detached calibration's gradients "are deleted when you need the room",
and what has been sent of an upload is kept for an hour. Ada's job has 50 inputs of 1 MB, and
her link sends them in 40 s. Her quota has room for them, for her calibration, and for twenty of
its gradients. The job must be accepted. Instead the cluster deletes her inputs while she is
sending them, to keep more gradients. The command sends them three times, and ends with "an
upload was not reserved, or has expired". Five inputs of 800 MB on a link of 100 MB/s are the
same case.

Cause: only a single request that lasts 10 s renews a reservation (`while_sending`,
crates/node/src/uploads.rs), or a single input in parts that does
(crates/client/src/sending.rs). So after 30 s the calibration's next reservation marks them all
as abandoned (crates/controller/src/answers.rs), and `make_way` (ledger/uploads.rs) drops those
before it sheds any gradient. An upload that was interrupted for 30 s is lost in the same way.

In the control Bob sends as much over the same link, under the same quota, with no calibration.
It takes about two minutes.
"""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, grant, judge, run, until

MODEL = """
import numpy as np
import ebbtide as eb

def bowl(comm, inputs):
    x = inputs["x"][...]
    wait = eb.time_loop(lambda u, n: np.sin(u + x), x, 200)
    eb.add_misfit(inputs["weight"][...] * (x - 1) ** 4 + 0.1 * x**2 + 1e-9 * wait)

def storms(comm, inputs):
    for number in range(50):
        eb.add_misfit(inputs[f"wind{number}"][...] ** 2)
"""
BYTES_A_SECOND = 1_250_000
(FOLDER / "models.py").write_text(MODEL)
node = Node("node", file := FOLDER / "cluster.json", memory="1GiB")
assert run("init", file, "--controllers", node.address).returncode == 0
node.start(threads=2)
await_up(file, 1)
assert "error" not in ask("limit", "--storage", "52500kB", "--cluster", file)


def over_a_slow_link(user):
    """A copy of the user's file, and a list whose only item is the bytes that have been sent
    through it."""
    door, sent, turn = socket.create_server(("127.0.0.1", 0)), [0], threading.Lock()

    def pump(source, sink, is_slow):
        with suppress(OSError), sink:
            while piece := source.recv(1 << 16):
                if is_slow:
                    with turn:
                        sent[0] += len(piece)
                        time.sleep(len(piece) / BYTES_A_SECOND)
                sink.sendall(piece)

    def serve():
        while True:
            near, far = (
                door.accept()[0],
                socket.create_connection(("127.0.0.1", int(node.address.split(":")[1]))),
            )
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    copy = user.with_suffix(".slow.json")
    copy.write_text(
        json.dumps(
            json.loads(user.read_text()) | {"addresses": [f"127.0.0.1:{door.getsockname()[1]}"]}
        )
    )
    return copy, sent


def send(user, seed):
    winds = np.random.default_rng(seed).random((50, 125_000))
    np.savez(
        inputs := FOLDER / f"winds{seed}.npz",
        **{f"wind{number}": wind for number, wind in enumerate(winds)},
    )
    slow, sent = over_a_slow_link(user)
    said = ask(
        "submit",
        "models.py:storms",
        inputs,
        "--forward",
        "--ranks",
        1,
        "--interpret",
        "--cluster",
        slow,
        patience=500,
    )
    return f"{said.get('error', 'accepted')}, after {sent[0] / 1e6:.0f} MB", "job" in said and sent[
        0
    ] < 75e6


ada, bob = grant(file, "ada"), grant(file, "bob")
np.savez(FOLDER / "bowl.npz", x=np.zeros(12_500), weight=np.geomspace(1e-2, 1e9, 12_500))
words = (
    "--ranks",
    1,
    "--wrt",
    "x",
    "--interpret",
    "--iterations",
    100_000,
    "--detach",
    "--cluster",
    ada,
)
search = ask("calibrate", "models.py:bowl", "bowl.npz", *words)["job"]
until(
    lambda: ask("users", "--cluster", ada)["users"]["ada"]["results"] >= 20, "twenty gradients", 200
)
with ThreadPoolExecutor() as pool:
    control, beside = pool.map(send, (bob, ada), (0, 1))
judge("control: with no calibration", "accepted, after 50 MB", *control)
judge("beside a calibration", "accepted, after 50 MB", *beside)
print("  the calibration is", ask("status", search, "--cluster", ada)["stage"])
finish()
