#!/usr/bin/env python3
"""Times each way to submit transfers, on a cluster of this machine: bench/ways_in.py DIR SEED SCALE [ROUNDS].

The cluster must hold what `generate` makes of that seed and scale. The ways take turns at the same rate of its live
traffic. But for the first, which is `ringwatch bench`, each request goes out alone over HTTP/1.1 when it is due.
"""

import asyncio
import contextlib
import csv
import gc
import itertools
import json
import re
import subprocess
import sys
import tempfile
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

RINGWATCH = Path(__file__).parents[1] / "ringwatch"
RATE, SECONDS, LARGEST = 2000, 5, 10_000
TRANSFERS = RATE * SECONDS
Row = dict[str, str]
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Way(NamedTuple):
    name: str
    form: str
    body: Callable[[list[Row]], str]
    size: int = 1
    keeps_connections: bool = True


class Turn(NamedTuple):
    p50_ms: float
    p99_ms: float
    timeouts: float
    undecided: float
    node_us: float
    http_us: float


def lines(rows: list[Row]) -> str:
    return "\n".join(json.dumps(row | {"id": str(uuid.uuid4())}) for row in rows)


def message(rows: list[Row], with_uetr: bool = False) -> str:
    transactions = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>{uuid.uuid4().hex}</EndToEndId><TxId>{uuid.uuid4().hex}</TxId>"
        + (f"<UETR>{uuid.uuid4()}</UETR>" if with_uetr else "")
        + f'</PmtId><IntrBkSttlmAmt Ccy="EUR">{row["amount"]}</IntrBkSttlmAmt><AccptncDtTm>{row["time"]}</AccptncDtTm>'
        f"<DbtrAcct><Id><IBAN>{row['payer']}</IBAN></Id></DbtrAcct>"
        f"<CdtrAcct><Id><IBAN>{row['payee']}</IBAN></Id></CdtrAcct></CdtTrfTxInf>"
        for row in rows
    )
    header = f"<GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>{rows[0]['time']}</CreDtTm></GrpHdr>"
    return f"<FIToFICstmrCdtTrf>{header}{transactions}</FIToFICstmrCdtTrf>"


FORMS = [
    Way("NDJSON", "x-ndjson", lines),
    Way("pacs.008", "xml", message),
    Way("pacs.008 with UETRs", "xml", lambda rows: message(rows, with_uetr=True)),
]
WAYS = [
    Way("JSON", "json", lines),
    Way("JSON, a connection for each", "json", lines, keeps_connections=False),
    *(form._replace(size=size) for size in (1, 100, LARGEST) for form in FORMS),
]


class Cluster:
    def __init__(self, folder: Path) -> None:
        self._nodes = json.loads(subprocess.check_output([RINGWATCH, "status", "--dir", folder, "--json"]))["nodes"]
        self._token = (folder / "admin.token").read_text().strip()
        self._ports = itertools.cycle([urlsplit(node["url"]).port for node in self._nodes])
        self._idle = defaultdict[int, list[Connection]](list)

    def meter(self) -> Callable[[], tuple[float, float]]:
        """Later gives a turn's µs for each transfer: of all the nodes' threads, and of those that serve HTTP."""

        def read() -> dict[tuple[str, str], int]:
            tasks = (task for node in self._nodes for task in Path(f"/proc/{node['pid']}/task").iterdir())
            nanos = {}
            for task in tasks:
                with contextlib.suppress(OSError):  # The thread has ended.
                    nanos[(task / "comm").read_text(), task.name] = int((task / "schedstat").read_text().split()[0])
            return nanos

        def since() -> tuple[float, float]:
            spent = [(key[0], (nanos - before.get(key, 0)) / 1000 / TRANSFERS) for key, nanos in read().items()]
            return sum(us for _, us in spent), sum(us for name, us in spent if name.startswith(("vert.x", "api-")))

        before = read()
        return since

    async def post(self, way: Way, body: bytes) -> tuple[int, bytes]:
        port = next(self._ports)
        idle = self._idle[port] if way.keeps_connections else []
        reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port)
        writer.write(
            f"POST /v1/transfers HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {self._token}\r\n"
            f"Content-Type: application/{way.form}\r\nAccept: application/{way.form}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        status, *headers = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().splitlines()
        reply = await reader.readexactly(int(dict(each.split(": ", 1) for each in headers)["content-length"]))
        if way.keeps_connections:
            idle.append((reader, writer))
        else:
            writer.close()
        return int(status.split()[1]), reply


def own_client(cluster: Cluster, options: list[str]) -> Turn:
    warm_up = 6
    run = f"--rate {RATE} --warm-up {warm_up} --seconds {SECONDS} --approvals 0".split()
    command = [str(RINGWATCH), "bench", *options, *run]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        output: Iterable[str] = bench.stdout or []
        next(line for line in output if line.split()[:2] == [str(warm_up), "s"])
        meter = cluster.meter()
        time.sleep(SECONDS)
        micros = meter()
        result = dict(pair.split("=") for pair in list(output)[-1].split())
    timeouts = float(result["timeout_percent"]) * TRANSFERS / 100
    return Turn(float(result["p50_ms"]), float(result["p99_ms"]), timeouts, int(result["refused"]), *micros)


async def plain_client(cluster: Cluster, way: Way, rows: list[Row]) -> Turn:
    async def timed(body: bytes, due: float) -> tuple[float, bytes]:
        _, reply = await cluster.post(way, body)
        return (time.monotonic() - due) * 1000, reply

    bodies = [way.body(rows[first : first + way.size]).encode() for first in range(0, len(rows), way.size)]
    meter, began, calls = cluster.meter(), time.monotonic(), []
    for number, body in enumerate(bodies):
        due = began + number * way.size / RATE
        await asyncio.sleep(due - time.monotonic())
        calls.append(asyncio.create_task(timed(body, due)))
    await asyncio.sleep(began + SECONDS - time.monotonic())
    answers = sorted(await asyncio.gather(*calls))
    micros = meter()
    replies = b"".join(reply for _, reply in answers)
    decided = len(re.findall(rb'"decision"|<Prtry>(?:approve|review|hold)<', replies))
    p50, p99 = (answers[len(answers) * percent // 100][0] for percent in (50, 99))
    return Turn(p50, p99, replies.count(b"timeout"), len(rows) - decided, *micros)


async def beyond_limits(cluster: Cluster, rows: list[Row]) -> None:
    excesses = [(WAYS[0], "over 1 MiB", " " * (1 << 20) + lines(rows[:1]))]
    for form in FORMS[:2]:
        excesses.append((form, "over 32 MiB", form.body(rows[:1]) + " " * (32 << 20)))
        excesses.append((form, f"{LARGEST + 1:,} rows", form.body(rows[: LARGEST + 1])))
    for way, excess, text in excesses:
        body, began = text.encode(), time.monotonic()
        status, _ = await cluster.post(way._replace(keeps_connections=False), body)
        print(f"{way.name} of {excess}: {status} after {(time.monotonic() - began) * 1000:.0f} ms")


def live_rows(workload: list[str], count: int) -> list[Row]:
    with tempfile.TemporaryDirectory() as folder:
        options = [*workload, "--only", "live", "--live", str(count)]
        subprocess.run([RINGWATCH, "generate", folder, *options], check=True, capture_output=True)
        with (Path(folder) / "live.csv").open() as file:
            return list(csv.DictReader(file))


async def main(folder: str, seed: str, scale: str, rounds: str = "3") -> None:
    cluster, workload = Cluster(Path(folder)), ["--seed", seed, "--scale", scale]
    rows = live_rows(workload, int(rounds) * len(WAYS) * TRANSFERS)
    unsent, turns = iter(rows), defaultdict[str, list[Turn]](list)
    gc.disable()  # Its pauses would count as latency.
    for _ in range(int(rounds)):
        turns["Our client's JSON of 1"].append(own_client(cluster, ["--dir", folder, *workload]))
        for way in WAYS:
            turn = await plain_client(cluster, way, list(itertools.islice(unsent, TRANSFERS)))
            turns[f"{way.name} of {way.size:,}"].append(turn)
    print(f"{'':34}", *(f"{field:>18}" for field in Turn._fields))
    for name, results in turns.items():
        cells = (" ".join(f"{value:.0f}" for value in column) for column in zip(*results, strict=True))
        print(f"{name:34}", *(f"{cell:>18}" for cell in cells))
    await beyond_limits(cluster, rows)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
