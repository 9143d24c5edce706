"""Dates what other machines do by the recording machine's clock, so that no two clocks need to agree.

A machine reports that a fault is in force only once it is, and that it will end before it does. It waits for each
reply. So the fault holds between the two arrivals, however long a report takes.
"""

import json
import socket
import socketserver
import threading
import time
from typing import Literal, NamedTuple

from harm import Address

Step = Literal["time", "begun", "applied", "lifted", "spared"]
REPLY_SECONDS = 5
CLOCK_READINGS = 5


class Note(NamedTuple):
    node: int
    fault: str
    victims: list[int]
    step: Step
    arrived: float


class Witness:
    """On the recording machine. It answers every report with the seconds since `start`."""

    def __init__(self, address: Address, start: float) -> None:
        notes: list[Note] = []

        class Handler(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                for line in self.rfile:
                    notes.append(note := Note(**json.loads(line), arrived=time.monotonic()))
                    self.wfile.write(f"{note.arrived - start}\n".encode())

        class Server(socketserver.ThreadingTCPServer):
            allow_reuse_address = daemon_threads = True

        self._notes = notes
        threading.Thread(target=Server(address, Handler).serve_forever, daemon=True).start()

    def span(self, fault: str, victims: list[int], nodes: int) -> tuple[float, float, float] | None:
        """When the first machine began, and from when to when all had it in force. None unless all took part."""
        notes = [note for note in self._notes if (note.fault, note.victims) == (fault, victims)]
        if len({note.node for note in notes if note.step in ("lifted", "spared")}) < nodes:
            return None
        begun, applied, lifted = ([n.arrived for n in notes if n.step == s] for s in ("begun", "applied", "lifted"))
        return min(begun), max(applied), min(lifted)


class Reporter:
    """On a node's machine."""

    def __init__(self, witness: Address, node: int) -> None:
        self._stream = socket.create_connection(witness, REPLY_SECONDS).makefile("rw")
        self._node = node

    def report(self, step: Step, fault: str, victims: list[int]) -> float:
        report = {"node": self._node, "fault": fault, "victims": victims, "step": step}
        print(json.dumps(report), file=self._stream, flush=True)
        return float(self._stream.readline())

    def start(self) -> float:
        """The witness's start on this machine's monotonic clock, late by at most the quickest reply's way here."""
        return min(-self.report("time", "", []) + time.monotonic() for _ in range(CLOCK_READINGS))
