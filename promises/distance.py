"""Delays the packets that are routed to one device, as a line between sites would. Many kernels lack netem."""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

DEVICE = "far"
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
LARGEST_PACKET = 65536


def delay(seconds: float) -> None:
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), TUN_WITHOUT_HEADERS))
    print(flush=True)
    under_way: deque[tuple[float, bytes]] = deque()
    while True:
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(tunnel, under_way.popleft()[1])
        wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        if select.select([tunnel], [], [], wait)[0]:
            under_way.append((time.monotonic() + seconds, os.read(tunnel, LARGEST_PACKET)))


if __name__ == "__main__":
    delay(float(sys.argv[1]))
