"""Many scripts that each ask a cluster the same again as soon as they are answered.

    crowd.py FILE [--callers N] [--seconds S] [--path /v1/machines] [--reconnect]

It prints how many answers came with each status. Only the standard library is needed.
"""

import argparse
import asyncio
import json
import re
import resource
import ssl
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path


async def crowd(given: argparse.Namespace) -> Counter[str]:
    keys, answers = json.loads(given.file.read_text()), Counter[str]()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations(cadata=keys["certificate"])
    head = f"GET {given.path} HTTP/1.1", "Host: ebbtide", f"Authorization: Bearer {keys['token']}"
    request = "\r\n".join([*head, "", ""]).encode()

    async def converse(host: str, port: str) -> None:
        reader, writer = await asyncio.open_connection(
            host, port, ssl=tls, server_hostname="ebbtide", local_addr=(given.source, 0)
        )
        with closing(writer):
            while True:
                writer.write(request)
                head = (await reader.readuntil(b"\r\n\r\n")).decode()
                await reader.readexactly(int(re.findall(r"content-length: (\d+)", head)[0]))
                answers[head.split()[1]] += 1
                if given.reconnect:
                    return

    async def call(number: int) -> None:
        address = keys["addresses"][number % len(keys["addresses"])]
        while True:
            try:
                await converse(*address.rsplit(":", 1))
            except (OSError, EOFError):
                answers["broken"] += 1
                await asyncio.sleep(0.2)

    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*map(call, range(given.callers))), given.seconds)
    return answers


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("file", type=Path, help="a user's, or the nodes'")
    add("--callers", type=int, default=1000)
    add("--seconds", type=float, default=30)
    add("--path", default="/v1/machines")
    add("--source", default="0.0.0.0", help="the address of this machine to call from")
    add("--reconnect", action="store_true", help="for each request, as a command in a loop does")
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    print(json.dumps(asyncio.run(crowd(parser.parse_args()))))


if __name__ == "__main__":
    main()
