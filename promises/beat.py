"""A plain transfer every few milliseconds, so that a time without decisions cannot be a lull of the clients."""

import asyncio
import itertools
import json
import time

from tasks import Tasks
from wire import Wire

SECONDS = 0.005
OPEN_PER_NODE = 50


def id_start(prefix: str) -> str:
    return f"{prefix}BEAT"


async def keep(wire: Wire, prefix: str, stop: asyncio.Event) -> None:
    """Takes the nodes in turn, ready or not. It waits for no reply, and sends nothing twice."""
    calls = [Tasks(OPEN_PER_NODE) for _ in wire.nodes]
    due = time.monotonic()
    for number, node in enumerate(itertools.cycle(wire.nodes)):
        if stop.is_set():
            break
        id = f"{id_start(prefix)}{number}"
        if calls[node].has_room():
            transfer = {"id": id, "payer": f"{id}A", "payee": f"{id}B", "amount": "1.00"}
            calls[node].start(wire.call(node, "/v1/transfers", json.dumps(transfer)))
        due = max(due + SECONDS, time.monotonic())
        await asyncio.sleep(due - time.monotonic())
    await asyncio.gather(*(open_calls.finish(None) for open_calls in calls))
    wire.close()
