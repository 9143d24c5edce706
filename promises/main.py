"""Checks Ringwatch's promises from outside, under faults. See docs/promise-check.md."""

import argparse
import asyncio
import gc
import random
import re
import shutil
import sys
import tempfile
from pathlib import Path

import crush
import recorder
import scenarios
from machines import CORES, Machines
from suite import Load, Report, Suite

PLANS: dict[str, list[tuple[int, list[str], list[scenarios.Scenario]]]] = {
    "short": [(5, [], scenarios.SHORT)],
    "rebuild": [(7, ["--rebuild-after=PT20S"], scenarios.REBUILD)],
}
PLANS["long"] = [(5, [], scenarios.LONG), *PLANS["rebuild"]]
STRICT_CORES = 8
RATE, CALM_RATE = 15, 25


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promises/run", description=__doc__)
    add = parser.add_argument
    add("command", nargs="?", default="short", choices=[*PLANS, "record", "flood", "stall", "check"])
    add("--timed", action="store_true", help="fail on the promises about time too; for dedicated machines")
    add("--seed", type=int, default=1, help="picks the stories and the victims (default: 1)")
    add("--rate", type=float, help=f"stories a second, of about 7 transfers each (default: {RATE})")
    add("--only", type=re.compile, default="", metavar="REGEX", help="play only the faults whose name has a match")
    add("--launcher", type=Path, default=Path(__file__).resolve().parent.parent / "ringwatch")
    add("--record", type=Path, metavar="FOLDER", help="where the record is kept; a new folder, except for check")
    add("--dir", type=Path, help="record, flood, stall: the folder of a running cluster")
    add("--seconds", type=float, default=60, help="record, flood, stall: for how long (default: 60)")
    add("--no-beat", action="store_true", help="record: send only the stories, whose lulls then count as pauses")
    add("--prefix", default=f"R{random.getrandbits(32):X}", type=str.upper, help="record, flood: starts every id")
    options = parser.parse_args()
    if options.command in ("record", "flood", "stall") and not options.dir:
        parser.error(f"{options.command} needs --dir")
    if options.command in ("record", "flood", "check") and not options.record:
        parser.error(f"{options.command} needs --record")
    return options


def run_plans(options: argparse.Namespace, report: Report) -> None:
    root = (options.record or Path(tempfile.mkdtemp(prefix="ringwatch-promises-"))).resolve()
    print(f"Records and node logs are in {root}", flush=True)
    gentle = CORES < STRICT_CORES and not options.timed
    rate = options.rate or (CORES if gentle else RATE)
    load = Load(options.seed, rate, rate if gentle else max(rate, CALM_RATE), gentle, options.timed)
    if gentle:
        print(f"With under {STRICT_CORES} cores the load is lighter, and faults are held until decisions flow")
    for count, settings, plan in PLANS[options.command]:
        if chosen := [scenario for scenario in plan if options.only.search(scenario.name)]:
            folder = root / f"{count}-nodes"
            folder.mkdir(parents=True)
            machines = Machines(options.launcher, folder, count, settings, gentle)
            Suite(machines, folder, report, load).run(chosen, then_forget=plan is scenarios.REBUILD)
    if not report.failed and not options.record:
        shutil.rmtree(root)


def main() -> int:
    options = parse()
    # A full collection over a long record would pause the clients, and be counted as the cluster's latency.
    gc.set_threshold(700, 10, 10**6)
    report = Report(options.timed)
    match options.command:
        case "record":
            load = options.seed, options.rate or RATE, options.seconds, not options.no_beat
            asyncio.run(recorder.record(options.dir, options.record, options.prefix, *load))
        case "flood":
            crush.flood(options.dir, options.record, options.prefix, options.seconds)
        case "stall":
            asyncio.run(crush.stall(options.dir, options.seconds))
        case command:
            if command == "check":
                report.check(options.record)
            else:
                run_plans(options, report)
            print(f"{report.passed} passed, {report.failed} failed")
            return 1 if report.failed or not report.passed else 0
    return 0


if __name__ == "__main__":
    sys.exit(main())
