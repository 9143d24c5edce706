"""Faults of one part of a node's folder, which leave the rest as it was."""

import random
import shutil
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import disks
from scenarios import Scenario, Scene, backup_of, fill, pick, restart

# Each pattern matches one file or folder.
PARTS = {
    "facts": "graph/facts",
    "edges": "graph/edges",
    "checkpoint": "graph/edges/checkpoint",
    "mule filter": "graph/edges/mules",
    "log": "log/*-*/current",
    "vote": "log/*-*/current/raft-meta",
    "list of seats": "log/*-*/current/raft-meta.conf",
}

# Changes the part, given its older self.
Fate = Callable[[Path, Path], None]


def _missing(part: Path, _older: Path) -> None:
    if part.is_dir():
        shutil.rmtree(part)
    else:
        part.unlink()


def _empty(part: Path, _older: Path) -> None:
    if part.is_dir():
        disks.empty(part)
    else:
        part.write_bytes(b"")


def _old(part: Path, older: Path) -> None:
    if part.is_dir():
        disks.copy(older, part)
    else:
        shutil.copyfile(older, part)


def _flipped(part: Path, _older: Path) -> None:
    disks.corrupt(part.parent, f"{part.name}/*" if part.is_dir() else part.name)


FATES: dict[str, Fate] = {"old": _old, "empty": _empty, "missing": _missing, "flipped": _flipped}


def spoil(scene: Scene, pattern: str, fate: Fate) -> Iterator[None]:
    machines, (node,) = scene.machines, scene.victims
    data = machines.data(node)
    machines.wait(f"node {node} to have {pattern}", 90, lambda: any(data.glob(pattern)))
    machines.kill(node)
    (part,) = data.glob(pattern)
    fate(part, backup_of(machines, node) / part.relative_to(data))
    yield
    machines.start(node)


def unmount_facts(scene: Scene) -> Iterator[None]:
    """Three nodes start once with an empty mount point, and then with their volume. They run, so are no victims."""
    machines, nodes = scene.machines, scene.machines.nodes[:3]
    folders = [machines.data(node) / PARTS["facts"] for node in nodes]
    machines.kill(*nodes)
    for folder in folders:
        shutil.move(folder, folder.parents[1].with_suffix(".facts"))
        folder.mkdir()
    machines.start(*nodes)
    yield
    machines.kill(*nodes)
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(folder.parents[1].with_suffix(".facts"), folder)
    machines.start(*nodes)


def elect_on_full_disks(scene: Scene) -> Iterator[None]:
    for _ in fill(scene, count=3):
        list(restart(scene._replace(victims=pick(scene.machines, "leader", random.Random(0)))))
        yield


def _spoilt(part: str, fate: str) -> Scenario:
    """Always the same node, since three bad disks are beyond the promise."""
    fault = partial(spoil, pattern=PARTS[part], fate=FATES[fate])
    return Scenario(f"{part}: {fate}", "tolerated", "last", fault, 1, may_exit=True)


PLAN = [
    *(_spoilt(part, fate) for part in PARTS for fate in FATES),
    Scenario("three nodes start without their facts' volume", "outage", "", unmount_facts, 30),
    Scenario("an election while three disks are full", "outage", "", elect_on_full_disks, 20, may_exit=True),
]
