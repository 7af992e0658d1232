"""Measures the network's own limit: machines trade messages in lock step, and do nothing else.

    network.py --index I HOST...

Start it on every host at once. Each trades with the hosts before and after it, and with those a
row away in a square, as tiles do. Only the standard library is needed.
"""

import argparse
import math
import selectors
import socket
import time

SIZES = (8, 8 << 10, 32 << 10, 64 << 10, 128 << 10)
PATIENCE_S = 60


def dial(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def connect(hosts: list[str], index: int, port: int) -> list[socket.socket]:
    strides = (1, math.isqrt(len(hosts)))
    with socket.create_server(("", port)) as listener:
        listener.settimeout(PATIENCE_S)
        links = [dial(hosts[(index + stride) % len(hosts)], port) for stride in strides]
        links += [listener.accept()[0] for _ in strides]
    for link in links:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.setblocking(False)
    return links


def trade(links: list[socket.socket], message: memoryview, buffer: memoryview) -> None:
    """Sends the message on every link, and receives one as long."""
    sent, received = {link: link.send(message) for link in links}, dict.fromkeys(links, 0)
    while True:
        with selectors.PollSelector() as selector:
            for link in links:
                reading = selectors.EVENT_READ * (received[link] < len(message))
                if events := reading | selectors.EVENT_WRITE * (sent[link] < len(message)):
                    selector.register(link, events, link)
            if not selector.get_map():
                return
            for key, events in selector.select():
                if events & selectors.EVENT_WRITE:
                    sent[key.data] += key.data.send(message[sent[key.data] :])
                if events & selectors.EVENT_READ:
                    count = key.data.recv_into(buffer[received[key.data] :])
                    if not count:
                        raise SystemExit("a neighbour hung up")
                    received[key.data] += count


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--index", type=int, required=True, help="this machine's place in them")
    parser.add_argument("--port", type=int, default=7399)
    parser.add_argument("--exchanges", type=int, default=500, help="for each size")
    given = parser.parse_args()
    links = connect(given.hosts, given.index, given.port)
    for size in SIZES:
        message, buffer = memoryview(bytes(size)), memoryview(bytearray(size))
        for _ in given.hosts:
            trade(links, message, buffer)
        started = time.monotonic()
        for _ in range(given.exchanges):
            trade(links, message, buffer)
        each = (time.monotonic() - started) / given.exchanges
        sent = size * len(links)
        print(f"{sent:7} bytes an exchange: {1e3 * each:5.2f} ms, {sent / each / 1e6:4.0f} MB/s")


if __name__ == "__main__":
    main()
