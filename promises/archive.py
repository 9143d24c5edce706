"""What an archive of the log promises. It runs through a suite's faults, and after the last reads all else is lost."""

import random
import subprocess
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from urllib.parse import quote

import disks
from keeper import Keeper, losses, ring
from machines import Machines
from record import Json
from scenarios import pick

MAY_LOSE_SECONDS = 5
PATIENCE_SECONDS = 60
ROWS_IN_EACH_STEP = 18
# The restored nodes' speed is not judged, and a node with one core warms up for the shortest time.
QUICK_START = {"RINGWATCH_NODE_OPTS": "-Xmx1g -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1"}


class Reader:
    """All that one feed has shown so far."""

    def __init__(self, machines: Machines, name: str) -> None:
        self.items: list[Json] = []
        self.name, self._machines, self._after = name, machines, ""

    def read_on(self) -> list[Json]:
        """Returns what is new."""
        known, node = len(self.items), self._machines.running()[0]
        while (page := self._machines.settled(node, f"/v1/{self.name}?limit=2000{self._after}")[1])["items"]:
            self.items += page["items"]
            self._after = f"&after={quote(page['next'])}"
        return self.items[known:]


class Archiver:
    def __init__(self, machines: Machines) -> None:
        self.folder, self._machines = machines.cluster.with_name("archive"), machines
        self.start()

    def start(self) -> None:
        """Returns once it has copied something."""
        machines, before = self._machines, self._bytes()
        run = [str(machines.launcher), "archive", f"--dir={machines.cluster}", str(self.folder)]
        with self.folder.with_name("archiver.log").open("ab") as log:
            self._process = subprocess.Popen(run, stdout=log, stderr=log, start_new_session=True)
        machines.wait("the archive to grow", PATIENCE_SECONDS, lambda: self._bytes() > before)

    def kill(self) -> Iterator[str]:
        if self._process.poll() is not None:
            yield f"the archiver had ended with status {self._process.returncode}"
        self._process.kill()
        self._process.wait()

    def _bytes(self) -> int:
        return sum(file.stat().st_size for file in self.folder.glob("log-*[0-9]"))


def keep(machines: Machines) -> Iterator[str]:
    """Starts the archive and a backup at once, so both meet the faults. The rest happens when the result is read."""
    archiver = Archiver(machines)
    backup = ThreadPoolExecutor(1).submit(machines.command, "backup", archiver.folder.with_name("backup"), seconds=900)
    return _lose_all(machines, archiver, backup)


def _lose_all(machines: Machines, archiver: Archiver, backup: Future[None]) -> Iterator[str]:
    backup.result()
    decisions, alerts = Reader(machines, "decisions"), Reader(machines, "alerts")
    decisions.read_on()
    *opening_legs, closing_leg = ring("ACROSS")
    with Keeper(machines.target, lambda number: ring(f"K{number // 3}X")[number % 3]) as keeper:

        def go_on() -> None:
            goal = len(keeper.rows) + ROWS_IN_EACH_STEP
            alerts.read_on()
            machines.wait(
                "decisions and alerts", PATIENCE_SECONDS, lambda: len(keeper.rows) > goal and alerts.read_on()
            )

        machines.kill(*pick(machines, "leader", random.Random(0)))
        go_on()
        yield from archiver.kill()
        for leg in opening_legs:
            machines.settled(machines.running()[0], "/v1/transfers", leg)
        go_on()
        archiver.start()
        decisions.read_on()
        alerts.read_on()
        rows = keeper.rows[:]
        machines.let_pass(MAY_LOSE_SECONDS)
        yield from archiver.kill()
        machines.kill(*machines.running())
    _restore(machines, archiver)
    yield from losses(rows, machines.target, machines.nodes)
    yield from _changes(decisions, Reader(machines, "decisions"))
    yield from _changes(alerts, restored := Reader(machines, "alerts"))
    machines.settled(0, "/v1/transfers", closing_leg)
    machines.wait(
        "the alert of a ring that was opened before the loss",
        PATIENCE_SECONDS,
        lambda: any(alert["id"] == f"{closing_leg['id']}/ring" for alert in restored.read_on()),
    )


def _restore(machines: Machines, archiver: Archiver) -> None:
    backup, archive = archiver.folder.with_name("backup"), f"--archive={archiver.folder}"
    key = f"--key={machines.cluster / 'backup.key'}"
    for node in machines.nodes:
        disks.empty(machines.data(node))
    machines.found("restored", [f"--restore={backup}", archive, key, "--on-hosts"])

    def restore(node: int) -> None:
        machines.command("restore", f"--id={node}", f"--data={machines.data(node)}", archive, key, backup)

    with ThreadPoolExecutor(len(machines.nodes)) as hosts:
        list(hosts.map(restore, machines.nodes))
    machines.environments = dict.fromkeys(machines.nodes, QUICK_START)
    machines.start(*machines.nodes)
    machines.wait_until_ready()


def _changes(old: Reader, new: Reader) -> Iterator[str]:
    if len(new.read_on()) < len(old.items):
        yield f"of {len(old.items)} {old.name}, {len(new.items)} came back"
    for was, now in zip(old.items, new.items, strict=False):
        if was != now:
            yield f"{was} came back as {now}"
    print(f"{len(old.items)} {old.name} were owed, and {len(new.items)} were restored", flush=True)
