"""A bank that pays through the Kafka bridge, and a reader of the export. Both use kcat."""

import asyncio
import itertools
import json
import time
from collections import Counter
from collections.abc import Callable, Iterator
from subprocess import DEVNULL, PIPE

from history import History
from record import BULK, NO_REPLY, Call, Json
from wire import REPLY_SECONDS, Target, Wire

BROKER = "127.0.0.1:9092"
KCAT = ["kcat", "-q", "-b", BROKER, "-X", "isolation.level=read_committed"]
EXPORTED = ("decisions", "alerts", "cases", "resolutions")
EXPORT_SECONDS = 90
# The bridge chooses the node.
SOME_NODE = -1


def bank_of(prefix: str) -> str:
    """Its deadline too starts when a node lets the transfer in."""
    return f"{prefix}KAFKA{BULK}"


def topics_of(prefix: str) -> tuple[str, str]:
    return f"ringwatch.transfers.{bank_of(prefix)}", f"ringwatch.replies.{bank_of(prefix)}"


class Bridged(Wire):
    """Sends each transfer as a record, and records it with its first reply as a call. All else goes by HTTP."""

    def __init__(self, target: Target, record: Callable[[Call], None], prefix: str, token: str) -> None:
        super().__init__(target, record)
        self.sender, self._token = bank_of(prefix), token
        self._transfers, self._replies = topics_of(prefix)
        self._keys = map(str, itertools.count())
        self._waiting: dict[str, asyncio.Future[str]] = {}

    async def listen(self) -> None:
        run = [*KCAT, "-C", "-E", "-u", "-J", "-X", "fetch.wait.max.ms=20", "-t", self._replies]
        reader = await asyncio.create_subprocess_exec(*run, stdout=PIPE, stderr=DEVNULL)
        assert reader.stdout
        try:
            async for line in reader.stdout:
                reply = json.loads(line)
                if (waiting := self._waiting.pop(reply["key"], None)) and not waiting.done():
                    waiting.set_result(reply["payload"])
        finally:
            reader.kill()
            await reader.wait()

    async def call(
        self,
        node: int,
        path: str,
        body: str = "",
        patience: float = REPLY_SECONDS,
        method: str = "",
        after: int | None = None,
    ) -> Call:
        """A record cannot be taken back, so this waits for its reply however long that takes."""
        if path != "/v1/transfers":
            return await super().call(node, path, body, patience, method, after)
        records, began = dict(zip(self._keys, body.splitlines(), strict=False)), time.monotonic()
        replies = {key: asyncio.Future[str]() for key in records}
        self._waiting |= replies
        run = [*KCAT, "-P", "-E", "-K", "\t", "-X", "enable.idempotence=true", "-t", self._transfers]
        writer = await asyncio.create_subprocess_exec(*run, stdin=PIPE, stderr=DEVNULL)
        await writer.communicate("".join(f"{key}\t{line}\n" for key, line in records.items()).encode())

        async def answer(key: str) -> str:
            status, reply = NO_REPLY, ""
            try:
                status, reply = 200, await replies[key]
                return reply
            finally:
                self._record(Call(SOME_NODE, path, records[key], began, time.monotonic(), status, reply, self.sender))

        lines = await asyncio.gather(*map(answer, records))
        return Call(SOME_NODE, path, body, began, time.monotonic(), 200, "\n".join(lines))

    async def sweep(self, lengths: dict[str, int]) -> None:
        """Records each topic whole, once the export has had time to reach the feeds' lengths."""
        until = time.monotonic() + EXPORT_SECONDS
        topics = {f"ringwatch.{feed}": lengths[feed] for feed in EXPORTED} | {self._transfers: 0, self._replies: 0}
        for topic, length in topics.items():
            while len(records := await _read(topic)) < length and time.monotonic() < until:
                await asyncio.sleep(1)
            now, name = time.monotonic(), topic.split(".")[1]
            self._record(Call(SOME_NODE, f"/kafka/topic/{name}", "", now, now, 200, json.dumps({"items": records})))


async def _read(topic: str) -> list[Json]:
    reader = await asyncio.create_subprocess_exec(*KCAT, "-C", "-e", "-J", "-t", topic, stdout=PIPE)
    return [json.loads(line) for line in (await reader.communicate())[0].splitlines()]


def _topic(history: History, name: str) -> list[Json]:
    return [record for _, topic in history.replies(f"/kafka/topic/{name}") for record in topic["items"]]


def the_bridge_replies_once_to_each_record(history: History) -> Iterator[str]:
    """The judge has the replies themselves, as it has those of any bank."""
    records = Counter((f"{r['partition']}:{r['offset']}", r["key"]) for r in _topic(history, "transfers"))
    replies = Counter(
        (r["headers"][r["headers"].index("ringwatch-record") + 1], r["key"]) for r in _topic(history, "replies")
    )
    if not records:
        yield "no record was sent"
    for record in records | replies:
        if records[record] != replies[record]:
            yield f"the record {record} was sent {records[record]} times, and has {replies[record]} replies"


def the_export_has_every_item_once(history: History) -> Iterator[str]:
    for name in EXPORTED:
        # A case is exported without its alerts, and a row with its transfer.
        items = (history.feeds | {"resolutions": history.resolutions})[name].items
        feed = {item["id"]: {field: item[field] for field in item.keys() - {"alerts", "alert_count"}} for item in items}
        exported = [json.loads(record["payload"]) for record in _topic(history, name)]
        counts = Counter(item["id"] for item in exported)
        yield from (f"{name}: {id} was exported {counts[id]} times" for id in {*feed, *counts} if counts[id] != 1)
        for item in exported:
            if item["id"] not in feed or not feed[item["id"]].items() <= item.items():
                yield f"{name}: {feed.get(item['id'])} was exported as {item}"


CHECKS = [the_bridge_replies_once_to_each_record, the_export_has_every_item_once]
