"""Faults on separate machines, at fixed times. Each machine tells the recording one what it has done.

Shortly before each fault, every machine asks the cluster who leads, and so knows the victims.
"""

import asyncio
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import burdens
import harm
import record
from record import Call, Fault, Json, Kind
from scenarios import MAIN
from wire import Target, Wire
from witness import Reporter, Witness

ASKING_SECONDS = 1.5
# For the machines to lift a fault that they have reported as ending.
LIFTING_SECONDS = 0.15
# How much shorter than planned a fault may be, because a machine began it late.
SHORTFALL_SECONDS = 0.3
RECOVERY_SECONDS = 120
HUB_EDGES = 250_000
BOTH_PORTS = (harm.MESSAGE_PORT, harm.LOG_PORT)


class Slot(NamedTuple):
    second: int
    name: str
    kind: Kind
    # `leader`, `three` (it and two other members), `last` (a node that does not lead), or none if clients act.
    victims: str
    how: str
    seconds: float


SLOTS = [
    Slot(5, "freeze the leader", "tolerated", "leader", "freeze", 4),
    Slot(16, "pause the log", "outage", "three", "freeze", 1.5),
    Slot(25, "cut off a node", "tolerated", "last", "cut", 1.5),
    Slot(33, "block the leader's messages", "degraded", "leader", "block", 14),
    Slot(53, "the leader reaches only a bridge of two", "degraded", "leader", "bridge", 14),
    Slot(73, "starve the leader", "degraded", "leader", "starve", 14),
    Slot(93, "starve another node", "degraded", "last", "starve", 14),
    Slot(112, "import hubs, pay them and flag one", "degraded", "", "hubs --size=tenfold", 12),
    Slot(150, "tenfold hard searches", "tolerated", "", "hard --size=tenfold", 12),
    Slot(168, "three banks flood", "overload", "", "flood --banks=3", 8),
    Slot(192, "kill the leader", "tolerated", "leader", "kill", 4),
    Slot(228, "restart the leader", "restart", "leader", "stop", 6),
]
END_SECOND = 265


def conduct(launcher: Path, cluster: Path, folder: Path, prefix: str, at: float, listen: harm.Address) -> None:
    """On the recording machine: plays the clients' part, and notes every fault."""
    target, start = Target(cluster), at - time.time() + time.monotonic()
    witness, nodes = Witness(listen, start), range(len(target.addresses))
    for slot, next_second in zip(SLOTS, [*(s.second for s in SLOTS[1:]), END_SECOND], strict=True):
        due = start + slot.second
        victims, _ = _victims(target, slot, due)
        _sleep_until(due)
        if victims:
            _sleep_until(due + slot.seconds + LIFTING_SECONDS)
            while not (span := witness.span(slot.name, victims, len(nodes))):
                if time.monotonic() > start + next_second - ASKING_SECONDS:
                    raise SystemExit(f"{slot.name} {victims}: not every machine played its part, so the run is void")
                time.sleep(0.01)
            begun, applied, lifted = span
            if lifted - applied < slot.seconds - SHORTFALL_SECONDS:
                raise SystemExit(f"{slot.name} {victims}: held for only {lifted - applied:.2f} s, so the run is void")
        else:
            begun = time.monotonic()
            if slot.how.startswith("hubs"):
                burdens.load(launcher, cluster, folder, prefix, "tenfold", HUB_EDGES)
            applied, places = time.monotonic(), [f"--dir={cluster}", f"--record={folder}", f"--prefix={prefix}"]
            subprocess.run([*MAIN, *slot.how.split(), *places, f"--seconds={slot.seconds}"], check=True)
            lifted = applied + slot.seconds
        _await_all(target, start + next_second - ASKING_SECONDS)
        others = [node for node in nodes if node not in victims]
        stalled = others if slot.victims == "three" else victims if slot.how == "cut" else []
        times = begun, applied, lifted, time.monotonic()
        record.add_fault(folder, Fault(slot.name, slot.kind, victims, *times, stalled))
        since = [f"{moment - due:.3f}" for moment in times]
        print(f"{slot.name} {victims}: in force from {since[1]} to {since[2]} s, over at {since[3]} s", flush=True)


def strike(cluster: Path, me: int, conductor: harm.Address, start_node: str) -> None:
    """On a node's machine, as root: does this node's part in each fault."""
    target, reporter = Target(cluster), Reporter(conductor, me)
    for slot in (slot for slot in SLOTS if slot.victims):
        due = reporter.start() + slot.second
        victims, followers = _victims(target, slot, due)
        if not (part := _part(target, me, slot, victims, followers, start_node)):
            reporter.report("spared", slot.name, victims)
            continue
        _sleep_until(due)
        reporter.report("begun", slot.name, victims)
        with part():
            reporter.report("applied", slot.name, victims)
            _sleep_until(due + slot.seconds)
            reporter.report("lifted", slot.name, victims)


def note(cluster: Path, folder: Path, words: list[str], stalled: bool) -> None:
    """Notes a step of a fault that another tool injects. After `lifted` it waits until all nodes are ready."""
    pending, now = folder / "pending.json", time.monotonic()
    if words[0] == "begun":
        nodes = [int(word) for word in words[3:]]
        fault: Json = {"name": words[1], "kind": words[2], "nodes": nodes, "stalled": nodes if stalled else []}
    else:
        fault = json.loads(pending.read_text())
    fault[words[0]] = now
    pending.write_text(json.dumps(fault))
    if words[0] == "lifted":
        print("Noted: lift the fault now", flush=True)
        time.sleep(2)
        _await_all(Target(cluster), now + RECOVERY_SECONDS)
        record.add_fault(folder, Fault(**fault, recovered=time.monotonic()))


def _victims(target: Target, slot: Slot, due: float) -> tuple[list[int], list[int]]:
    """Also returns the members of the log that do not lead."""
    _sleep_until(due - ASKING_SECONDS)
    statuses = {call.node: json.loads(call.reply) for call in _ask_all(target, "/v1/status") if call.status == 200}
    named = Counter(status["leader"] for status in statuses.values() if status.get("leader") is not None)
    leader = named.most_common(1)[0][0] if named else 0
    followers = [node for node, status in statuses.items() if status.get("seated") and node != leader]
    last = max(node for node in range(len(target.addresses)) if node != leader)
    return {"": [], "leader": [leader], "three": [leader, *followers[:2]], "last": [last]}[slot.victims], followers


def _part(
    target: Target, me: int, slot: Slot, victims: list[int], followers: list[int], start_node: str
) -> Callable[[], AbstractContextManager[object]] | None:
    """Prepares all that takes time. A machine can drop only what it sends, so both ends of a link do."""
    if slot.how in ("cut", "block", "bridge"):
        (victim,), at = victims, target.addresses
        far = [n for n in range(len(at)) if n != victim and not (slot.how == "bridge" and n in followers[:2])]
        peers = far if me == victim else [victim] if me in far else []
        ports = [harm.MESSAGE_PORT] if slot.how == "block" else BOTH_PORTS
        packets = [selector for peer in peers for port in ports for selector in harm.sent(at[me], at[peer], port)]
        return (lambda: _dropped(packets)) if packets else None
    if me not in victims:
        return None
    pid = _listener(target.addresses[me])
    if slot.how == "starve":
        return lambda: harm.starved(pid)
    if slot.how == "freeze":
        return lambda: _signalled(pid, signal.SIGSTOP, lambda: os.kill(pid, signal.SIGCONT))
    number = signal.SIGKILL if slot.how == "kill" else signal.SIGTERM
    return lambda: _signalled(pid, number, lambda: subprocess.Popen(start_node, shell=True, start_new_session=True))


@contextmanager
def _dropped(packets: list[str]) -> Iterator[None]:
    harm.route("add", packets)
    try:
        yield
    finally:
        harm.route("del", packets)


@contextmanager
def _signalled(pid: int, number: signal.Signals, undo: Callable[[], object]) -> Iterator[None]:
    os.kill(pid, number)
    try:
        yield
    finally:
        undo()


def _listener(address: harm.Address) -> int:
    listed = subprocess.run(["ss", "-Hltnp", f"sport = :{address[1]}"], capture_output=True, text=True, check=True)
    if not (found := re.search(r"pid=(\d+)", listed.stdout)):
        raise SystemExit(f"no node listens on port {address[1]}")
    return int(found[1])


def _ask_all(target: Target, path: str) -> list[Call]:
    async def ask() -> list[Call]:
        calls: list[Call] = []
        wire = Wire(target, calls.append)
        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*(wire.call(node, path) for node in wire.nodes)), 1)
        wire.close()
        return sorted(calls)

    return asyncio.run(ask())


def _await_all(target: Target, until: float) -> None:
    while waiting := [call.node for call in _ask_all(target, "/readyz") if call.status != 200]:
        if time.monotonic() > until - 1:
            return print(f"Nodes {waiting} are not ready in time", flush=True)
        time.sleep(0.25)


def _sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.monotonic(), 0))
