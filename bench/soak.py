"""Loads five nodes steadily under a retention and random faults, and checks that memory, disk and latency stay level.

With no --dir it makes a cluster on this machine. For several machines, give each a copy of one folder from `ringwatch
init`, and run this on each with its own --nodes and all else the same. The faults follow from the seed, and each
machine strikes its own nodes. The one with node 0 also runs the client, writes the report and gives the exit status.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import soak_report

RINGWATCH = str(Path(__file__).resolve().parent.parent / "ringwatch")
NODES = range(5)
# It is frozen but never restarted, so that a leak has the whole run to show.
ELDER = 0
FAULTS = ["kill one", "kill two", "kill the leader", "stop gently", "freeze", "empty a disk", *soak_report.CHORES]
LOADING_SECONDS = 150
WARM_UP_SECONDS = 90
RECOVERY_SECONDS = 60
AUDIT_SECONDS = 240
SAMPLE_SECONDS = 10


class Fault(NamedTuple):
    second: int
    kind: str
    victims: list[int]
    down_seconds: float
    frozen_seconds: float


def timetable(options: argparse.Namespace) -> Iterator[Fault]:
    dice = random.Random(options.seed)
    deck: list[str] = []
    second = WARM_UP_SECONDS + options.calm
    while second + RECOVERY_SECONDS < WARM_UP_SECONDS + 60 * options.minutes:
        deck = deck or dice.sample(FAULTS, len(FAULTS))
        kind = deck.pop()
        among = [node for node in NODES if node != ELDER or kind == "freeze"]
        victims = dice.sample(among, 2 if kind == "kill two" else 1)
        yield Fault(second, kind, victims, dice.uniform(6, 30), dice.uniform(1, 8))
        second += RECOVERY_SECONDS + round(dice.uniform(0.5, 1.5) * options.calm)


class Machine:
    """Runs this machine's nodes as its children. Seconds count from the start of the load."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.tls = ssl.create_default_context(cafile=options.dir / "authority.pem")
        status = subprocess.run(self.line("status", "--json"), capture_output=True, check=False)
        self.urls = [str(node["url"]) for node in json.loads(status.stdout)["nodes"]]
        self.processes = {node: self.start(node) for node in options.nodes}

    def line(self, command: str, *arguments: object) -> list[str]:
        return [RINGWATCH, command, "--dir", str(self.options.dir), *map(str, arguments)]

    def run(self, command: str, *arguments: object) -> None:
        subprocess.run(self.line(command, *arguments), check=True, stdout=sys.stderr)

    def start(self, node: int) -> subprocess.Popen[bytes]:
        with (self.options.out / f"node-{node}.log").open("a") as log:
            return subprocess.Popen(self.line("node", "--id", node), stdout=log, stderr=log)

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def data(self, node: int) -> Path:
        return Path(self.options.dir, "data", f"node-{node}")

    def now(self) -> float:
        return time.time() - float(self.options.start_at)

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, second - self.now()))

    def get(self, node: int, path: str) -> str | None:
        try:
            with urllib.request.urlopen(self.urls[node] + path, timeout=10, context=self.tls) as reply:
                return str(reply.read().decode())
        except OSError:
            return None

    def await_ready(self) -> None:
        deadline = self.now() + 600
        while any(self.get(node, "/readyz") is None for node in NODES):
            if self.now() > deadline:
                sys.exit("The nodes were not ready in ten minutes")
            time.sleep(0.5)

    def strike(self, fault: Fault) -> None:
        victims = [node for node in fault.victims if node in self.processes]
        if fault.kind == "kill the leader":
            # All machines look before any strikes, or one might see the next leader.
            self.sleep_until(fault.second - 1)
            victims = [n for n in self.processes if "\nringwatch_log_leader 1" in (self.get(n, "/metrics") or "")]
        self.sleep_until(fault.second)
        if fault.kind == "freeze" or ELDER in victims:
            self.signal(victims, signal.SIGSTOP)
            time.sleep(fault.frozen_seconds)
            self.signal(victims, signal.SIGCONT)
            return
        self.signal(victims, signal.SIGTERM if fault.kind == "stop gently" else signal.SIGKILL)
        time.sleep(fault.down_seconds)
        for node in victims:
            self.processes[node].wait()
            if fault.kind == "empty a disk":
                shutil.rmtree(self.data(node))
            self.processes[node] = self.start(node)

    def signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def do_chore(self, chore: Fault) -> None:
        self.sleep_until(chore.second)
        if chore.kind == "audit":
            self.run("audit", "--sample", 5000)
        else:
            with tempfile.TemporaryDirectory(dir=self.options.dir) as backup:
                self.run("backup", backup)


def megabytes(folder: Path) -> float:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_size
    return round(total / 1e6, 1)


def watch_elder(machine: Machine, bench: subprocess.Popen[bytes]) -> None:
    data, status = machine.data(ELDER), Path(f"/proc/{machine.processes[ELDER].pid}/status")
    with (machine.options.out / "samples.csv").open("w", buffering=1) as file:
        print("second,disk_mb,edges_mb,facts_mb,resident_mb,old_heap_mb", file=file)
        machine.sleep_until(0)
        while bench.poll() is None:
            sizes = map(megabytes, (data, data / "graph" / "edges", data / "graph" / "facts"))
            resident = 1024 * int(re.findall(r"RssAnon:\s+(\d+)", status.read_text())[0])
            metrics = machine.get(ELDER, "/metrics") or ""
            for heap in re.findall(r'\njvm_memory_pool_used_bytes\{pool="G1 Old Gen"} (\S+)', metrics):
                row = round(machine.now()), *sizes, round(resident / 1e6), round(float(heap) / 1e6)
                print(*row, sep=",", file=file)
            time.sleep(SAMPLE_SECONDS)


def follow(machine: Machine) -> bool:
    for fault in timetable(machine.options):
        if fault.kind not in soak_report.CHORES:
            machine.strike(fault)
    machine.sleep_until(WARM_UP_SECONDS + 60 * machine.options.minutes + AUDIT_SECONDS)
    return True


def lead(machine: Machine) -> bool:
    options = machine.options
    out, seconds = options.out, 60 * options.minutes
    workload = ["--seed", options.seed, "--scale", "0.001"]
    machine.await_ready()
    machine.run("generate", *workload)
    machine.run("retention", "--edges", f"PT{seconds // 12}S", "--records", f"PT{seconds // 6}S", "--confirm")
    timing = ["--start-at", options.start_at, "--warm-up", WARM_UP_SECONDS, "--seconds", seconds]
    line = machine.line("bench", *workload, *timing, "--rate", options.rate, "--csv", out / "seconds.csv")
    with (out / "bench.txt").open("w") as report, (out / "faults.csv").open("w", buffering=1) as faults:
        bench = subprocess.Popen(line, stdout=report, stderr=report)
        try:
            threading.Thread(target=watch_elder, args=(machine, bench), daemon=True).start()
            print("second,fault,over", file=faults)
            for fault in timetable(options):
                if bench.poll() is None:
                    (machine.do_chore if fault.kind in soak_report.CHORES else machine.strike)(fault)
                    machine.await_ready()
                    print(fault.second, fault.kind, round(machine.now()), sep=",", file=faults)
            bench.wait()
        finally:
            bench.kill()
    with (out / "audit.txt").open("w") as report:
        audited = subprocess.run(machine.line("audit"), stdout=report, stderr=report, check=False).returncode == 0
    print("The audit", "passed" if audited else "FAILED")
    return soak_report.judge(out) and audited


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/soak", description=__doc__)
    parser.add_argument("out", type=Path, help="the folder for the results")
    parser.add_argument("--minutes", type=int, default=60, help="edges are kept a twelfth of this, records a sixth")
    parser.add_argument("--rate", type=int, default=1500, help="transfers a second")
    parser.add_argument("--calm", type=int, default=90, help="mean seconds between faults, besides a minute to recover")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", default="7400", help="of a cluster that this makes")
    parser.add_argument("--dir", type=Path, help="the folder of a new cluster of five nodes")
    parser.add_argument("--nodes", type=int, nargs="+", default=NODES, help="those to run here")
    soon = int(time.time()) + LOADING_SECONDS
    parser.add_argument("--start-at", type=int, default=soon, help=f"the load's Unix time; {LOADING_SECONDS} s ahead")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("RINGWATCH_NODE_OPTS", "-Xms1g -Xmx1g")
    with tempfile.TemporaryDirectory(prefix="ringwatch-soak.", dir=os.environ.get("TMPDIR", "/var/tmp")) as work:
        if options.dir is None:
            options.dir = Path(work, "cluster")
            hosts = ["--hosts", ",".join("127.0.0.1" for _ in NODES), "--base-port", options.base_port]
            subprocess.run([RINGWATCH, "init", "--dir", options.dir, *hosts], check=True, stdout=sys.stderr)
        machine = Machine(options)
        try:
            return 0 if (lead if ELDER in options.nodes else follow)(machine) else 1
        finally:
            machine.stop()


if __name__ == "__main__":
    sys.exit(main())
