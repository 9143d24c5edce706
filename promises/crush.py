"""Clients that misbehave. They run in a process of their own, so that they do not slow the recorder's clock."""

import asyncio
import itertools
import time
from contextlib import suppress
from pathlib import Path

from record import CallLog
from wire import Connection, Target, Wire

FLOOD_CONNECTIONS = 600
STUCK_PER_NODE = 60


async def flood(cluster: Path, folder: Path, prefix: str, seconds: float) -> None:
    """Keeps 60,000 transfers in flight and ignores Retry-After. Each 100 hold a ring."""
    log = CallLog(folder, f"flood-{time.time_ns()}")
    wire = Wire(Target(cluster), log.add)
    batches = (f"{prefix}F{time.time_ns() % 10**6}N{number}X" for number in itertools.count())

    async def press(node: int, until: float) -> None:
        while time.monotonic() < until:
            name = next(batches)
            body = "".join(
                f'{{"id":"{name}{i}","payer":"{name}{i}","payee":"{name}{(i + 1) % 3 if i < 3 else i + 100}",'
                '"amount":"9.00"}\n'
                for i in range(100)
            )
            while (await wire.call(node, "/v1/transfers", body)).status != 200 and time.monotonic() < until:
                await asyncio.sleep(0.1)

    nodes = list(itertools.islice(itertools.cycle(wire.nodes), FLOOD_CONNECTIONS))
    await asyncio.gather(*(wire.call(node, "/healthz") for node in nodes))
    await asyncio.gather(*(press(node, time.monotonic() + seconds) for node in nodes))
    wire.close()
    log.close()


async def stall(cluster: Path, seconds: float) -> None:
    """Holds connections that stop in the head, trickle a body that never ends, or ask for pages and read none."""
    wire = Wire(Target(cluster), lambda _: None)
    held: list[Connection] = []
    for node, index in itertools.product(wire.nodes, range(STUCK_PER_NODE)):
        with suppress(OSError):
            held.append(await wire.connect(node))
            upload = wire.request(node, "/v1/transfers", " " * 100_000 + "\n")
            pages = wire.request(node, "/v1/decisions?limit=10000") * 2
            held[-1][1].write(pages if index % 10 == 0 else upload[: 30 if index % 2 else 50_000])
    for _ in range(round(seconds)):
        await asyncio.sleep(1)
        for _, writer in held[2::10]:
            if not writer.is_closing():
                writer.write(b" ")
    for _, writer in held:
        writer.transport.abort()
