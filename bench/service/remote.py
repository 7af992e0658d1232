"""A cluster, through the `ebbtide` binary and HTTP. It needs only the standard library."""

import json
import shutil
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

EXECUTABLE = shutil.which("ebbtide", path=Path(sys.executable).parent) or "ebbtide"
PATIENCE_S = 120


def ebbtide(*words: object) -> str:
    done = subprocess.run([EXECUTABLE, *map(str, words)], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"ebbtide {words[0]}: {done.stderr.strip()[-400:]}")
    return done.stdout


def ask(*words: object) -> Any:
    return json.loads(ebbtide(*words, "--json"))


@contextmanager
def local_cluster(folder: Path, nodes: int, cores: int) -> Iterator[dict[str, int]]:
    """Gives the process at each address."""
    try:
        started = ask("up", "--nodes", nodes, "--threads", cores, "--dir", folder)["nodes"]
        yield {node["address"]: node["pid"] for node in started}
    finally:
        ebbtide("down", "--dir", folder)


class Watcher:
    """Follows jobs over one connection, and passes to the next node when that fails."""

    def __init__(self, file: Path) -> None:
        self.keys = json.loads((file / "cluster.json" if file.is_dir() else file).read_text())
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(cadata=self.keys["certificate"])
        self.turn = hash(self.keys["token"])
        self.connection = HTTPConnection("ebbtide")

    def ended(self, job: str) -> Any:
        """The job's status, once it is saved or has failed."""
        try:
            while True:
                status = self.get(f"/v1/jobs/{job}?wait_ms=2000")
                if status["stage"] == "Saved" or "Failed" in status["stage"]:
                    return status
        finally:
            self.close()

    def close(self) -> None:
        self.connection.close()

    def get(self, path: str) -> Any:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                if self.connection.sock is None:
                    addresses = self.keys["addresses"]
                    host, port = addresses[self.turn % len(addresses)].rsplit(":", 1)
                    plain = socket.create_connection((host, int(port)), timeout=3)
                    self.connection.sock = self.tls.wrap_socket(plain, server_hostname="ebbtide")
                    self.connection.sock.settimeout(10)
                token = {"Authorization": f"Bearer {self.keys['token']}"}
                self.connection.request("GET", path, headers=token)
                response = self.connection.getresponse()
                body = response.read()
                if response.status == 200:
                    return json.loads(body)
                if response.status != 503:
                    raise RuntimeError(f"{path} gave {response.status}: {body[:200]!r}")
            except (OSError, HTTPException):
                pass
            self.connection.close()
            self.turn += 1
            time.sleep(0.2)
        raise RuntimeError(f"no node has answered {path} for {PATIENCE_S} s")
