"""Stories in which an operator's work meets a fault. Each has a cluster of its own, and yields what it finds broken.

They forget, restore and change members, which the record's judge does not follow. So a `Keeper` is their only load.
"""

import math
import random
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import disks
from burdens import write_history
from keeper import Keeper, losses
from machines import Machines, Stuck, shell
from parcels import an_import_outlives_its_keepers
from record import Json
from scenarios import CHECKPOINT_SECONDS, back_up, backup_of, pick
from wire import Target

# Gives each of the 60 shards more edges than one page of a rebuild or a backup holds.
HISTORY_ROWS = 1_400_000
REBUILDS_SOON = ["--rebuild-after=PT15S"]


class Story(NamedTuple):
    tell: Callable[[Machines, Keeper], Iterator[str]]
    nodes: int = 5
    options: Sequence[str] = ()

    @property
    def name(self) -> str:
        return self.tell.__name__.replace("_", " ")


def play(story: Story, launcher: Path, root: Path, gentle: bool) -> list[str]:
    """In the end no node may have ended by itself, and every row must still be there."""
    folder = root / story.tell.__name__
    folder.mkdir(parents=True)
    machines = Machines(launcher, folder, story.nodes, list(story.options), gentle)
    broken: list[str] = []
    try:
        machines.start(*machines.nodes)
        machines.wait_until_ready()
        with Keeper(machines.target) as keeper:
            broken.extend(story.tell(machines, keeper))
        machines.wait_until_ready()
        broken.extend(losses(keeper.rows, machines.target, machines.running()))
    except Stuck as stuck:
        broken.append(str(stuck))
    finally:
        machines.close()
    return broken + [f"node {node} ended with status {status}" for node, status in machines.exits]


def a_backup_under_a_retention_restores(machines: Machines, keeper: Keeper) -> Iterator[str]:
    _let_edges_expire(machines)
    rows, backup, restored = keeper.rows[:], machines.cluster.with_name("backup"), machines.cluster.with_name("new")
    machines.command("backup", backup)
    machines.command("up", "--dir", restored, "--restore", backup, "--key", machines.cluster / "backup.key")
    try:
        yield from losses([*rows, {"id": f"H{HISTORY_ROWS - 1}", "history": True}], Target(restored), range(5))
    finally:
        machines.command("down", "--dir", restored)


def a_rebuild_under_a_retention_ends_no_node(machines: Machines, keeper: Keeper) -> Iterator[str]:
    _let_edges_expire(machines)
    _replace(machines, 5)
    yield from losses(keeper.rows[:], machines.target, machines.running())


def a_late_retention_undoes_no_correction(machines: Machines, keeper: Keeper) -> Iterator[str]:
    """A node is frozen with short retentions under way, and thaws after another has acknowledged `forever`."""
    (victim,) = pick(machines, "follower", random.Random(0))
    other, answers, frozen = (victim + 1) % 5, Counter[int](), False

    def retain(node: int, retention: Json) -> int:
        position = machines.ask(other, "/v1/committed").get("announced_through")
        return machines.call(node, "/v1/retention", retention, position)[0]

    def shorten() -> None:
        while not frozen:
            answers[retain(victim, {"records": "PT600S"})] += 1

    with ThreadPoolExecutor(16) as pool:
        for _ in range(16):
            pool.submit(shorten)
        try:
            machines.wait("changes to be saved", 60, lambda: answers[200] >= 5)
            machines.signal(signal.SIGSTOP, victim)
            machines.let_pass(3)
        finally:
            frozen = True
    forever: Json = {"records": None, "edges": None}
    machines.wait("the correction", 60, lambda: retain(other, forever) == 200)
    machines.signal(signal.SIGCONT, victim)
    machines.wait_until_ready()
    machines.let_pass(10)
    if (now := machines.ask(other, "/v1/retention")).get("records", "unknown") is not None:
        yield f"after the correction the retention is {now}; the changes got {dict(answers)}"


def a_flapping_clock_forgets_nothing_early(machines: Machines, keeper: Keeper) -> Iterator[str]:
    """The leader's wall clock steps back by a minute and forth again, until the steps add up to over the retention."""
    if not (library := next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)):
        raise Stuck("this needs libfaketime, from Debian's package faketime")
    clocks = [machines.data(node).with_suffix(".clock") for node in machines.nodes]
    for node, clock in enumerate(clocks):
        clock.write_text("+0")
        machines.environments[node] = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "FAKETIME_DISABLE_SHM": "1",
            "NO_FAKE_STAT": "1",
        }
    machines.kill(*machines.nodes)
    machines.start(*machines.nodes)
    machines.wait_until_ready()
    machines.command("retention", "--records", "PT600S")
    for offset in ["-60", "+0"] * 16:
        (leader,) = pick(machines, "leader", random.Random(0))
        for node, clock in enumerate(clocks):
            clock.with_suffix(".next").write_text(offset if node == leader else "+0")
            clock.with_suffix(".next").replace(clock)
        machines.let_pass(2.2)
    yield from losses(keeper.rows[:], machines.target, machines.nodes)


def a_hung_disk_is_rebuilt_and_the_log_trimmed(machines: Machines, keeper: Keeper) -> Iterator[str]:
    sick, data = 5, machines.data(5)

    def trimmed() -> int:
        return max(
            (int(mark.name.split("-")[2]) for mark in machines.data(0).glob("log/*/sm/trimmed-*-*[0-9]")), default=0
        )

    machines.kill(sick)
    shell(f"truncate -s 2G {data}.image; mkfs.ext4 -q -d {data} {data}.image; mount -o loop {data}.image {data}")
    try:
        machines.start(sick)
        machines.wait_until_ready()
        _await_moves(machines, 0, lambda shards, _: shards[sick] > 0)
        subprocess.run(["fsfreeze", "--freeze", data], check=True)
        machines.wait(f"node {sick} to be unready", 5 * CHECKPOINT_SECONDS, lambda: not machines.ask(sick, "/readyz"))
        _await_moves(machines, 0, lambda shards, _: shards[sick] == 0)
        before = trimmed()
        if machines.ask(sick, "/readyz"):
            yield f"node {sick} is ready again"
        machines.wait("the log to be trimmed", 4 * CHECKPOINT_SECONDS, lambda: trimmed() > before)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", data], check=False)
        subprocess.run(["umount", "--lazy", data], check=True)
        machines.kill(sick)
    machines.start(sick)


def former_members_start_no_second_log(machines: Machines, keeper: Keeper) -> Iterator[str]:
    """Three members lose their seats. Then they start before the new ones, beside two members with old disks."""
    back_up(machines)
    _replace(machines, 0, 1)
    _replace(machines, 2)
    disks.empty(machines.data(2))
    machines.start(0, 1, 2)
    machines.wait_until_ready()
    _await_moves(machines, 3, lambda shards, _: min(shards.values()) > 0)
    newest = keeper.rows[-1]["id"]
    machines.kill(*machines.nodes)
    for node in (3, 4):
        disks.copy(backup_of(machines, node), machines.data(node))
    machines.start(0, 1, 2, 3, 4)

    def is_denied() -> bool:
        # Each read adds an entry, so a second log would soon grow past the others' checkpoints.
        return all(machines.ask(3, "/v1/committed") for _ in range(100)) and any(
            machines.call(node, f"/v1/transfers/{newest}")[0] == 404 for node in range(5)
        )

    with suppress(Stuck):
        machines.wait("a denial", 70, is_denied)
        yield f"{newest} was acknowledged, and got 404"
    machines.start(5, 6, 7)


def all_five_members_can_be_removed(machines: Machines, keeper: Keeper) -> Iterator[str]:
    machines.command("nodes", "remove", "0", "1", "2", "3", "4")
    if (seated := [n for n in range(5, 10) if machines.ask(n, "/v1/status").get("seated")]) != [5, 6, 7, 8, 9]:
        yield f"the command has returned, and of the others only {seated} have seats"
    machines.kill(0, 1, 2, 3, 4)
    decided = len(keeper.rows)
    machines.wait("decisions", 60, lambda: len(keeper.rows) > decided + 20)


def _let_edges_expire(machines: Machines) -> None:
    """Returns while the keeper's first edges come of age step by step, so that no two copies have erased the same."""
    began, history = time.monotonic(), machines.cluster.with_name("history")
    write_history(history, HISTORY_ROWS)
    machines.let_pass(90)
    machines.command("import", history)
    machines.wait_until_ready()
    machines.command("retention", "--edges", f"PT{math.ceil(time.monotonic() - began)}S", "--confirm")
    machines.let_pass(CHECKPOINT_SECONDS + 5)


def _replace(machines: Machines, *nodes: int) -> None:
    """Kills the nodes, and waits until their copies and their seats are elsewhere."""
    machines.kill(*nodes)
    _await_moves(machines, 3, lambda shards, seats: len(seats) == 5 and not any(shards[n] or n in seats for n in nodes))


def _await_moves(machines: Machines, witness: int, goal: Callable[[dict[int, int], set[int]], bool]) -> None:
    """The goal is asked of each node's count of shards and the seated nodes, whenever no shard is moving."""

    def reached() -> bool:
        layout = machines.ask(witness, "/v1/nodes")
        nodes = layout.get("items", [])
        shards, seats = {n["id"]: n["shards"] for n in nodes}, {n["id"] for n in nodes if n["seated"]}
        return layout.get("moving") == 0 and goal(shards, seats)

    machines.wait("shards and seats to move", 300, reached)


STORIES = [
    Story(a_backup_under_a_retention_restores),
    Story(a_rebuild_under_a_retention_ends_no_node, 6, REBUILDS_SOON),
    Story(a_late_retention_undoes_no_correction),
    Story(a_flapping_clock_forgets_nothing_early),
    Story(a_hung_disk_is_rebuilt_and_the_log_trimmed, 6, REBUILDS_SOON),
    Story(former_members_start_no_second_log, 8, REBUILDS_SOON),
    Story(all_five_members_can_be_removed, 10),
    Story(an_import_outlives_its_keepers),
]
