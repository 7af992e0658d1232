"""A link between two loopback addresses, which a test can slow down or take away."""

import socket
import threading
import time
from contextlib import contextmanager, suppress


def place(address):
    host, port = address.split(":")
    return host, int(port)


def pour(source, sink, bytes_per_s):
    with suppress(OSError):
        while data := source.recv(1 << 14):
            time.sleep(len(data) / bytes_per_s)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


@contextmanager
def relay(address, target, bytes_per_s=float("inf")):
    listener = socket.create_server(place(address))
    sockets = [listener]

    def accept():
        with suppress(OSError):
            while True:
                sockets.append(near := listener.accept()[0])
                try:
                    sockets.append(far := socket.create_connection(place(target)))
                except OSError:
                    near.close()
                    continue
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=pour, args=(*ends, bytes_per_s), daemon=True).start()

    accepting = threading.Thread(target=accept)
    accepting.start()
    try:
        yield
    finally:
        listener.shutdown(socket.SHUT_RDWR)
        accepting.join()
        for each in sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()
