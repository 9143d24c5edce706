"""Calls by name, which are sent again until a node gives a final answer."""

import asyncio
import json
import random
import time
from typing import NamedTuple

from machines import Stuck
from record import NOT_SENT, Json
from wire import Wire

from .steps import ADMINS, ANALYSTS, BANKS, ROOT

# Far above anything that a slow machine or a fault explains.
PATIENCE_SECONDS = 240
ROLES = dict.fromkeys(ANALYSTS, "analyst") | dict.fromkeys(ADMINS, "admin") | dict.fromkeys(BANKS, "bank")
ROLES |= {"switch": "switch", "sweeper": "analyst"}


class Answer(NamedTuple):
    status: int
    # The objects of the body, which are several only in NDJSON.
    lines: list[Json]
    text: str
    position: int
    # An earlier attempt may have been saved.
    resent: bool

    @property
    def body(self) -> Json:
        return self.lines[0] if self.lines else {}

    @property
    def taken(self) -> bool:
        return self.status in (200, 202)


class Client:
    """Each round has people and banks of its own, whose names end in its tag."""

    def __init__(self, wire: Wire, tag: str) -> None:
        self.tag, self._wire = tag, wire
        self.nodes = list(wire.nodes)
        # How long its changes have lately taken.
        self.usual_seconds = 0.0
        self._tokens: dict[str, str] = {}

    async def hire(self) -> None:
        for who, role in ROLES.items():
            made = await self.call(ROOT, "/v1/tokens", {"name": self.name(who), "role": role})
            if made.status != 200:
                raise Stuck(f"no token for {who}: {made.text}")
            self._tokens[who] = made.body["token"]

    def name(self, who: str) -> str:
        return "admin" if who == ROOT else f"{who}{self.tag}"

    async def read(self, path: str) -> Json:
        answer = await self.call(ROOT, path)
        if not answer.taken:
            raise Stuck(f"{path} got {answer.status}: {answer.text}")
        return answer.body

    async def call(
        self, who: str, path: str, body: Json | str = "", position: int | None = None, switch: bool = False
    ) -> Answer:
        wire = self._wire
        if switch:
            wire = wire.signed(who, self._tokens["switch"], f"Ringwatch-Bank: {self.name(who)}\r\n")
        elif who != ROOT:
            wire = wire.signed(who, self._tokens[who])
        sent = body if isinstance(body, str) else json.dumps(body)
        resent, end = False, time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < end:
            call = await wire.call(random.choice(self.nodes), path, sent, PATIENCE_SECONDS, after=position)
            lines = [json.loads(line) for line in call.reply.splitlines()] if call.reply.startswith("{") else []
            statuses = [call.status]
            if call.status == 200 and sent.endswith(("\n", ">")):
                statuses = [line["status"] for line in lines]
            undecided = path == "/v1/transfers" and call.status == 202
            if not undecided and all(200 <= status <= 500 and status != 429 for status in statuses):
                self.usual_seconds += (call.ended - call.began - self.usual_seconds) / 20 if sent else 0
                return Answer(max(statuses), lines, call.reply, call.told, resent)
            resent |= statuses not in ([NOT_SENT], [429])
            await asyncio.sleep(0.05)
        raise Stuck(f"{path} got no final answer in {PATIENCE_SECONDS} s, and last {call.status}: {call.reply}")
