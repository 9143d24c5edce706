"""Work that is costly for the cluster though no node fails: imports, hubs and hard searches.

The judge searches only the live transfers. So the history has shapes that can add no ring, chain or path to a mule.
It does make the hubs busy, so their spokes go into the record.
"""

import asyncio
import itertools
import json
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

from bank import Bank
from judge import micros
from record import HARD, CallLog, Json, Spokes, write_spokes
from senders import enrol
from stories import EPOCH, Stage
from tasks import Tasks
from wire import Target, Wire

DAY_SECONDS = 86_400
HUB_STORY_SECONDS = 0.2
SHORTEST_PAUSE = 0.01
HARD_CONNECTIONS = 50
HISTORY_ACCOUNTS = 500_000
# Fewer than the rows of one chunk.
SAMPLED_ONE_IN = 701


class Groups(NamedTuple):
    """Two groups of accounts that trade much within, and never with each other."""

    name: str
    accounts: int
    transfers: int
    least: int
    most: int
    payments: int


GROUPS = {
    "small": Groups("S", 100, 20_000, 40, 60, 500),
    "tenfold": Groups("L", 1_000, 100_000, 50, 50, 5_000),
}


def load(launcher: Path, cluster: Path, record: Path, prefix: str, size: str, hub_edges: int) -> None:
    """Imports the groups of that size, and two hubs with so many edges each way."""
    rng = random.Random(size)
    rows = itertools.chain(_trade(prefix, GROUPS[size], rng), _spokes(prefix, size, hub_edges, rng))
    spokes: Spokes = {hub: [] for hub in _hubs(prefix, size)}
    with tempfile.TemporaryDirectory() as folder:
        with (Path(folder) / "history.csv").open("w") as file:
            print("id,payer,payee,amount,time", file=file)
            for number, (payer, payee, cents) in enumerate(rows):
                when = _time(rng.randrange(DAY_SECONDS))
                print(f"{prefix}H{size}{number},{payer},{payee},{cents // 100}.{cents % 100:02},{when}", file=file)
                for hub in spokes.keys() & {payer, payee}:
                    spokes[hub].append([micros(when), cents])
        write_spokes(record, size, spokes)
        subprocess.run([launcher, "import", f"--dir={cluster}", folder], check=True)


def write_history(folder: Path, rows: int) -> list[Json]:
    """Random transfers, for clusters without a judge. Returns what lookups of a sample of them must show."""
    rng, sample = random.Random(1), []
    folder.mkdir()
    with (folder / "history.csv").open("w") as file:
        print("id,payer,payee,amount,time", file=file)
        for number in range(rows):
            payer, payee = f"A{rng.randrange(HISTORY_ACCOUNTS)}", f"B{rng.randrange(HISTORY_ACCOUNTS)}"
            print(f"H{number},{payer},{payee},{rng.randrange(1, 9999)},2026-01-01T00:00:00Z", file=file)
            if number % SAMPLED_ONE_IN == 0:
                sample.append({"id": f"H{number}", "payer": payer, "payee": payee, "history": True})
    return sample


def _trade(prefix: str, groups: Groups, rng: random.Random) -> Iterator[tuple[str, str, int]]:
    for side, _ in itertools.product("XY", range(groups.transfers)):
        payer, payee = (f"{prefix}G{groups.name}{side}{n}" for n in rng.sample(range(groups.accounts), 2))
        yield payer, payee, rng.randint(100 * groups.least, 100 * groups.most)


def _spokes(prefix: str, size: str, edges: int, rng: random.Random) -> Iterator[tuple[str, str, int]]:
    """Each spoke is a dead end."""
    for hub, number in itertools.product(_hubs(prefix, size), range(edges)):
        yield f"{hub}I{number}", hub, rng.randrange(10_000, 10_000_000)
        yield hub, f"{hub}O{number}", rng.randrange(10_000, 10_000_000)


def _hubs(prefix: str, size: str) -> list[str]:
    return [f"{prefix}HUB{GROUPS[size].name}{letter}" for letter in "AB"]


def _time(second: int) -> str:
    return (EPOCH + timedelta(seconds=second)).isoformat()


async def use_hubs(cluster: Path, folder: Path, prefix: str, size: str, seconds: float) -> None:
    """Closes rings through both hubs. A mule has paid the first, and the second is flagged halfway through."""
    log, rng, stories = CallLog(folder, f"hubs-{size}"), random.Random(size), Tasks(100)
    wire = Wire(Target(cluster), log.add)
    stage = Stage(Bank(wire, rng), f"{prefix}HUB{GROUPS[size].name}", rng)
    hubs, mule = _hubs(prefix, size), stage.name("M")

    async def flag() -> None:
        await stage.flag(mule, "mule")
        await stage.bank.pay(stage.transfer(mule, hubs[0], micros=0))
        await asyncio.sleep(seconds / 2)
        await stage.flag(hubs[1], "mule")

    stories.start(flag())
    for hub in itertools.islice(itertools.cycle(hubs), round(seconds / HUB_STORY_SECONDS)):
        ring = stage.accounts(rng.randint(2, 4))
        ring.insert(rng.randint(0, len(ring)), hub)
        stories.start(stage.bank.pay(*stage.chain(ring + ring[:1], timed=True)))
        await asyncio.sleep(HUB_STORY_SECONDS)
    await stories.finish(120)
    wire.close()
    log.close()


async def search_hard(cluster: Path, folder: Path, prefix: str, size: str, seconds: float, way_back: bool) -> None:
    """One bank pays from one group into the other at noon, and retries at once, until all is saved or time is up.

    A payment back that is too large to be a leg closes no ring, but leaves the cluster no cheap proof of that.
    """
    groups, rng, target, name = GROUPS[size], random.Random(size), Target(cluster), f"{prefix}{time.time_ns()}{HARD}"
    log = CallLog(folder, name)
    wire = Wire(target, log.add).signed(name, await enrol(target, name))

    def payment(id: str, sides: str, amount: str) -> Json:
        payer, payee = (f"{prefix}G{groups.name}{side}{rng.randrange(groups.accounts)}" for side in sides)
        return {"id": id, "payer": payer, "payee": payee, "amount": amount, "time": _time(DAY_SECONDS // 2)}

    if way_back:
        await Bank(wire, rng).pay(payment("BACK", "YX", "9000000.00"))
    payments, until = (payment(f"T{n}", "XY", "50.00") for n in range(groups.payments)), time.monotonic() + seconds

    async def press(node: int) -> None:
        for body in map(json.dumps, payments):
            while time.monotonic() < until and (await wire.call(node, "/v1/transfers", body)).status != 200:
                await asyncio.sleep(SHORTEST_PAUSE)

    await asyncio.gather(*map(press, itertools.islice(itertools.cycle(wire.nodes), HARD_CONNECTIONS)))
    await asyncio.sleep(until - time.monotonic())
    admin = wire.signed(name, target.token)
    await asyncio.gather(*(admin.call(node, "/metrics") for node in wire.nodes))
    wire.close()
    log.close()
