"""Loads five nodes steadily under a retention and random faults, and checks that memory, disk and latency stay level.

It writes samples.csv, seconds.csv, faults.csv, the output of bench and audit, and soak.png (with gnuplot) to the
given folder. The exit status is 0 if all stays level, no answer was wrong, and the audit passes.
"""

import argparse
import contextlib
import csv
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SCALE = "0.001"
SAMPLE_SECONDS = 10
# It is frozen but never restarted, so that a leak has the whole run to show.
ELDER = 0
# The last third of the run may exceed the middle third by this much.
LEVEL = 1.15
LEVEL_LATENCY = 1.5
FAULTS = ["kill one", "kill two", "kill the leader", "stop gently", "freeze", "empty a disk", "back up", "audit"]


class Cluster:
    def __init__(self, work: Path) -> None:
        self.work = work
        self.dir = work / "cluster"

    def line(self, command: str, *arguments: object) -> list[str]:
        return [str(ROOT / "ringwatch"), command, "--dir", str(self.dir), *map(str, arguments)]

    def run(self, command: str, *arguments: object) -> None:
        subprocess.run(self.line(command, *arguments), check=True, stdout=sys.stderr)

    def nodes(self) -> list[dict[str, Any]]:
        status = subprocess.run(self.line("status", "--json"), capture_output=True, check=False)
        return list(json.loads(status.stdout)["nodes"])

    def strike(self, fault: str, dice: random.Random) -> None:
        nodes = self.nodes()
        victims = dice.sample([node for node in nodes if node["id"] != ELDER], 2)
        leaders = [node for node in nodes if node["log"] == "leader"]
        if fault == "back up":
            self.run("backup", self.work / "backup")
            shutil.rmtree(self.work / "backup")
        elif fault == "audit":
            self.run("audit", "--sample", 5000)
        elif fault == "freeze" or (fault == "kill the leader" and leaders[0]["id"] == ELDER):
            pid = (dice.choice(nodes) if fault == "freeze" else leaders[0])["pid"]
            os.kill(pid, signal.SIGSTOP)
            try:
                time.sleep(dice.uniform(1, 8))
            finally:
                os.kill(pid, signal.SIGCONT)
        else:
            victims = {"kill two": victims, "kill the leader": leaders}.get(fault, [dice.choice(victims)])
            for node in victims:
                os.kill(node["pid"], signal.SIGTERM if fault == "stop gently" else signal.SIGKILL)
            time.sleep(dice.uniform(6, 30))
            if fault == "empty a disk":
                shutil.rmtree(victims[0]["data"])
        self.run("up")


def megabytes(files: list[Path]) -> float:
    total = 0
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return round(total / 1e6, 1)


def sample(cluster: Cluster, elder: dict[str, Any]) -> dict[str, float]:
    files = [Path(folder, name) for folder, _, names in os.walk(cluster.dir / "data") for name in names]
    with urllib.request.urlopen(elder["url"] + "/metrics", timeout=20) as reply:
        metrics = reply.read().decode()
    heap = re.findall(r'^jvm_memory_pool_used_bytes\{pool="G1 Old Gen"} (\S+)', metrics, re.MULTILINE)
    resident = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{elder['pid']}/status").read_text())
    return {
        "disk_mb": megabytes(files),
        "edges_mb": megabytes([file for file in files if file.parent.name == "edges"]),
        "facts_mb": megabytes([file for file in files if file.parent.name == "facts"]),
        "resident_mb": round(int(resident[0]) * 1024 / 1e6),
        "old_heap_mb": round(float(heap[0]) / 1e6),
    }


def watch(cluster: Cluster, bench: subprocess.Popen[bytes], began: float, out: Path) -> None:
    elder = cluster.nodes()[ELDER]
    with out.open("w", buffering=1) as file:
        print("second", *sample(cluster, elder), sep=",", file=file)
        while bench.poll() is None:
            figures = sample(cluster, elder)
            print(round(time.monotonic() - began), *figures.values(), sep=",", file=file)
            time.sleep(SAMPLE_SECONDS)


def soak(cluster: Cluster, options: argparse.Namespace) -> bool:
    """Returns whether the audit passed."""
    out, seconds, dice = options.out, 60 * options.minutes, random.Random(options.seed)
    workload = ["--seed", options.seed, "--scale", SCALE]
    cluster.run("up", "--base-port", options.base_port)
    cluster.run("generate", *workload)
    cluster.run("retention", "--edges", f"PT{seconds // 12}S", "--records", f"PT{seconds // 6}S", "--confirm")
    load = ["--rate", options.rate, "--seconds", seconds, "--csv", out / "seconds.csv"]
    with (out / "bench.txt").open("w") as report, (out / "faults.csv").open("w", buffering=1) as faults:
        bench = subprocess.Popen(cluster.line("bench", *workload, *load), stdout=report, stderr=subprocess.STDOUT)
        try:
            began = time.monotonic()
            watcher = threading.Thread(target=watch, args=(cluster, bench, began, out / "samples.csv"), daemon=True)
            watcher.start()
            print("second,fault", file=faults)
            time.sleep(options.calm)
            deck: list[str] = []
            while time.monotonic() - began < seconds - 30 and bench.poll() is None:
                deck = deck or dice.sample(FAULTS, len(FAULTS))
                fault = deck.pop()
                print(round(time.monotonic() - began), fault, sep=",", file=faults)
                cluster.strike(fault, dice)
                time.sleep(dice.uniform(0.5, 1.5) * options.calm)
            bench.wait(timeout=600)
            watcher.join()
        finally:
            bench.kill()
    with (out / "audit.txt").open("w") as report:
        return subprocess.run(cluster.line("audit"), stdout=report, stderr=report, check=False).returncode == 0


def is_level(file: Path, column: str, seconds: int, allowed: float) -> bool:
    """Compares medians, which a fault does not move."""
    with file.open() as lines:
        rows = [(3 * int(row["second"]) // seconds, float(row[column])) for row in csv.DictReader(lines)]
    middle, last = (statistics.median(value for third, value in rows if third == which) for which in (1, 2))
    level = last <= allowed * middle
    print(f"{column:12} middle third {middle:7.1f}, last third {last:7.1f}: {'level' if level else 'RISING'}")
    return level


def judge(out: Path, seconds: int, audited: bool) -> bool:
    sizes = ["disk_mb", "edges_mb", "facts_mb", "resident_mb"]
    level = [is_level(out / "samples.csv", column, seconds, LEVEL) for column in sizes]
    level += [is_level(out / "seconds.csv", column, seconds, LEVEL_LATENCY) for column in ("p50_ms", "p99_ms")]
    result = (out / "bench.txt").read_text().splitlines()[-1]
    print(result, "The audit " + ("passed" if audited else "FAILED"), sep="\n")
    if shutil.which("gnuplot"):
        subprocess.run(["gnuplot", ROOT / "bench" / "soak.gnuplot"], cwd=out, check=True)
    return all(level) and " wrong=0 " in result and audited


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/soak", description=__doc__)
    parser.add_argument("out", type=Path, help="the folder for the results")
    parser.add_argument("--minutes", type=int, default=60, help="edges are kept a twelfth of this, records a sixth")
    parser.add_argument("--rate", type=int, default=1500, help="transfers a second")
    parser.add_argument("--calm", type=int, default=90, help="mean seconds from a recovery to the next fault")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("RINGWATCH_NODE_OPTS", "-Xms1g -Xmx1g")
    with tempfile.TemporaryDirectory(prefix="ringwatch-soak.", dir=os.environ.get("TMPDIR", "/var/tmp")) as work:
        cluster = Cluster(Path(work))
        try:
            audited = soak(cluster, options)
        finally:
            subprocess.run(cluster.line("down"), check=False, stdout=sys.stderr)
            for log in cluster.dir.rglob("node-*.log*"):
                shutil.copy(log, options.out)
    return 0 if judge(options.out, 60 * options.minutes, audited) else 1


if __name__ == "__main__":
    sys.exit(main())
