"""H2, H3: "An upload can also go in parts of 16 MiB" (http.md), and no least size is stated.

A client sends every input by parts. One of 16 MiB or less is a single part, with nothing beside
its path in the tree, so its proof is empty. The cluster lists that part as missing, and then
refuses it with 400, however the empty proof is written. Right: it is taken, and the upload is
no longer missing. The control sends the same bytes whole.

Cause: crates/gateway/src/uploads.rs requires `proof`, and line 78 splits an empty one into one
empty hash. Behind that, crates/protocol/src/parts.rs knows no part of a small upload.
"""

import numpy as np
from own_cluster import Cluster, blake3, finish, judge

ada = Cluster().grant("ada")
data = np.arange(1000.0).tobytes()
name = {"hash": blake3(data).hexdigest(), "len": len(data)}
path, missing = f"/v1/uploads/{name['hash']}", lambda: ada.ask("POST", "/v1/uploads", [name])[1]
assert missing()
print("its missing parts:", ada.ask("POST", f"{path}/parts")[1])
answers = [ada.ask("PUT", f"{path}/parts/0{query}", data) for query in ("?proof=", "")]
judge(
    "its one part",
    "it is taken",
    [(code, body and body["message"]) for code, body in answers],
    not missing(),
)
code, _ = ada.ask("PUT", path, data)
judge("control: the whole", "it is taken", code, not missing())
finish()
