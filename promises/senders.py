"""Clients with tokens of their own. The end of a token's name tells the checks what its holder is owed."""

import asyncio
import itertools
import json
import random
import time
from collections.abc import Iterator

from bank import RETRY_SECONDS
from record import CALM, STAFF, Json
from tasks import Tasks
from wire import Target, Wire

BANKS = 40
OPEN_CALLS = 200
RING_EVERY = 5


async def enrol(target: Target, name: str, role: str = "bank") -> str:
    """Returns a new token."""
    wire = Wire(target, lambda _: None)
    body, nodes = json.dumps({"name": name, "role": role}), itertools.cycle(wire.nodes)
    while (call := await wire.call(next(nodes), "/v1/tokens", body)).status != 200:
        await asyncio.sleep(RETRY_SECONDS)
    wire.close()
    return str(json.loads(call.reply)["token"])


class Bystanders:
    """Forty banks far within their share, an admin and an analyst. They call nodes that are ready, and never twice."""

    def __init__(self, target: Target, wire: Wire, prefix: str, ready: set[int], rng: random.Random) -> None:
        self._target, self._wire, self._prefix, self._ready, self._rng = target, wire, prefix, ready, rng
        self._calls = Tasks(OPEN_CALLS)
        self._banks: list[Wire] = []

    async def set_up(self) -> None:
        self._banks = [await self._sign(f"{number}{CALM}", "bank") for number in range(BANKS)]
        self._admin = await self._sign(f"ADMIN{STAFF}", "admin")
        self._analyst = await self._sign(f"ANALYST{STAFF}", "analyst")

    async def keep(self, per_second: float, stop: asyncio.Event) -> None:
        """For every ten requests of the banks, the admin or the analyst does one thing."""
        due, chores = time.monotonic(), self._chores()
        for number, bank in enumerate(itertools.cycle(self._banks)):
            if stop.is_set():
                break
            if self._calls.has_room():
                self._calls.start(bank.call(self._node(), "/v1/transfers", self._payment(number)))
                if number % 10 == 0:
                    self._calls.start(self._do(*next(chores)))
            due = max(due + 1 / per_second, time.monotonic())
            await asyncio.sleep(due - time.monotonic())
        await self._calls.finish(None)
        self._wire.close()

    async def _sign(self, name: str, role: str) -> Wire:
        return self._wire.signed(self._prefix + name, await enrol(self._target, self._prefix + name, role))

    def _node(self) -> int:
        return self._rng.choice(sorted(self._ready) or self._wire.nodes)

    def _payment(self, number: int) -> str:
        """All banks use the same ids, each in its own space."""
        id, (a, b, c) = f"T{number // BANKS}", (f"{self._prefix}{CALM}{number}{letter}" for letter in "ABC")
        if self._rng.randrange(RING_EVERY):
            return json.dumps({"id": id, "payer": a, "payee": b, "amount": "1.00"})
        legs = enumerate([(a, b), (b, c), (c, a)])
        return "".join(
            json.dumps({"id": f"{id}L{leg}", "payer": payer, "payee": payee, "amount": "1.00"}) + "\n"
            for leg, (payer, payee) in legs
        )

    def _chores(self) -> Iterator[tuple[Wire, str, Json | None]]:
        """None of them changes a decision: the rule is set to its default, and nobody pays these accounts."""
        for number in itertools.count():
            account = f"{self._prefix}{STAFF}{number}"
            yield self._admin, "/v1/flags", {"subject": f"{account}A", "flag": "mule"}
            yield self._analyst, f"/v1/accounts/{account}A/actions", {"action": "unflag_mule", "why": "A test"}
            yield self._admin, "/v1/rules", {"flow_min_legs": 2}
            yield self._analyst, "/v1/queue?view=newest", None
            yield self._admin, "/v1/tokens", {"name": f"{self._prefix}LEAVER", "role": "bank"}

    async def _do(self, wire: Wire, path: str, body: Json | None) -> None:
        call = await wire.call(self._node(), path, json.dumps(body) if body else "")
        if path == "/v1/tokens" and call.status == 200:
            await wire.call(self._node(), f"/v1/tokens/{json.loads(call.reply)['id']}", method="DELETE")
