"""A rolling upgrade from the last release, with faults while the two run side by side."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path

from scenarios import Scenario, Scene, cut, freeze, kill, restart, swap_disks

# `run` unpacks and builds it.
EARLIER = Path(__file__).resolve().parent.parent / ".build/earlier/ringwatch"


def _replace(scene: Scene, back: bool = False) -> Iterator[None]:
    for node in scene.victims:
        scene.machines.launchers[node] = EARLIER if back else scene.machines.launcher
    yield from restart(scene)


def _finish(scene: Scene) -> Iterator[None]:
    scene.machines.command("upgrade", "--finish")
    yield


def _upgrade(node: int) -> Scenario:
    return Scenario(f"upgrade node {node}", "restart", str(node), _replace, 1, rest_seconds=3)


FAULTS = [
    _upgrade(0),
    _upgrade(1),
    Scenario("mixed: freeze the leader and a follower", "tolerated", "leader follower", freeze),
    Scenario("mixed: node 1 goes back", "restart", "1", partial(_replace, back=True), 1),
    _upgrade(2),
    Scenario(
        "mixed: an old and a new node lose their disks",
        "tolerated",
        "2 3",
        partial(swap_disks, disks_after="empty empty"),
    ),
    _upgrade(1),
    Scenario("mixed: cut off the two old nodes", "tolerated", "3 4", cut, stalls="victims"),
    Scenario("mixed: kill all", "outage", "all", kill),
    _upgrade(3),
    _upgrade(4),
    Scenario("finish the upgrade", "tolerated", "", _finish, 5, rest_seconds=15),
    Scenario(
        "the leader returns with a disk from before the upgrade",
        "tolerated",
        "leader",
        partial(swap_disks, disks_after="old"),
        rest_seconds=15,
    ),
]
