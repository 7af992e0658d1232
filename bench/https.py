"""A gradient through a cluster's HTTP interface, with none of Ebbtide's own code."""

import json
import secrets
import socket
import ssl
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3

OPTIONS = {
    "goal": {"Gradient": {"wrt": []}},
    "max_recompute": 2.0,
    "compiled": True,
    "networked": False,
}


class Session:
    def __init__(self, file: Path) -> None:
        self.keys = json.loads(file.read_text())
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(cadata=self.keys["certificate"])

    def request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        host, port = self.keys["addresses"][0].rsplit(":", 1)
        plain = socket.create_connection((host, int(port)))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        connection = HTTPSConnection(host, int(port), context=self.tls)
        with self.tls.wrap_socket(plain, server_hostname="ebbtide") as connection.sock:
            token = {"Authorization": f"Bearer {self.keys['token']}"}
            connection.request(method, f"/v1/{path}", body, token)
            response = connection.getresponse()
            answer = response.read()
        checksum = response.getheader("ebbtide-checksum")
        if response.status != 200 or (checksum and checksum != blake3(answer).hexdigest()):
            raise RuntimeError(f"{method} {path} gave {response.status}: {answer[:200]!r}")
        return answer

    def post(self, path: str, value: object) -> Any:
        return json.loads(self.request("POST", path, json.dumps(value).encode()))

    def gradient(self, program: bytes, ranks: int, inputs: Mapping[str, Any]) -> str:
        """Computes afresh and fetches the result. Gives the job's id."""
        contents = {}

        def name(data: bytes) -> dict[str, Any]:
            contents[hash := blake3(data).hexdigest()] = data
            return {"hash": hash, "len": len(data)}

        arrays = {
            key: {"shape": np.shape(x), "upload": name(np.asarray(x, "<f8").tobytes())}
            for key, x in inputs.items()
        }
        spec = {"program": name(program), "ranks": ranks, "inputs": arrays, "options": OPTIONS}
        spec |= {"layout": {}, "fresh": secrets.randbits(64), "detached": False}
        uploads = [{"hash": hash, "len": len(data)} for hash, data in contents.items()]
        missing = [upload["hash"] for upload in self.post("uploads", uploads)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda h: self.request("PUT", f"uploads/{h}", contents[h]), missing))
        status = self.post("jobs", spec)
        while (stage := status["stage"]) != "Saved":
            if "Failed" in stage:
                raise RuntimeError(f"the job failed: {stage}")
            status = json.loads(self.request("GET", f"jobs/{status['job']}?wait_ms=2000"))
        self.request("GET", f"jobs/{status['job']}/result")
        return status["job"]
