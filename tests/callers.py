"""Users who speak HTTP themselves, and so can ask what no client of ours would."""

import json
import socket
import ssl
from http.client import HTTPConnection, HTTPResponse

import numpy as np
from blake3 import blake3
from harness import ebbtide, eventually

import ebbtide as eb


def squares(comm, inputs):
    eb.add_misfit(inputs["x"][...] ** 2)


def name_of(content):
    return {"hash": blake3(content).hexdigest(), "len": len(content)}


def answer_on(link):
    response = HTTPResponse(link)
    response.begin()
    return response.status, json.loads(response.read())


class Caller:
    def __init__(self, file):
        self.file, self.keys = file, json.loads(file.read_text())
        self.tls = ssl.create_default_context(cadata=self.keys["certificate"])

    @classmethod
    def granted(cls, user, cluster, file):
        done = ebbtide("grant", user, cluster=cluster, out=file)
        assert done.returncode == 0, done.stderr
        return cls(file)

    def connect(self):
        host, port = self.keys["addresses"][0].split(":")
        plain = socket.create_connection((host, port), timeout=60)
        return self.tls.wrap_socket(plain, server_hostname="ebbtide")

    def begin(self, method, path, length, *headers):
        """Sends a request's head alone."""
        link, token = self.connect(), f"Authorization: Bearer {self.keys['token']}"
        head = [f"{method} {path} HTTP/1.1", "Host: ebbtide", token, f"Content-Length: {length}"]
        link.sendall("\r\n".join([*head, *headers, "", ""]).encode())
        return link

    def ask(self, method, path, body=None, headers=()):
        if isinstance(body, dict | list):
            body = json.dumps(body, separators=(",", ":"))
        connection = HTTPConnection("ebbtide")
        with self.connect() as connection.sock:
            token = {"Authorization": f"Bearer {self.keys['token']}"}
            connection.request(method, path, body, token | dict(headers))
            response = connection.getresponse()
            answer = response.read()
        is_json = "json" in response.getheader("content-type")
        return response.status, json.loads(answer) if is_json else answer

    def is_admitted(self):
        code = self.ask("GET", "/v1/jobs")[0]
        assert code in (200, 401)
        return code == 200

    def reserve(self, *names):
        return self.ask("POST", "/v1/uploads", list(names))

    def put(self, content):
        return self.ask("PUT", f"/v1/uploads/{name_of(content)['hash']}", content)

    def upload(self, content):
        if self.reserve(name_of(content))[1]:
            assert self.put(content) == (200, None)
        return name_of(content)

    def specify(self, x, model=squares):
        """Uploads the files of a job whose one input is `x`."""
        program = self.file.with_suffix(".program")
        eb.trace(model, {"x": x}, ranks=1).save(program)
        options = {"max_recompute": 2.0, "compiled": False, "networked": False}
        return {
            "program": self.upload(program.read_bytes()),
            "ranks": 1,
            "inputs": {"x": {"shape": np.shape(x), "upload": self.upload(x.tobytes())}},
            "options": options | {"goal": {"Gradient": {"wrt": ["x"]}}},
            "layout": {},
            "detached": True,
        }

    def submit(self, spec):
        return self.ask("POST", "/v1/jobs", spec)

    def run(self, spec):
        """The job's last status."""
        code, status = self.submit(spec)
        assert code == 200, status
        path = f"/v1/jobs/{status['job']}"
        eventually(lambda: self.ask("GET", f"{path}?wait_ms=2000")[1]["times"]["ended"], "its end")
        return self.ask("GET", path)[1]
