"""Clients with tokens of their own. The end of a token's name tells the checks what its holder is owed."""

import asyncio
import itertools
import json
import random
import time
from collections.abc import Iterable, Iterator
from urllib.parse import quote

from bank import RETRY_SECONDS
from record import BULK, CALM, FRESH, REVOKED, STAFF, Json
from tasks import Tasks
from wire import Target, Wire

BANKS = 40
OPEN_CALLS = 200
RING_EVERY = 5
# Over 100 lines, a request is paced. One goes out for so many requests of the calm banks.
BULK_LINES, BULK_EVERY = 120, 300


async def enrol(target: Target, name: str, role: str = "bank") -> str:
    """Returns a new token."""
    wire = Wire(target, lambda _: None)
    body, nodes = json.dumps({"name": name, "role": role}), itertools.cycle(wire.nodes)
    while (call := await wire.call(next(nodes), "/v1/tokens", body)).status != 200:
        await asyncio.sleep(RETRY_SECONDS)
    wire.close()
    return str(json.loads(call.reply)["token"])


class Bystanders:
    """Forty banks far within their share, one with long requests, an admin and an analyst. They never call twice."""

    def __init__(self, target: Target, wire: Wire, prefix: str, ready: set[int], rng: random.Random) -> None:
        self._target, self._wire, self._prefix, self._ready, self._rng = target, wire, prefix, ready, rng
        self._calls = Tasks(OPEN_CALLS)
        self._banks: list[Wire] = []
        self._flagged_at: dict[str, int] = {}

    async def set_up(self) -> None:
        self._banks = [await self._sign(f"{number}{CALM}", "bank") for number in range(BANKS)]
        self._bulk = await self._sign(BULK, "bank")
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
                if number % BULK_EVERY == 0:
                    self._calls.start(self._bulk.call(self._node(), "/v1/transfers", self._long_request(number)))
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

    def _long_request(self, number: int) -> str:
        """Its first, middle and last line are a ring, but only if they are saved in their order."""
        start = f"{self._prefix}{BULK}{number}X"
        legs = [(f"{start}{line}A", f"{start}{line}B") for line in range(BULK_LINES)]
        a, b, c = (start + letter for letter in "ABC")
        legs[0], legs[BULK_LINES // 2], legs[-1] = (a, b), (b, c), (c, a)
        return "".join(
            json.dumps({"id": f"T{number}L{line}", "payer": payer, "payee": payee, "amount": "1.00"}) + "\n"
            for line, (payer, payee) in enumerate(legs)
        )

    def _chores(self) -> Iterator[tuple[Wire, str, Json | None]]:
        """None of them changes a decision: the rule is set to its default, and nobody pays these accounts."""
        for number in itertools.count():
            account = f"{self._prefix}{STAFF}{number}"
            yield self._admin, "/v1/tokens", {"name": f"{self._prefix}LEAVER", "role": "bank"}
            yield self._admin, "/v1/flags", {"subject": f"{account}A", "flag": "mule"}
            seen = self._flagged_at.pop(f"{account}A", None)  # Only a flag that she has seen can be cleared.
            action = {"action": "unflag_mule", "seen": seen} if seen else {"action": "unexempt"}
            yield self._analyst, f"/v1/accounts/{account}A/actions", {**action, "why": "A test"}
            yield self._admin, "/v1/rules", {"flow_min_legs": 2}
            yield self._analyst, "/v1/queue?view=newest", None

    async def _do(self, wire: Wire, path: str, body: Json | None) -> None:
        call = await wire.call(self._node(), path, json.dumps(body) if body else "")
        if path == "/v1/flags" and body and call.status == 200:
            self._flagged_at[body["subject"]] = json.loads(call.reply)["position"]
        if path == "/v1/tokens" and call.status == 200:
            made = json.loads(call.reply)
            await self._pry(FRESH, made["token"], [self._node()])
            if (await wire.call(self._node(), f"/v1/tokens/{made['id']}", method="DELETE")).status == 200:
                await self._pry(REVOKED, made["token"], self._wire.nodes)

    async def _pry(self, state: str, token: str, nodes: Iterable[int]) -> None:
        """Asks for another bank's transfer, by its own id or by the hub's."""
        wire, id = self._wire.signed(self._prefix + state, token), self._rng.choice(["T0", f"{self._prefix}0{CALM}:T0"])
        await asyncio.gather(*(wire.call(node, f"/v1/transfers/{quote(id)}") for node in nodes))
