"""Ways to harm a process or a link that need no more than signals and `ip`."""

import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

# After the port for HTTP.
MESSAGE_PORT, LOG_PORT = 1, 2
RUNNING_SECONDS, STOPPED_SECONDS = 0.010, 0.020

Address = tuple[str, int]


def connections(caller: Address, listener: Address, port_offset: int) -> list[str]:
    """Selects both directions of what one node dials at another's port."""
    near, far, port = socket.gethostbyname(caller[0]), socket.gethostbyname(listener[0]), listener[1] + port_offset
    return [f"from {near} to {far} ipproto tcp dport {port}", f"from {far} to {near} ipproto tcp sport {port}"]


def sent(sender: Address, peer: Address, port_offset: int) -> list[str]:
    """Selects, on a node's own machine, what it sends over one port to a peer, whichever of them dialled."""
    to = f"to {socket.gethostbyname(peer[0])} ipproto tcp"
    return [f"{to} dport {peer[1] + port_offset}", f"{to} sport {sender[1] + port_offset}"]


def route(verb: str, packets: list[str]) -> None:
    """Adds or deletes rules that drop these packets."""
    commands = "".join(f"rule {verb} {selector} blackhole\n" for selector in packets)
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)


@contextmanager
def starved(pid: int) -> Iterator[None]:
    """The process runs for a third of the time."""
    over = threading.Event()

    def throttle() -> None:
        while not over.wait(RUNNING_SECONDS):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(STOPPED_SECONDS)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
