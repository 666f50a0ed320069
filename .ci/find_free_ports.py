"""Prints the first port of a free block of loopback ports below the ephemeral range."""

import random
import socket

PORT_COUNT = 200


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


base_ports = list(range(10_000, 12_000, PORT_COUNT))
random.shuffle(base_ports)
for base_port in base_ports:
    if all(map(is_port_free, range(base_port, base_port + PORT_COUNT))):
        print(base_port)
        break
else:
    raise SystemExit(f"no block of {PORT_COUNT} free ports from 10000 to 12000")
