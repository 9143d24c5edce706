"""The record of a run: a folder that recorders and fault injectors write, and that the checks read."""

import gzip
import json
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, NamedTuple

Json = dict[str, Any]
# For each hub, its imported transfers as pairs of microseconds and cents.
Spokes = dict[str, list[list[int]]]
Kind = Literal["restart", "tolerated", "degraded", "outage", "overload"]
# What a run has beyond the stories. A wide one has further banks, casework and changing rules.
Extra = Literal["wide", "kafka", "memory", "upgrade"]

FORMAT = 1
OWES_SERVICE = ("restart", "tolerated", "degraded")
# How the names of tokens end: a bank within its share, one whose searches are hard, and an admin or analyst.
CALM, HARD, STAFF = "CALM", "HARD", "STAFF"
# A bank whose requests are long enough to be paced, and a token just after it was made and just after it was revoked.
BULK, FRESH, REVOKED = "BULK", "FRESH", "REVOKED"
# Whoever works cases or changes the rules in a wide run, and an admin whose changes come too late.
DESK, STALE = "DESK", "STALE"
NOT_SENT = -1
NO_REPLY = 0


class Call(NamedTuple):
    """One HTTP exchange. Times are on the recording machine's monotonic clock."""

    node: int
    path: str
    sent: str
    began: float
    ended: float
    status: int
    reply: str
    # The name of the token, or none for the cluster's first.
    sender: str = ""
    retry_after: str = ""
    # The answer's Ringwatch-Position.
    told: int = 0


class Fault(NamedTuple):
    """Surely in force from `applied` to `lifted`; possibly felt from `begun` to `recovered`.

    A `tolerated` fault leaves the cluster owing full service, and an orderly `restart` may not even cause a timeout.
    A `degraded` cluster has ten seconds to find its way around the fault. In an `outage` it may refuse or wait.
    """

    name: str
    kind: Kind
    nodes: list[int]
    begun: float
    applied: float
    lifted: float
    recovered: float
    # Nodes that run and read requests, but can get nothing saved while the fault is in force.
    stalled: Sequence[int] = ()

    @property
    def settling_seconds(self) -> float:
        return 10 if self.kind == "degraded" else 1

    def overlaps(self, call: Call) -> bool:
        return self.begun <= call.ended and call.began <= self.recovered


@dataclass(frozen=True)
class Record:
    prefix: str
    nodes: int
    swept_from: float
    calls: list[Call]
    faults: list[Fault]
    spokes: Spokes
    extras: Sequence[Extra]


class CallLog:
    """Each recording process writes one. Gzip supplies the checksum."""

    def __init__(self, folder: Path, name: str) -> None:
        self._file = gzip.open(folder / f"{name}.calls.gz", "wt", compresslevel=1)

    def add(self, call: Call) -> None:
        self._file.write(json.dumps(call) + "\n")

    def close(self) -> None:
        self._file.close()


def write_summary(folder: Path, prefix: str, nodes: int, swept_from: float, extras: Sequence[Extra]) -> None:
    summary = {"format": FORMAT, "prefix": prefix, "nodes": nodes, "swept_from": swept_from, "extras": extras}
    (folder / "run.json").write_text(json.dumps(summary | {"unix_offset": time.time() - time.monotonic()}))


def write_spokes(folder: Path, name: str, spokes: Spokes) -> None:
    (folder / f"{name}.spokes.json").write_text(json.dumps(spokes))


def add_fault(folder: Path, fault: Fault) -> None:
    """Its times are on the clock of the calls, which nothing steps. Other tools write Unix times, and no offset."""
    with (folder / "faults.jsonl").open("a") as file:
        print(json.dumps(fault._asdict() | {"offset": 0}), file=file)


def load(folder: Path) -> Record:
    run = json.loads((folder / "run.json").read_text())
    if run["format"] != FORMAT:
        raise SystemExit(f"{folder} has format {run['format']}, expected {FORMAT}")
    calls: list[Call] = []
    for log in folder.glob("*.calls.gz"):
        with gzip.open(log, "rt") as lines:
            calls.extend(Call(*json.loads(line)) for line in lines)
    faults = []
    if (folder / "faults.jsonl").exists():
        for line in (folder / "faults.jsonl").read_text().splitlines():
            fault = json.loads(line)
            offset = fault.pop("offset", run["unix_offset"])
            for moment in ("begun", "applied", "lifted", "recovered"):
                fault[moment] -= offset
            faults.append(Fault(**fault))
    files = (json.loads(file.read_text()) for file in folder.glob("*.spokes.json"))
    spokes = {hub: sorted(pairs) for hubs in files for hub, pairs in hubs.items()}
    calls.sort(key=lambda call: call.ended)
    return Record(run["prefix"], run["nodes"], run["swept_from"], calls, faults, spokes, run.get("extras", []))
