"""Judges and draws the files that bench/soak leaves in a folder. Given that folder, it does so again."""

import csv
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# These are an operator's routine, and excuse nothing.
CHORES = ["back up", "audit"]
CALM = "calm"
# The last third of the run may exceed the middle third by this much.
LEVEL = 1.15
LEVEL_LATENCY = 1.5
TIMEOUT_SHARE = 0.001
# A refused client comes back a second later, and its figures are those of the second in which it is answered.
AFTERMATH_SECONDS = 2

Rows = list[dict[str, str]]


def read(file: Path) -> Rows:
    with file.open() as lines:
        return list(csv.DictReader(lines))


def is_level(rows: Rows, column: str, allowed: float) -> bool:
    """Compares medians, which a fault does not move."""
    values, third = [float(row[column]) for row in rows], len(rows) // 3
    middle, last = statistics.median(values[third : 2 * third]), statistics.median(values[2 * third :])
    level = last <= allowed * middle
    print(f"{column:12} middle third {middle:7.1f}, last third {last:7.1f}: {'level' if level else 'RISING'}")
    return level


def is_prompt_between_faults(seconds: Rows, faults: Rows) -> bool:
    """A fault lasts until all nodes are ready again."""
    during = {
        second: fault["fault"]
        for fault in faults
        for second in range(int(fault["second"]), int(fault["over"]) + AFTERMATH_SECONDS + 1)
    }
    spells: dict[str, Rows] = defaultdict(list)
    for row in seconds:
        spells[during.get(int(row["second"]), CALM)].append(row)
    columns = ["decided", "timeouts", "refusals"]
    print(f"{'during':16}", *(f"{name:>9}" for name in ["seconds", *columns]))
    for spell, rows in sorted(spells.items()):
        print(f"{spell:16} {len(rows):9}", *(f"{total(rows, column):9}" for column in columns))
    faultless = [row for spell in [CALM, *CHORES] for row in spells[spell]]
    decided, timeouts, refusals = (total(faultless, column) for column in columns)
    print(f"Outside faults: {100 * timeouts / decided:.4f} percent timeouts, {refusals} refusals")
    return timeouts <= TIMEOUT_SHARE * decided and refusals == 0


def total(rows: Rows, column: str) -> int:
    return sum(int(row[column]) for row in rows)


def judge(out: Path) -> bool:
    samples = read(out / "samples.csv")
    seconds = [row for row in read(out / "seconds.csv") if row["warm_up"] == "false"]
    passes = [is_level(samples, column, LEVEL) for column in ("disk_mb", "edges_mb", "facts_mb", "resident_mb")]
    passes += [is_level(seconds, column, LEVEL_LATENCY) for column in ("p50_ms", "p99_ms")]
    passes.append(is_prompt_between_faults(seconds, read(out / "faults.csv")))
    result = (out / "bench.txt").read_text().splitlines()[-1]
    print(result)
    if shutil.which("gnuplot"):
        subprocess.run(["gnuplot", Path(__file__).resolve().with_name("soak.gnuplot")], cwd=out, check=True)
    return all(passes) and " wrong=0 " in result and "gave_up" not in result


if __name__ == "__main__":
    sys.exit(0 if judge(Path(sys.argv[1])) else 1)
