#!/usr/bin/env python3
"""Loses a machine or the leader's site under `ringwatch bench`, on nodes of this machine, and prints what that cost.

  machine  the last node is killed and declared lost. Its cost counts until its shards are rebuilt
  site     the leader's site is cut off for 8 s, as often as there is time. Its cost counts for 6 s

The nodes are those of the promise check, in three sites. So it needs the same namespaces:
  unshare --net --mount --pid --fork --kill-child --mount-proc bench/losses.py site --dir /var/tmp/losses
"""

import argparse
import csv
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "promises"))
from machines import Machines  # noqa: E402

CUT_SECONDS, COUNTED_SECONDS, ROUND_SECONDS = 8, 6, 24
CALM_SECONDS = 15

# What was lost, and from which Unix second until which.
Loss = tuple[str, int, int]


def next_second() -> int:
    second = int(time.time()) + 1
    time.sleep(second - time.time())
    return second


def logged(machines: Machines, pattern: str) -> list[tuple[int, str]]:
    """Each matching line with its node, in the order of their times."""
    lines = [(node, line) for node in machines.nodes for line in machines.log(node).read_text().splitlines()]
    return sorted(((node, line) for node, line in lines if re.search(pattern, line)), key=lambda found: found[1])


def leader(machines: Machines) -> int:
    return int(machines.ask(machines.running()[0], "/v1/status")["leader"])


def refusals(machines: Machines, nodes: list[int]) -> int:
    """By these nodes, ever. The client also counts those of nodes that are cut off."""
    direct = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=machines.target.tls)
    )
    counts = []
    for host, port in (machines.target.addresses[node] for node in nodes):
        with direct.open(f"https://{host}:{port}/metrics", timeout=5) as reply:
            counts += re.findall(r"^ringwatch_refusals_total\S*.* (\S+)$", reply.read().decode(), re.MULTILINE)
    return int(sum(map(float, counts)))


def lose_machine(machines: Machines, until: int) -> list[Loss]:
    began, rebuilt, grown = next_second(), 0, time.time()
    machines.kill(machines.nodes[-1])
    machines.command("nodes", "lost", str(machines.nodes[-1]))
    while time.time() < until:
        if (count := len(logged(machines, "Rebuilt shard"))) > rebuilt:
            rebuilt, grown = count, time.time()
        time.sleep(1)
    return [("calm", began - CALM_SECONDS, began), (f"{rebuilt} shards", began, int(grown) + 1)]


def starve(pid: int, until: float) -> None:
    """As a host that takes half of a machine's time, in slices of up to 60 ms."""
    while time.time() < until:
        for millis in (10, 60, 20, 45):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(millis / 1000)
            os.kill(pid, signal.SIGCONT)
            time.sleep(millis / 1000)


def lose_sites(machines: Machines, until: int, starves: bool) -> list[Loss]:
    losses = []
    while time.time() + COUNTED_SECONDS + 3 < until:
        site = machines.site_of(leader(machines))
        others = [node for node in machines.nodes if node not in site]
        refused = refusals(machines, others)
        starver = threading.Thread(target=starve, args=(machines.pid(others[0]), time.time() + 9 * starves))
        starver.start()
        time.sleep(2)
        began = next_second()
        # Cutting takes some milliseconds, in which the logs would come to differ.
        machines.signal(signal.SIGSTOP, *site)
        machines.cut(site, others)
        machines.cut(others, site)
        machines.signal(signal.SIGCONT, *site)
        time.sleep(CUT_SECONDS)
        leader_after = machines.ask(others[-1], "/v1/status").get("leader")
        refused = refusals(machines, others) - refused
        machines.heal()
        starver.join()
        name = f"site of {site[0]}, then {leader_after} led, and the rest refused {refused}"
        losses.append((name, began, began + COUNTED_SECONDS))
        time.sleep(max(0, min(began + ROUND_SECONDS, until) - time.time()))
    return losses


def report(machines: Machines, losses: list[Loss], rows: dict[int, dict[str, str]]) -> None:
    for node, line in logged(machines, "stands for|Taking the lead|Passing the lead")[-7:]:
        print(node, line[11:23], line.split(": ", 1)[1][:24])
    longest: Counter[str] = Counter()
    for node in machines.running():
        for file in machines.data(node).glob("bursts.csv"):
            for millis, where in re.findall(r"(?:check-\w+|front|write|disk-\d) (\d+) (\S+?)[;\n]", file.read_text()):
                longest[where] = max(longest[where], int(millis))
    for where, millis in longest.most_common(3):
        print(f"held up for {millis} ms in {where}")
    for name, began, ended in losses:
        seconds = [rows[second] for second in range(began, ended) if second in rows]
        print(
            f"{name}: seconds={len(seconds)}",
            *(f"{count}={sum(int(row[count]) for row in seconds)}" for count in ("decided", "timeouts", "refusals")),
            "first:",
            *(row["timeouts"] for row in seconds[:COUNTED_SECONDS]),
        )


def run(options: argparse.Namespace, machines: Machines) -> None:
    workload = [f"--dir={machines.cluster}", f"--seed={options.seed}", f"--scale={options.scale}"]
    machines.start(*machines.nodes)
    machines.wait_until_ready()
    subprocess.run([options.launcher, "generate", *workload], check=True, stdout=sys.stderr)
    if options.apart:
        machines.move_sites_apart(options.apart)
    start, table = int(time.time()) + 10, options.dir / "seconds.csv"
    load = [f"--rate={options.rate}", f"--warm-up={options.warm_up}", f"--seconds={options.seconds}", "--banks"]
    command = [options.launcher, "bench", *workload, *load, "--approvals=4", f"--start-at={start}", f"--csv={table}"]
    with subprocess.Popen(command, stdout=sys.stderr):
        time.sleep(start + options.warm_up + CALM_SECONDS - time.time())
        until = start + options.warm_up + options.seconds
        if options.loss == "machine":
            losses = lose_machine(machines, until)
        else:
            losses = lose_sites(machines, until, options.starve)
    rows = {start + int(row["second"]) - 1: row for row in csv.DictReader(table.read_text().splitlines())}
    report(machines, losses, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loss", choices=["machine", "site"])
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, which keeps the logs")
    parser.add_argument("--launcher", type=Path, default=ROOT / "ringwatch", help="of a build that has run before")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--log-only", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=0.002)
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--warm-up", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--apart", type=float, default=0, metavar="MS", help="the round trip between sites")
    parser.add_argument("--starve", action="store_true", help="a member that outlives the site runs half of the time")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    layout = [f"--log-only={options.log_only}"] if options.log_only else []
    machines = Machines(options.launcher, options.dir, options.nodes, layout, gentle=False, sites=3)
    try:
        run(options, machines)
    finally:
        machines.close()
        for node in machines.nodes:
            shutil.rmtree(machines.data(node))


if __name__ == "__main__":
    main()
