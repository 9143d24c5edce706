"""The faults. A scenario injects its fault, yields while it is in force, and lifts it."""

import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple
from urllib.parse import quote

import burdens
import disks
import harm
from machines import Machines
from record import Kind

MAIN = [sys.executable, str(Path(__file__).with_name("main.py"))]
CHECKPOINT_SECONDS = 30
LOSES_THE_LEAD_SECONDS = 10
# The middle of a segment is imported history, which nobody reads. Its first block has the oldest transfers.
FIRST_BLOCK = partial(disks.corrupt, at=100)


class Scene(NamedTuple):
    machines: Machines
    record: Path
    prefix: str
    victims: list[int]


class Scenario(NamedTuple):
    name: str
    kind: Kind
    # `leader`, `follower`, `last` and a number each pick one more node.
    # `all` picks the rest, and `site` the rest of the last one's.
    victims: str
    fault: Callable[[Scene], Iterator[None]]
    seconds: float = 3
    # A node may stop itself when its disk fails it.
    may_exit: bool = False
    # Who runs on, but can get nothing saved.
    stalls: Literal["nobody", "victims", "others"] = "nobody"
    # Calm seconds afterwards. Without them the next fault meets a cluster that has only just recovered.
    rest_seconds: float = 0


def pick(machines: Machines, victims: str, rng: random.Random) -> list[int]:
    statuses: dict[int, dict[str, object]] = {}

    def leaders() -> list[int]:
        statuses.update({node: machines.ask(node, "/v1/status") for node in machines.nodes})
        return [node for node, status in statuses.items() if status.get("leader") == node]

    machines.wait("a leader", 60, leaders)
    leader = [node for node, status in statuses.items() if status.get("leader") == node]
    followers = [node for node, status in statuses.items() if status.get("seated") and node not in leader]
    pools = {"leader": leader, "follower": followers, "last": machines.nodes[-1:]}
    pools |= {str(node): [node] for node in machines.nodes}
    picked: list[int] = []
    for word in victims.split():
        if word == "site":
            pools[word] = machines.site_of(picked[-1])
        left = [node for node in pools.get(word, machines.nodes) if node not in picked]
        picked += left if word in ("all", "site") else [rng.choice(left)]
    return picked


def kill(scene: Scene) -> Iterator[None]:
    scene.machines.kill(*scene.victims)
    yield
    scene.machines.start(*scene.victims)


def restart(scene: Scene) -> Iterator[None]:
    scene.machines.stop(*scene.victims)
    yield
    scene.machines.start(*scene.victims)


def freeze(scene: Scene) -> Iterator[None]:
    scene.machines.signal(signal.SIGSTOP, *scene.victims)
    yield
    scene.machines.signal(signal.SIGCONT, *scene.victims)


def cut(scene: Scene, outward: bool = True, inward: bool = True) -> Iterator[None]:
    rest = [node for node in scene.machines.nodes if node not in scene.victims]
    scene.machines.cut(scene.victims if outward else [], rest)
    scene.machines.cut(rest if inward else [], scene.victims)
    yield
    scene.machines.heal()


def cut_one_link(scene: Scene) -> Iterator[None]:
    scene.machines.cut(scene.victims, scene.victims)
    yield
    scene.machines.heal()


def block_messages(scene: Scene, outward: bool = True) -> Iterator[None]:
    rest = [node for node in scene.machines.nodes if node not in scene.victims]
    scene.machines.block_messages(rest, scene.victims)
    scene.machines.block_messages(scene.victims if outward else [], rest)
    yield
    scene.machines.heal()


def bridge(scene: Scene) -> Iterator[None]:
    """The victim keeps its quorum through two nodes, which also reach all the others."""
    far = [node for node in scene.machines.nodes if node not in scene.victims][2:]
    scene.machines.cut(scene.victims, far)
    scene.machines.cut(far, scene.victims)
    yield
    scene.machines.heal()


def split(scene: Scene) -> Iterator[None]:
    """Two victims on each side, and only the node that is left reaches all."""
    scene.machines.cut(scene.victims[:2], scene.victims[2:])
    scene.machines.cut(scene.victims[2:], scene.victims[:2])
    yield
    scene.machines.heal()


def flap(scene: Scene) -> Iterator[None]:
    """Some cuts end before they are noticed, and some begin while the victims catch up."""
    for away, back in [(0.3, 0.7), (2, 0.3), (0.8, 1.5)]:
        for _ in cut(scene):
            time.sleep(away)
        time.sleep(back)
    yield from cut(scene)


def cut_two_sites(scene: Scene) -> Iterator[None]:
    """The third site reaches both."""
    other = next(site for site in scene.machines.sites if scene.victims[0] not in site)
    scene.machines.cut(scene.victims, other)
    scene.machines.cut(other, scene.victims)
    yield
    scene.machines.heal()


def surge_without(scene: Scene) -> Iterator[None]:
    for _ in cut(scene):
        yield from misbehave(scene, "flood", 3)


def starve(scene: Scene) -> Iterator[None]:
    with harm.starved(scene.machines.pid(scene.victims[0])):
        yield


def unseat(scene: Scene, fault: Callable[[Scene], Iterator[None]]) -> Iterator[None]:
    """The fault counts as applied once it has cost its victim the lead."""
    machines, begun = scene.machines, time.monotonic()
    others = [node for node in machines.nodes if node not in scene.victims]
    for _ in fault(scene):
        machines.wait(
            "another leader",
            LOSES_THE_LEAD_SECONDS,
            lambda: any(machines.ask(node, "/v1/status").get("leader") == node for node in others),
        )
        print(f"Node {scene.victims[0]} had lost the lead after {time.monotonic() - begun:.1f} s", flush=True)
        yield


def swap_disks(scene: Scene, disks_after: str) -> Iterator[None]:
    """Kills the victims. The first of them come back with an `empty` disk, or the `old` one that was backed up."""
    machines = scene.machines
    fates = dict(zip(scene.victims, disks_after.split(), strict=False))
    machines.kill(*scene.victims)
    for node, fate in fates.items():
        if fate == "old":
            disks.copy(backup_of(machines, node), machines.data(node))
        else:
            disks.empty(machines.data(node))
    yield
    machines.start(*scene.victims)


def back_up(machines: Machines) -> None:
    """Keeps each disk as a crash would have left it, to be copied back as an old one."""
    for node in machines.nodes:
        machines.signal(signal.SIGSTOP, node)
        time.sleep(0.1)
        disks.copy(machines.data(node), backup_of(machines, node))
        machines.signal(signal.SIGCONT, node)


def backup_of(machines: Machines, node: int) -> Path:
    return machines.data(node).with_suffix(".old")


def damage(scene: Scene, harm: Callable[[Path, str], None], patterns: list[str]) -> Iterator[None]:
    data = scene.machines.data(scene.victims[0])
    scene.machines.wait("files to damage", 90, lambda: all(any(data.glob(pattern)) for pattern in patterns))
    scene.machines.kill(*scene.victims)
    for pattern in patterns:
        harm(data, pattern)
    yield
    scene.machines.start(*scene.victims)


def damage_segments(scene: Scene, harm: Callable[[Path, str], None]) -> Iterator[None]:
    """A start reads only their ends. So the node is asked for old transfers until it has found the damage."""
    machines, (node,) = scene.machines, scene.victims

    def findings() -> int:
        return machines.log(node).read_text().count("copies are set aside")

    def has_found_it() -> bool:
        rows = machines.ask(node, "/v1/decisions?limit=20").get("items", [])
        return any(machines.ask(node, f"/v1/transfers/{quote(row['id'])}") and findings() > before for row in rows)

    before = findings()
    yield from damage(scene, harm, [disks.SEGMENTS])
    # Until then it asks the other copies.
    machines.wait_until_ready()
    machines.wait(f"node {node} to find the damage", 30, has_found_it)


def fill(scene: Scene, count: int) -> Iterator[None]:
    """Names no victims, since a full node is not a stopped one: it may still have room in a file."""
    for node in scene.machines.fillable[-count:]:
        scene.machines.fill(node)
    yield
    for node in scene.machines.fillable[-count:]:
        scene.machines.make_room(node)


def misbehave(scene: Scene, how: str, seconds: int) -> Iterator[None]:
    places = [f"--dir={scene.machines.cluster}", f"--record={scene.record}", f"--prefix={scene.prefix}"]
    with subprocess.Popen([*MAIN, *how.split(), *places, f"--seconds={seconds}"]) as clients:
        yield
    if clients.returncode:
        raise subprocess.CalledProcessError(clients.returncode, clients.args)


def load(scene: Scene, size: str, hub_edges: int, seconds: int) -> Iterator[None]:
    burdens.load(scene.machines.launcher, scene.machines.cluster, scene.record, scene.prefix, size, hub_edges)
    yield from misbehave(scene, f"hubs --size={size}", seconds)


def kill_amid(scene: Scene, how: str) -> Iterator[None]:
    """The clients' last checks are still owed when the nodes start again."""
    list(misbehave(scene, how, 3))
    yield from kill(scene)


def replace_two_more(scene: Scene) -> Iterator[None]:
    """The first victim stays away until its copies and its seat are elsewhere. Then it counts as gone, not down."""
    machines, (away, *others) = scene.machines, scene.victims
    machines.kill(away)
    rest = [node for node in machines.nodes if node != away]

    def rebuilt() -> bool:
        statuses = [machines.ask(node, "/v1/status") for node in rest]
        copies = [shard for status in statuses for shard in status.get("durable_shards", [])]
        seats = sum(bool(status.get("seated") and status["ready"]) for status in statuses)
        return seats == len(rest) and all(copies.count(shard) >= 3 for shard in copies)

    machines.wait("its copies and its seat to be rebuilt", 300, rebuilt)
    machines.kill(*others)
    for node in others:
        disks.empty(machines.data(node))
    yield
    machines.start(away, *others)


def _damaged(name: str, harm: Callable[[Path, str], None], *patterns: str) -> Scenario:
    """Always the same node, since damage can lie unnoticed and three damaged disks are beyond the promise."""
    return Scenario(name, "tolerated", "last", partial(damage, harm=harm, patterns=list(patterns)), 1, may_exit=True)


def _swapped(name: str, victims: str, disks_after: str) -> Scenario:
    kind: Kind = "outage" if "all" in victims else "tolerated"
    return Scenario(name, kind, victims, partial(swap_disks, disks_after=disks_after))


def _import(size: str, hub_edges: int, seconds: int) -> Scenario:
    fault = partial(load, size=size, hub_edges=hub_edges, seconds=seconds)
    return Scenario(f"import hubs, and {size} groups for hard searches", "degraded", "", fault, seconds)


def _clients(name: str, kind: Kind, how: str, seconds: int, rest_seconds: int = 0) -> Scenario:
    return Scenario(name, kind, "", partial(misbehave, how=how, seconds=seconds), seconds, rest_seconds=rest_seconds)


def _degraded(name: str, victims: str, fault: Callable[[Scene], Iterator[None]]) -> Scenario:
    return Scenario(name, "degraded", victims, fault, 15, rest_seconds=5)


SHORT = [
    Scenario("freeze a follower", "tolerated", "follower", freeze, 2),
    Scenario("freeze the leader and a follower", "tolerated", "leader follower", freeze),
    Scenario("cut off the leader and a follower", "tolerated", "leader follower", cut, stalls="victims"),
    Scenario("the leader is not heard", "tolerated", "leader", partial(cut, inward=False)),
    Scenario("freeze three", "outage", "follower follower follower", freeze, stalls="others"),
    Scenario("pause the log for a second", "outage", "leader follower follower", freeze, 1, stalls="others"),
    Scenario("cut off a follower for a second", "tolerated", "follower", cut, 1, stalls="victims"),
    Scenario("block the leader's messages", "degraded", "leader", block_messages, 6),
    _import("small", 2_000, 2),
    _clients("one bank's hard searches", "tolerated", "hard --size=small", 3),
    Scenario("slow and stuck clients", "tolerated", "", partial(misbehave, how="stall", seconds=3)),
    _swapped("kill the leader and a follower; the leader loses its disk", "leader follower", "empty"),
    Scenario("a full disk", "outage", "", partial(fill, count=1), may_exit=True),
    _swapped("kill all; an old disk and an empty one", "leader follower all", "old empty"),
    Scenario("flood", "overload", "", partial(misbehave, how="flood", seconds=3)),
    _damaged("corrupt log, edges and facts", disks.corrupt, disks.LOG, disks.EDGES, disks.FACTS),
    Scenario("restart the leader", "restart", "leader", restart, 2),
]

LONG = [
    *SHORT[:-3],
    Scenario("kill a follower", "tolerated", "follower", kill),
    Scenario("kill the leader", "tolerated", "leader", kill),
    Scenario("kill two followers", "tolerated", "follower follower", kill),
    Scenario("freeze the leader", "tolerated", "leader", freeze),
    Scenario("freeze two followers", "tolerated", "follower follower", freeze, 8),
    Scenario("cut off a follower", "tolerated", "follower", cut, 8, stalls="victims"),
    Scenario("cut off the leader", "tolerated", "leader", cut, 8, stalls="victims"),
    Scenario("the leader hears nothing", "tolerated", "leader", partial(cut, outward=False)),
    Scenario("two followers hear nothing", "tolerated", "follower follower", partial(cut, outward=False)),
    Scenario("two followers are not heard", "tolerated", "follower follower", partial(cut, inward=False)),
    Scenario("cut the link from the leader to a follower", "tolerated", "leader follower", cut_one_link, 8),
    Scenario("cut the link between two followers", "tolerated", "follower follower", cut_one_link, 8),
    Scenario("pause the log behind its leader", "outage", "follower follower follower", freeze, 1, stalls="others"),
    Scenario("cut off the leader for a second", "tolerated", "leader", cut, 1, stalls="victims"),
    Scenario("unfit leader: its messages are blocked", "tolerated", "leader", partial(unseat, fault=block_messages), 8),
    Scenario("unfit leader: a bridged partition", "tolerated", "leader", partial(unseat, fault=bridge), 8),
    Scenario("unfit leader: a third of its processor", "tolerated", "leader", partial(unseat, fault=starve), 8),
    _degraded("block the leader's port for messages", "leader", partial(block_messages, outward=False)),
    _degraded("block a follower's messages", "follower", block_messages),
    _degraded("two and two, with a bridge of one", "leader follower follower follower", split),
    _degraded("starve a follower", "follower", starve),
    _import("tenfold", 200_000, 15),
    _clients("tenfold hard searches", "tolerated", "hard --size=tenfold", 15, rest_seconds=5),
    _clients("hard searches with a way back", "tolerated", "hard --size=small --way-back", 15, rest_seconds=5),
    Scenario(
        "kill all amid hard searches", "outage", "all", partial(kill_amid, how="hard --size=tenfold"), rest_seconds=15
    ),
    _clients("three banks flood", "overload", "flood --banks=3", 10, rest_seconds=8),
    Scenario("kill three", "outage", "leader follower follower", kill, 8),
    Scenario("kill all", "outage", "all", kill),
    Scenario("two away for three checkpoints", "tolerated", "leader follower", kill, 3 * CHECKPOINT_SECONDS),
    _swapped("two old disks, behind the trimmed log", "leader follower", "old old"),
    _swapped("two empty disks, behind the trimmed log", "leader follower", "empty empty"),
    _swapped("kill all; two old disks", "leader follower all", "old old"),
    _swapped("kill all; two empty disks", "leader follower all", "empty empty"),
    Scenario("stuck clients, past their time limit", "tolerated", "", partial(misbehave, how="stall", seconds=35)),
    Scenario("three full disks, across a checkpoint", "outage", "", partial(fill, count=3), 35, may_exit=True),
    Scenario("flood", "overload", "", partial(misbehave, how="flood", seconds=10)),
    _damaged("torn log", disks.tear, disks.LOG),
    _damaged("torn checkpoint", disks.tear, disks.CHECKPOINT),
    _damaged("corrupt log", disks.corrupt, disks.LOG),
    _damaged("corrupt vote", disks.corrupt, disks.VOTE),
    _damaged("corrupt edges", disks.corrupt, disks.EDGES),
    _damaged("corrupt facts", disks.corrupt, disks.FACTS),
    Scenario("corrupt transfers and rows", "tolerated", "last", partial(damage_segments, harm=FIRST_BLOCK), 1),
    Scenario("halved transfers and rows", "tolerated", "last", partial(damage_segments, harm=disks.halve), 1),
    _damaged("torn transfers and rows", disks.tear, disks.SEGMENTS),
    *(Scenario(f"a rolling restart: node {node}", "restart", str(node), restart, 2) for node in range(5)),
]

# For three sites of two nodes.
SITES = [
    Scenario("the leader's site is cut off, and returns", "tolerated", "leader site", cut, 8, stalls="victims"),
    Scenario("the leader's site flaps", "degraded", "leader site", flap, 2, stalls="victims"),
    Scenario("the leader's site and another are cut apart", "degraded", "leader site", cut_two_sites, 5),
    _swapped("the leader's site is killed, and comes back empty", "leader site", "empty empty"),
    Scenario("a surge while a site is cut off", "overload", "follower site", surge_without),
]

# Each kind of fault once, for a wide run.
FIVE = [
    *SHORT[1:5],
    *SHORT[7:10],
    *SHORT[11:],
]

# For three sites of three nodes, and a wide run.
NINE = [
    *SITES[:3],
    SHORT[8],
    Scenario("freeze the leader and a follower", "tolerated", "leader follower", freeze),
    _swapped("the leader's site is killed, and comes back empty", "leader site", "empty empty empty"),
    SITES[4],
    _swapped("kill all; an old disk and an empty one", "leader follower all", "old empty"),
]

# For seven nodes that rebuild after 20 s.
REBUILD = [
    Scenario(
        "the leader is rebuilt, two more lose disks, it returns",
        "tolerated",
        "leader follower follower",
        replace_two_more,
    ),
    Scenario("a follower is cut off past the limit, and returns", "tolerated", "follower", cut, 60),
    Scenario("a follower is frozen past the limit, and returns", "tolerated", "follower", freeze, 60),
    Scenario("kill all seven", "outage", "all", kill),
]
