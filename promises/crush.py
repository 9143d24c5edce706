"""Clients that misbehave. They run in processes of their own, so that they do not slow the recorder's clock."""

import asyncio
import itertools
import multiprocessing
import time
from contextlib import suppress
from multiprocessing.synchronize import Barrier
from pathlib import Path

from machines import CORES
from record import Call, CallLog
from senders import enrol
from wire import Connection, Target, Wire

FLOOD_CONNECTIONS = 600
# Two cores are left to the recorder and the network.
FLOOD_PROCESSES = min(max(CORES - 2, 3), 6)
# The aim lies above the ten times that are checked, since the senders only speed up once they are behind.
FLOOD_TIMES = 12
LONGEST_PAUSE, SHORTEST_PAUSE = 0.1, 0.01
START_SECONDS = 60
STUCK_PER_NODE = 60

BATCH = "".join(
    f'{{"id":"@{i}","payer":"@{i}","payee":"@{(i + 1) % 3 if i < 3 else i + 100}","amount":"9.00"}}\n'
    for i in range(100)
)


def flood(cluster: Path, folder: Path, prefix: str, seconds: float, banks: int) -> None:
    """Keeps 60,000 transfers in flight and ignores Retry-After. Each 100 hold a ring.

    The pause after a refusal shrinks as far as it takes to offer twelve times what the cluster accepts.
    With no banks, the flood has the stories' token. Banks share it out, and their pauses begin at 10 ms and double.

    A reply that waits for a busy sender counts as the cluster's latency. So several processes share the connections,
    write their records only afterwards, and say how late their own timers ran.
    """
    together = multiprocessing.Barrier(FLOOD_PROCESSES, timeout=START_SECONDS)
    name = f"{prefix}F{time.time_ns() % 10**6}"
    names = [f"{name}B{number}" for number in range(banks)]
    tokens = {bank: asyncio.run(enrol(Target(cluster), bank)) for bank in names}
    senders = [
        multiprocessing.Process(target=_send, args=(cluster, folder, name, share, seconds, together, tokens))
        for share in range(FLOOD_PROCESSES)
    ]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    if any(sender.exitcode for sender in senders):
        raise SystemExit("a sender of the flood failed")


def _send(
    cluster: Path, folder: Path, prefix: str, share: int, seconds: float, together: Barrier, tokens: dict[str, str]
) -> None:
    calls: list[Call] = []
    wire = Wire(Target(cluster), calls.append)
    batches = (BATCH.replace("@", f"{prefix}N{number}X") for number in itertools.count(share, FLOOD_PROCESSES))
    nodes = sorted(itertools.islice(itertools.cycle(wire.nodes), FLOOD_CONNECTIONS))[share::FLOOD_PROCESSES]

    wires = itertools.cycle([wire.signed(*bank) for bank in tokens.items()] or [wire])
    behind = 0

    async def press(wire: Wire, node: int, until: float) -> None:
        nonlocal behind
        while time.monotonic() < until:
            body, pause = next(batches), SHORTEST_PAUSE if tokens else LONGEST_PAUSE
            while (await wire.call(node, "/v1/transfers", body)).status != 200 and time.monotonic() < until:
                behind = max(behind - 1, 0)
                pause = min(pause, max(LONGEST_PAUSE / (1 + behind / len(nodes)), SHORTEST_PAUSE))
                await asyncio.sleep(pause)
                pause = 2 * pause if tokens else LONGEST_PAUSE
            behind += FLOOD_TIMES - 1

    async def run() -> None:
        await asyncio.gather(*(wire.call(node, "/healthz") for node in nodes))
        together.wait()
        until = time.monotonic() + seconds
        await asyncio.gather(_report_own_lag(until), *(press(next(wires), node, until) for node in nodes))
        wire.close()

    asyncio.run(run())
    log = CallLog(folder, f"flood-{time.time_ns()}-{share}")
    for call in calls:
        # No check reads what a refused request held, and these would be most of the record. Their lines still count.
        log.add(call._replace(sent="\n" * call.sent.count("\n")) if call.status == 429 else call)
    log.close()


async def _report_own_lag(until: float) -> None:
    lags = [0.0]
    while (due := time.monotonic() + 0.005) < until:
        await asyncio.sleep(0.005)
        lags.append(time.monotonic() - due)
    p99 = sorted(lags)[len(lags) * 99 // 100]
    print(f"A sender of the flood ran {p99 * 1000:.0f} ms late at its p99, and {max(lags) * 1000:.0f} ms at most")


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
