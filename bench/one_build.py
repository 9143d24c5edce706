#!/usr/bin/env python3
"""Times every way in on a new cluster of any build: bench/one_build.py LAUNCHER SEED SCALE RATE HIGH_RATE.

To compare builds, run it for each in turns. Each uses its own commands and default rules, with the admin's token. Only
pacs.008 comes from ways_in.py's client, at that one's rate. The data goes under $TMPDIR, which must be a real disk.
"""

import asyncio
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import ways_in

SECONDS = 10
SUBMITTED = 50_000
FIGURES = ["result", "p50_ms", "p99_ms", "timeout_percent", "refused", "alert_max_ms", "planted", "wrong"]


def timed(*arguments: str | Path) -> tuple[float, str]:
    began = time.monotonic()
    output = subprocess.check_output([ways_in.RINGWATCH, *arguments], text=True)
    return time.monotonic() - began, output


def seconds_of_nodes(folder: Path) -> float:
    stats = (Path(f"/proc/{int(file.read_text())}/stat").read_text() for file in folder.glob("run/node-*.pid"))
    return sum(int(ticks) for stat in stats for ticks in stat.split()[13:15]) / os.sysconf("SC_CLK_TCK")


def bench(folder: Path, workload: list[str], rate: str, lines: int, warm_up: int) -> None:
    run = f"--rate {rate} --lines {lines} --warm-up {warm_up} --seconds {SECONDS} --approvals 0".split()
    command = ["timeout", str(warm_up + SECONDS + 35), str(ways_in.RINGWATCH), "bench", "--dir", str(folder)]
    with subprocess.Popen(command + workload + run, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as it:
        output: Iterable[str] = it.stdout or []
        cores = "unknown"
        if any(line.split()[:2] == [str(warm_up), "s"] for line in output):
            before = seconds_of_nodes(folder)
            time.sleep(SECONDS)
            cores = f"{(seconds_of_nodes(folder) - before) / SECONDS:.1f}"
        rest = list(output)
    pairs = [pair for line in rest if line.startswith("result=") for pair in line.split()]
    figures = [pair for pair in pairs if pair.partition("=")[0] in FIGURES] or [f"no result: {rest[-1:]}"]
    print(f"rate={rate} lines={lines} cores={cores}", *figures, flush=True)


async def pacs008(folder: Path, rows: list[ways_in.Row]) -> None:
    cluster = ways_in.Cluster(folder)
    for turn, size in enumerate((1, 100)):
        some = rows[turn * ways_in.TRANSFERS :][: ways_in.TRANSFERS]
        result = await ways_in.plain_client(cluster, ways_in.Way("pacs.008", "xml", ways_in.message, size), some)
        print(f"pacs.008 of {size}:", *(f"{name}={value:.0f}" for name, value in result._asdict().items()), flush=True)


def submit(folder: Path, file: Path, rows: list[ways_in.Row]) -> None:
    file.write_text(ways_in.lines(rows) + "\n")
    seconds, output = timed("submit", "--dir", folder, file)
    answers = [json.loads(line) for line in output.splitlines()]
    timeouts = sum("timeout" in answer.get("reasons", []) for answer in answers)
    decided = sum("decision" in answer for answer in answers)
    print(f"submit_s={seconds:.1f} decided={decided} timeouts={timeouts}", flush=True)


def main(launcher: str, seed: str, scale: str, rate: str, high_rate: str) -> None:
    ways_in.RINGWATCH = Path(launcher).resolve()
    workload = ["--seed", seed, "--scale", scale]
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as work:
        folder, data = Path(work, "cluster"), Path(work, "data")
        timed("generate", data, *workload, "--live", str(SUBMITTED + 2 * ways_in.TRANSFERS))
        rows = list(csv.DictReader((data / "live.csv").read_text().splitlines()))
        for unwanted in ("live.csv", "planted.csv"):
            (data / unwanted).unlink(missing_ok=True)
        try:
            print(
                f"up_s={timed('up', '--dir', folder)[0]:.1f} import_s={timed('import', '--dir', folder, data)[0]:.1f}"
            )
            bench(folder, workload, rate, 1, warm_up=25)
            bench(folder, workload, rate, 100, warm_up=4)
            asyncio.run(pacs008(folder, rows[SUBMITTED:]))
            submit(folder, data / "live.ndjson", rows[:SUBMITTED])
            bench(folder, workload, high_rate, 1, warm_up=15)
        finally:
            timed("down", "--dir", folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
