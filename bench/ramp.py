"""For bench/ramp. Runs the command that follows the cluster's folder, and ends it soon after the fall."""

import csv
import re
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

LINE = re.compile(r" s +([\d,]+) decided +([\d,]+) in time .* p99 +([\d.]+) ms")
SECONDS_AFTER = 7


@dataclass
class Second:
    at: float
    decided: int
    in_time: int
    p99: float
    ran: Counter[str]
    waited: Counter[str]


def threads_of(pids: dict[int, str]) -> tuple[Counter[str], Counter[str]]:
    """The nanoseconds that threads have run and have waited for a core, by their names or their process's."""
    ran: Counter[str] = Counter()
    waited: Counter[str] = Counter()
    for pid, process in pids.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                name = process or re.sub(r"[-#\d]+$| Compiler.*|\.x.*", "", (task / "comm").read_text().strip())
                times = (task / "schedstat").read_text().split()
            except OSError:
                continue
            ran[name] += int(times[0])
            waited[name] += int(times[1])
    return ran, waited


def watch(folder: Path, command: list[str]) -> tuple[list[Second], int]:
    """All seconds, and the place of the first of three bad ones in a row."""
    pids = {int(file.read_text()): "" for file in folder.glob("run/node-*.pid")}
    seconds: list[Second] = []
    fall = 0
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
        for found in filter(None, map(LINE.search, load.stdout or [])):
            decided, in_time, p99 = (float(each.replace(",", "")) for each in found.groups())
            seconds.append(
                Second(time.time(), int(decided), int(in_time), p99, *threads_of(pids | {load.pid: "client"}))
            )
            if not fall and len(seconds) > 10 and all(each.in_time < 0.95 * each.decided for each in seconds[-3:]):
                fall = len(seconds) - 3
            if fall and len(seconds) > fall + SECONDS_AFTER:
                load.kill()
                break
    return seconds, fall or len(seconds) - 3


def print_threads(first: Second, last: Second) -> None:
    nanos = 1e9 * (last.at - first.at)
    ran, waited = last.ran - first.ran, last.waited - first.waited
    shares = (f"{name} {each / nanos:.1f}+{waited[name] / nanos:.1f}" for name, each in ran.most_common(8))
    print(f"cores+waiting {ran.total() / nanos:.1f}+{waited.total() / nanos:.1f}:", ", ".join(shares))


def print_records(folder: Path, fall_at: float) -> None:
    """Each half second of the three before, with the worst node's figures."""
    lines = [
        (datetime.fromisoformat(line["time"]).timestamp() - fall_at, file, line)
        for file in folder.glob("data/*/bursts.csv")
        for line in csv.DictReader(file.read_text().splitlines())
    ]
    columns = ["transfers", "timeouts", "collecting_ms", "compiling_ms", "steal_ms", "disk_wait_ms"]
    print("from_s", *columns)
    for half in range(-6, 0):
        some = [(file, line) for at, file, line in lines if half <= 2 * at < half + 1]
        sums = ([sum(int(line[name]) for of, line in some if of == file) for file, _ in some] for name in columns)
        print(half / 2, *(max(each, default=0) for each in sums))
    held = Counter(
        re.sub(r"^(\D+?)-?\d* \d+ ([^<]*<)?([^<]*).*", r"\1:\3", each)
        for at, _, line in lines
        if -3 <= at < -0.5
        for each in filter(None, line["held_up"].split("; "))
    )
    print("held up:", *(f"{where}={times}" for where, times in held.most_common(6)))


def main() -> None:
    folder = Path(sys.argv[1])
    seconds, fall = watch(folder, sys.argv[2:])
    print("in_time/p99:", *(f"{each.in_time}/{each.p99:.0f}" for each in seconds[fall - 5 : fall + SECONDS_AFTER]))
    print_threads(seconds[fall - 6], seconds[fall - 1])
    print_records(folder, seconds[fall].at)
    print(f"knee={max(sum(each.in_time for each in seconds[i : i + 5]) for i in range(len(seconds))) // 5}")


if __name__ == "__main__":
    main()
