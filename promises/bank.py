"""A client that retries as the API's manual says, and now and then gives up or hangs up."""

import asyncio
import copy
import json
import random
from collections import deque

from record import NO_REPLY, NOT_SENT, Call, Json
from wire import REPLY_SECONDS, Wire

RETRY_SECONDS = 0.25
SETTLED = (200, 400, 409)


def answers(call: Call) -> list[Json]:
    """One answer with its `status` for each line that was sent."""
    if call.status != 200 and call.status != 202:
        return [{"status": call.status}] * len(call.sent.splitlines())
    return [{"status": call.status} | json.loads(line) for line in call.reply.splitlines()]


class Bank:
    def __init__(self, wire: Wire, rng: random.Random) -> None:
        self.ready = set(wire.nodes)
        self.recent: deque[str] = deque(maxlen=8)
        self.acknowledged: list[str] = []
        self.accounts: set[str] = set()
        # Transfers go by the first, and reference data by the second.
        self.wire = self._admin = wire
        self._rng = rng
        self._told = 0

    @property
    def name(self) -> str:
        return self.wire.sender

    def by_way_of(self, wire: Wire) -> "Bank":
        """Another bank, which shares what this one knows."""
        bank = copy.copy(self)
        bank.wire = wire
        return bank

    def hub_id(self, transfer: Json) -> str:
        return f"{self.name}:{transfer['id']}" if self.name else str(transfer["id"])

    async def pay(self, *transfers: Json, persist: bool = True, hang_up: bool = False) -> None:
        """Sends one transfer as JSON and more as NDJSON, until each is settled."""
        waiting = list(transfers)
        while waiting:
            body = "".join(json.dumps(t) + "\n" for t in waiting) if len(waiting) > 1 else json.dumps(waiting[0])
            patience = self._rng.uniform(0, 0.01) if hang_up else REPLY_SECONDS
            call = await self.wire.call(self.node(), "/v1/transfers", body, patience)
            statuses = [answer["status"] for answer in answers(call)]
            saved = [self.hub_id(t) for t, status in zip(waiting, statuses, strict=False) if status in (200, 202)]
            self.recent.extend(saved)
            self.acknowledged.extend(saved)
            waiting = [t for t, status in zip(waiting, statuses, strict=False) if persist and status not in SETTLED]
            hang_up = False
            if waiting:
                await asyncio.sleep(RETRY_SECONDS)

    async def refer(self, path: str, row: Json) -> bool:
        """Saves a row of reference data. False means that a stray copy may be saved at an unknown position."""
        body, sure = json.dumps(row | {"metadata": self._rng.getrandbits(48)}), True
        after = self._told if row.get("remove") else None
        while (call := await self._admin.call(self.node(), path, body, after=after)).status != 200:
            sure &= call.status in (NOT_SENT, 429)
            await asyncio.sleep(RETRY_SECONDS)
        self._told = max(self._told, call.told)
        if path == "/v1/accounts":
            self.accounts.add(row["account"])
        return sure

    async def watch(self, node: int) -> None:
        """Plays the load balancer's health check."""
        while True:
            call = await self._admin.call(node, "/readyz", patience=0.5)
            if call.status == 200:
                self.ready.add(node)
            else:
                self.ready.discard(node)
            await asyncio.sleep(0 if call.status == NO_REPLY else 0.25)

    def node(self) -> int:
        """One call in ten ignores the health check, since a sick node must not answer wrongly either."""
        heed = self.ready and self._rng.random() < 0.9
        return self._rng.choice(sorted(self.ready) if heed else self._admin.nodes)
