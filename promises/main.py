"""Checks Ringwatch's promises from outside, under faults. See README.md beside this file."""

import argparse
import asyncio
import gc
import random
import re
import shutil
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, get_args

import archive
import broker
import burdens
import crush
import memory
import parts
import recorder
import retention
import scenarios
import timetable
import upgrade
import upkeep
from machines import CORES, Machines
from record import Extra
from suite import Ending, Load, Report, Suite


class Plan(NamedTuple):
    nodes: int
    faults: list[scenarios.Scenario]
    settings: Sequence[str] = ()
    sites: int = 0
    ending: Ending | None = None
    extras: Sequence[Extra] = ()


FORGETTING = Ending("a retention forgets in time and on every node", retention.forgets_in_time_and_on_every_node)
LOSING_ALL = Ending("an archive brings back all but the last 5 s", archive.keep)
PLANS = {
    "short": [Plan(5, scenarios.SHORT)],
    "rebuild": [Plan(7, scenarios.REBUILD, ["--rebuild-after=PT20S"], ending=FORGETTING)],
    "sites": [Plan(6, scenarios.SITES, sites=3, ending=LOSING_ALL)],
    "upkeep": [Plan(5, parts.PLAN)],
    "five": [Plan(5, scenarios.FIVE + broker.FAULTS, extras=["wide", "kafka"])],
    "nine": [Plan(9, scenarios.NINE + broker.FAULTS[:1], sites=3, extras=["wide", "kafka"])],
    "memory": [Plan(5, memory.FAULTS, extras=["wide", "memory"])],
    "upgrade": [Plan(5, upgrade.FAULTS, extras=["wide", "upgrade"])],
}
PLANS["long"] = [Plan(5, scenarios.LONG), *PLANS["rebuild"], *PLANS["sites"]]
NEEDS = dict.fromkeys(["record", "flood", "hubs", "hard"], "dir record") | {
    "stall": "dir",
    "conduct": "dir record at conductor",
    "strike": "dir id conductor start",
    "note": "dir record mark",
    "check": "record",
}
STRICT_CORES = 8
SITES_ROUND_TRIP_MS = 7
RATE, CALM_RATE = 15, 25


def _address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promises/run", description=__doc__)
    add = parser.add_argument
    add("command", nargs="?", default="short", choices=["calm", *PLANS, *NEEDS])
    add("--timed", action="store_true", help="fail on the promises about time too; for dedicated machines")
    add("--seed", type=int, default=1, help="picks the stories and the victims (default: 1)")
    add("--rate", type=float, help=f"stories a second, of about 7 transfers each (default: {RATE})")
    add("--only", type=re.compile, default="", metavar="REGEX", help="play only the faults whose name has a match")
    add("--launcher", type=Path, default=Path(__file__).resolve().parent.parent / "ringwatch")
    add("--record", type=Path, metavar="FOLDER", help="where the record is kept; a new folder, except for check")
    add("--dir", type=Path, help="the folder of a running cluster")
    add("--seconds", type=float, default=60, help="for how long clients run (default: 60)")
    add("--no-beat", action="store_true", help="record: send only the stories, whose lulls then count as pauses")
    add("--extra", action="append", default=[], choices=get_args(Extra), help="record: `wide` adds casework and rules")
    add("--gentle", action="store_true", help=f"as with under {STRICT_CORES} cores; for cores that are shared")
    add("--prefix", default=f"R{random.getrandbits(32):X}", type=str.upper, help="starts every id")
    add("--banks", type=int, default=0, help="flood: how many banks share it (default: the stories' token sends it)")
    add("--size", choices=burdens.GROUPS, default="small", help="hubs, hard: which import to use (default: small)")
    add("--way-back", action="store_true", help="hard: first pay once in the other direction")
    add("--at", type=float, metavar="UNIX_TIME", help="conduct: when the timetable begins")
    add("--conductor", type=_address, metavar="HOST:PORT", help="conduct: where to listen; strike: where to report")
    add("--id", type=int, help="strike: the node on this machine")
    add("--start", metavar="COMMAND", help="strike: a shell command that starts that node")
    add("--mark", nargs="+", metavar="WORD", help="note: `begun NAME KIND [NODE ...]`, `applied` or `lifted`")
    add("--stalled", action="store_true", help="note, with `begun`: its nodes run on, but can get nothing saved")
    options = parser.parse_args()
    options.timed |= options.command == "calm"
    for name in NEEDS.get(options.command, "").split():
        if getattr(options, name) is None:
            parser.error(f"{options.command} needs --{name}")
    return options


def run_plans(options: argparse.Namespace, report: Report) -> None:
    root = (options.record or Path(tempfile.mkdtemp(prefix="ringwatch-promises-"))).resolve()
    print(f"Records and node logs are in {root}", flush=True)
    gentle = (options.gentle or CORES < STRICT_CORES) and not options.timed
    rate = options.rate or (CORES if gentle else RATE)
    load = Load(options.seed, rate, rate if gentle else max(rate, CALM_RATE), gentle, options.timed)
    if gentle:
        print("With few or shared cores the load is lighter, and faults are held until decisions flow")
    if options.command == "calm":
        root.mkdir(parents=True, exist_ok=True)
        Suite(Machines(options.launcher, root, 5, [], gentle), root, report, load).judge_time()
    for plan in PLANS.get(options.command, []):
        if chosen := [scenario for scenario in plan.faults if options.only.search(scenario.name)]:
            folder = root / f"{plan.nodes}-nodes"
            folder.mkdir(parents=True)
            founder = upgrade.EARLIER if "upgrade" in plan.extras else None
            machines = Machines(options.launcher, folder, plan.nodes, list(plan.settings), gentle, plan.sites, founder)
            if machines.sites:
                machines.move_sites_apart(SITES_ROUND_TRIP_MS)
            Suite(machines, folder, report, load._replace(extras=plan.extras)).run(chosen, plan.ending)
    for story in upkeep.STORIES if options.command == "upkeep" else []:
        if options.only.search(story.name):
            report.add(story.name, upkeep.play(story, options.launcher, root, gentle))
    if not report.failed and not options.record:
        shutil.rmtree(root)


def main() -> int:
    options = parse()
    # A full collection over a long record would pause the clients, and be counted as the cluster's latency.
    gc.set_threshold(700, 10, 10**6)
    report = Report(options.timed)
    match options.command:
        case "record":
            load = options.seed, options.rate or RATE, options.seconds, not options.no_beat, options.extra
            asyncio.run(recorder.record(options.dir, options.record, options.prefix, *load))
        case "flood":
            crush.flood(options.dir, options.record, options.prefix, options.seconds, options.banks)
        case "hubs":
            asyncio.run(burdens.use_hubs(options.dir, options.record, options.prefix, options.size, options.seconds))
        case "hard":
            how = options.size, options.seconds, options.way_back
            asyncio.run(burdens.search_hard(options.dir, options.record, options.prefix, *how))
        case "conduct":
            timetable.conduct(
                options.launcher, options.dir, options.record, options.prefix, options.at, options.conductor
            )
        case "strike":
            timetable.strike(options.dir, options.id, options.conductor, options.start)
        case "note":
            timetable.note(options.dir, options.record, options.mark, options.stalled)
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
