#!/usr/bin/env python3
"""Stages faults in turn under `ringwatch bench --csv`, and sums up what each cost.

Run `strike` once for each node, as root on its machine. Each follows the timetable by its own clock. A fault is
KIND:WHO or KIND:WHO:SECONDS, where WHO is `leader`, `follower` or a node's id, and SECONDS is the time until the next.

  calm     nothing
  freeze   stopped for 5 s
  kill     killed, and started again after 5 s
  restart  told to stop, and started again at once
  starve   runs for 10 ms of every 30, for 15 s
  stall    its writer's thread is held for 2 s
"""

import argparse
import csv
import ctypes
import json
import os
import re
import select
import signal
import ssl
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

SECONDS = {"calm": 20, "freeze": 20, "kill": 60, "restart": 40, "starve": 25, "stall": 12}
SEATS = 5
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_FOR_THREADS = 0x4206, 0x4207, 17, 0x40000000


@dataclass
class Fault:
    kind: str
    who: str
    at: int
    seconds: int


@dataclass
class Second:
    decided: int = 0
    timeouts: int = 0
    refusals: int = 0
    p99: float = 0

    def is_normal(self) -> bool:
        return self.decided > 0 and self.p99 <= 150 and 1000 * self.timeouts <= self.decided and self.refusals == 0


def timetable(at: int, faults: list[str]) -> Iterator[Fault]:
    for fault in faults:
        kind, who, seconds = (fault.split(":") + ["", ""])[:3]
        if kind not in SECONDS:
            raise SystemExit(f"{fault} is no fault. The kinds are {', '.join(SECONDS)}")
        yield Fault(kind, who, at, length := int(seconds or SECONDS[kind]))
        at += length


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Node:
    def __init__(self, folder: Path, number: int, start: str) -> None:
        self.folder, self.number, self.start = folder, number, start
        self.settings = json.loads((folder / "cluster.json").read_text())["settings"]

    def leads(self, number: int) -> bool:
        member = self.settings["cluster"]["members"][number]
        tls = ssl.create_default_context(cafile=self.folder / "authority.pem") if self.settings["tls"] else None
        url = f"{'https' if tls else 'http'}://{member['host']}:{member['port']}/metrics"
        try:
            with urllib.request.urlopen(url, timeout=0.8, context=tls) as reply:
                return re.search(rb"^ringwatch_log_leader 1", reply.read(), re.MULTILINE) is not None
        except OSError:
            return False

    def is_meant(self, who: str) -> bool:
        if who == "leader":
            return self.number < SEATS and self.leads(self.number)
        if who == "follower":
            last = SEATS - 1
            return self.number in (last - 1, last) and self.number == (last - 1 if self.leads(last) else last)
        return who == str(self.number)

    def pid(self) -> int:
        return int((self.folder / f"run/node-{self.number}.pid").read_text())

    def suffer(self, fault: Fault) -> None:
        pid = self.pid()
        sleep_until(fault.at)
        match fault.kind:
            case "freeze":
                pause(pid, fault.at + 5)
            case "starve":
                for period in range(500):
                    pause(pid, fault.at + 0.03 * period + 0.02)
                    sleep_until(fault.at + 0.03 * (period + 1))
            case "stall":
                hold_writer(pid, 2)
            case "kill" | "restart":
                end(pid, signal.SIGKILL if fault.kind == "kill" else signal.SIGTERM)
                sleep_until(fault.at + (5 if fault.kind == "kill" else 0))
                subprocess.run(self.start, shell=True, check=True)


def pause(pid: int, until: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    try:
        sleep_until(until)
    finally:
        os.kill(pid, signal.SIGCONT)


def end(pid: int, how: signal.Signals) -> None:
    with open(os.pidfd_open(pid)) as process:
        os.kill(pid, how)
        select.select([process], [], [])


def hold_writer(pid: int, seconds: float) -> None:
    """Waits until it meets the thread parked, since a running one would hold up the collector and so all others."""
    libc = ctypes.CDLL(None, use_errno=True)
    task = next(task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "write\n")
    thread, is_parked = int(task.name), False
    while not is_parked:
        time.sleep(0.001)
        if libc.ptrace(PTRACE_SEIZE, thread, 0, 0) or libc.ptrace(PTRACE_INTERRUPT, thread, 0, 0):
            raise OSError(ctypes.get_errno(), "The writer cannot be held")
        _, status = os.waitpid(thread, WAIT_FOR_THREADS)
        pending_signal = 0 if status >> 16 else os.WSTOPSIG(status)
        is_parked = not pending_signal and is_in_futex(task)
        time.sleep(seconds if is_parked else 0)
        libc.ptrace(PTRACE_DETACH, thread, 0, pending_signal)


def is_in_futex(task: Path) -> bool:
    return (task / "syscall").read_text().split()[0] == {"x86_64": "202", "aarch64": "98"}[os.uname().machine]


def strike(options: argparse.Namespace) -> None:
    node = Node(options.dir, options.id, options.start)
    for fault in list(timetable(options.at, options.faults)):
        sleep_until(fault.at - 1)
        if fault.kind != "calm" and node.is_meant(fault.who):
            print(f"{fault.kind}:{fault.who} strikes node {node.number} at {fault.at}", flush=True)
            node.suffer(fault)


def table(options: argparse.Namespace) -> None:
    run: dict[int, Second] = {}
    for file in options.csv:
        for row in csv.DictReader(file.read_text().splitlines()):
            second = run.setdefault(options.bench_at + int(row["second"]) - 1, Second())
            second.decided += int(row["decided"])
            second.timeouts += int(row["timeouts"])
            second.refusals += int(row["refusals"])
            second.p99 = max(second.p99, float(row["p99_ms"]))
    print("fault, seconds, timeouts, refusals, usual p99; then each second that misses a limit, as second:p99/timeouts")
    for fault in timetable(options.at, options.faults):
        # A machine's clock may be a little ahead of the client's.
        seconds = {at: run[fault.at + at] for at in range(-1, fault.seconds - 1) if fault.at + at in run}
        if seconds:
            missed = [f"{at}:{each.p99:.0f}/{each.timeouts}" for at, each in seconds.items() if not each.is_normal()]
            print(
                f"{fault.kind + ':' + fault.who:16} {len(seconds):3}",
                f"{sum(each.timeouts for each in seconds.values()):6}",
                f"{sum(each.refusals for each in seconds.values()):6}",
                f"{statistics.median(each.p99 for each in seconds.values()):4.0f} ",
                *missed,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    striking = commands.add_parser("strike", help="bring one node the faults that are meant for it")
    striking.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    striking.add_argument("--id", type=int, required=True)
    striking.add_argument("--start", required=True, help="a shell command that starts the node, and returns")
    summing = commands.add_parser("table", help="print a line for each fault")
    summing.add_argument("--csv", type=Path, action="append", required=True, help="from bench; once for each client")
    summing.add_argument("--bench-at", type=int, required=True, help="bench's --start-at")
    for command, action in ((striking, strike), (summing, table)):
        command.add_argument("--at", type=int, required=True, help="the Unix time of the first fault")
        command.add_argument("faults", nargs="+", metavar="FAULT")
        command.set_defaults(action=action)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
