"""Drives a cluster with writers and readers, then reads everything back. It knows nothing of faults or promises."""

import asyncio
import json
import random
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import beat
import kafka
from bank import Bank
from desk import Desk
from record import CallLog, Extra, write_summary
from senders import Bystanders, enrol
from stories import WEIGHTS, Stage
from tasks import Tasks
from wire import Target, Wire

FEEDS = ("decisions", "alerts", "cases")
OPEN_STORIES = 400
OPEN_PROBES = 100
DRAIN_SECONDS = 120
SWEPT_LOOKUPS = 2000
BANK_REQUESTS_PER_STORY = 2.5


class Recorder:
    def __init__(self, wire: Wire, prefix: str, seed: int, stories_per_second: float) -> None:
        self._wire = wire
        self._story_seconds = 1 / stories_per_second
        # Reads cost the nodes as much as writes, so a light load has slower readers too.
        self._read_seconds = max(0.065, self._story_seconds)
        self._rng = random.Random(seed)
        self._bank = Bank(wire, self._rng)
        self._stage = Stage(self._bank, prefix, self._rng)
        self._stages = [self._stage]
        self._weights = {self._anywhere(story): weight for story, weight in WEIGHTS.items()}
        self.ready = self._bank.ready
        self._followed: Sequence[str] = FEEDS
        self._cursors = dict.fromkeys(FEEDS, "")
        self._versions: set[int] = set()
        # How many items node 0 gave of each feed in the sweep.
        self.lengths: Counter[str] = Counter()
        self._probes = Tasks(OPEN_PROBES * len(wire.nodes))

    async def widen(self, target: Target, bridged: Wire | None, stop: asyncio.Event) -> None:
        """Adds banks that tell the stories too, and a desk. Returns when the rules have changed for the last time."""
        prefix, wires = self._stage.prefix, [bridged] if bridged else []
        self._followed = (*FEEDS, "resolutions")
        for name, headers in (f"{prefix}NORTH", ""), (f"{prefix}SOUTH", "Prefer: wait=2\r\n"):
            wires.append(self._wire.signed(name, await enrol(target, name), headers))
        for number, wire in enumerate(wires):
            await (stage := Stage(self._bank.by_way_of(wire), f"{prefix}W{number}", self._rng)).set_up()
            self._stages.append(stage)
        desk = Desk(self._wire, prefix, self._stages, self._rng)
        await desk.set_up(target)
        self._weights |= desk.weights
        await asyncio.gather(desk.keep_changing_rules(stop), *(story() for story in list(desk.weights) * 3))

    async def drive(
        self, seconds: float, stop: asyncio.Event, beat_wire: Wire | None, others: Bystanders, started: Path
    ) -> None:
        """The beat and the bystanders have connections of their own, so that they take none from the stories."""
        readers = [asyncio.create_task(self._read(node)) for node in self._wire.nodes]
        stories = Tasks(OPEN_STORIES)
        await asyncio.wait_for(self._stage.set_up(), DRAIN_SECONDS)
        await asyncio.wait_for(others.set_up(), DRAIN_SECONDS)
        banks = asyncio.create_task(others.keep(BANK_REQUESTS_PER_STORY / self._story_seconds, stop))
        beating = asyncio.create_task(beat.keep(beat_wire, self._stage.prefix, stop)) if beat_wire else None
        started.touch()
        for story in list(self._weights) * 3:
            stories.start(story())
        due = time.monotonic()
        asyncio.get_running_loop().call_later(seconds, stop.set)
        while not stop.is_set():
            if stories.has_room():
                stories.start(self._rng.choices(list(self._weights), list(self._weights.values()))[0]())
            due += self._story_seconds
            await asyncio.sleep(due - time.monotonic())
        await stories.finish(DRAIN_SECONDS)
        await banks
        if beating:
            await beating
        with suppress(TimeoutError):
            await asyncio.wait_for(self._settle(), DRAIN_SECONDS)
        for reader in readers:
            reader.cancel()
        await self._probes.finish(1)

    async def sweep(self, wide: bool) -> None:
        """Every node gives every feed from its start, its totals, and its share of the transfers and accounts."""
        paths = [
            f"/v1/{kind}/{quote(id)}"
            for kind, ids in (("transfers", set(self._bank.acknowledged)), ("accounts", self._bank.accounts))
            for id in self._rng.sample(sorted(ids), min(len(ids), SWEPT_LOOKUPS))
        ]

        async def sweep_node(node: int) -> None:
            for feed in (*FEEDS, "resolutions"):
                cursor, more = "", True
                while more:
                    cursor, items = await self._page(node, feed, cursor, 10_000)
                    more = items != 0
                    self.lengths[feed] += items if items and node == 0 else 0
            for path in (*paths[node :: len(self._wire.nodes)], "/v1/totals"):
                await self._wire.call(node, path)
            for version in sorted(self._versions)[node :: len(self._wire.nodes)] if wide else []:
                await self._wire.call(node, f"/v1/rules?version={version}")

        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*map(sweep_node, self._wire.nodes)), DRAIN_SECONDS)

    def _anywhere(self, story: Callable[[Stage], Awaitable[None]]) -> Callable[[], Awaitable[None]]:
        return lambda: story(self._rng.choice(self._stages) if self._stages[1:] else self._stage)

    async def _settle(self) -> None:
        for stage in self._stages:
            for start in range(0, len(stage.postponed), 20):
                await stage.bank.pay(*stage.postponed[start : start + 20])
        while True:
            await asyncio.sleep(1)
            call = await self._wire.call(self._rng.choice(self._wire.nodes), "/v1/totals")
            if call.status == 200:
                totals = json.loads(call.reply)
                if totals["owed_checks"] == 0 and totals["decisions"] == totals["live_transfers"]:
                    return await asyncio.sleep(1)

    async def _read(self, node: int) -> None:
        await asyncio.gather(
            self._bank.watch(node), self._probe(node), *(self._follow(node, f) for f in self._followed)
        )

    async def _follow(self, node: int, feed: str) -> None:
        cursor = ""
        while True:
            cursor, items = await self._page(node, feed, cursor, self._rng.choice([7, 1000, 1000]))
            if items == 0:
                self._cursors[feed] = cursor
                await asyncio.sleep(4 * self._read_seconds)

    async def _page(self, node: int, feed: str, cursor: str, limit: int) -> tuple[str, int | None]:
        """Returns the next cursor, and the number of items if there was a page."""
        after = f"&after={quote(cursor)}" if cursor else ""
        call = await self._wire.call(node, f"/v1/{feed}?limit={limit}{after}")
        if call.status != 200:
            await asyncio.sleep(0.25)
            return cursor, None
        page = json.loads(call.reply)
        if feed == "decisions":
            self._versions.update(row["rules_version"] for row in page["items"])
        return page["next"], len(page["items"])

    async def _probe(self, node: int) -> None:
        """Does not wait for replies, so a node that thaws or rejoins finds questions about what it has missed."""
        bank, rng = self._bank, self._rng
        while True:
            await asyncio.sleep(self._read_seconds)
            if not bank.recent or not self._probes.has_room():
                continue
            feed = rng.choice(FEEDS)
            paths = [f"/v1/transfers/{quote(rng.choice(ids))}" for ids in (bank.recent, bank.recent, bank.acknowledged)]
            path = rng.choice([*paths, "/v1/committed", "/v1/committed", "/v1/status", "another node's cursor"])
            page = not path.startswith("/")
            self._probes.start(self._page(node, feed, self._cursors[feed], 50) if page else self._wire.call(node, path))


async def record(
    cluster: Path, folder: Path, prefix: str, seed: int, rate: float, seconds: float, beats: bool, extras: list[Extra]
) -> None:
    """Stops after the given time, or sooner on SIGTERM."""
    folder.mkdir(parents=True, exist_ok=True)
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    log = CallLog(folder, "clients")
    target = Target(cluster)
    wire = Wire(target, log.add)
    recorder = Recorder(wire, prefix, seed, rate)
    others = Bystanders(target, Wire(target, log.add), prefix, recorder.ready, random.Random(seed))
    bridged, beside = None, []
    if "kafka" in extras:
        bridged = kafka.Bridged(target, log.add, prefix, await enrol(target, kafka.bank_of(prefix)))
        beside.append(asyncio.create_task(bridged.listen()))
    if "wide" in extras:
        beside.append(asyncio.create_task(recorder.widen(target, bridged, stop)))
        await asyncio.sleep(0)
    await recorder.drive(seconds, stop, Wire(target, log.add) if beats else None, others, folder / "started")
    swept_from = time.monotonic()
    await recorder.sweep("wide" in extras)
    if bridged:
        await bridged.sweep(recorder.lengths)
    for task in beside:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
    wire.close()
    log.close()
    write_summary(folder, prefix, len(wire.nodes), swept_from, extras)
