"""Plays random stories of casework on real nodes, and judges them by the manual. See promises/README.md."""

import argparse
import asyncio
import itertools
import re
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from machines import Machines
from wire import Wire

from .author import Author
from .client import Client
from .failures import failures_of, load
from .faults import DEADLINE_SECONDS, Faults
from .news import News
from .plans import TICKS, Plan, plan
from .rounds import Round
from .shrinking import Play, shrink, tell_again
from .telling import Script, Telling

# What earlier rounds leave waiting slows the later ones, so a long run starts new clusters.
ROUNDS_ON_A_CLUSTER = 30
MOST_SHRUNK_AT_ONCE = 8
# The stories of known issues. Each must fail, and no other story fails a run in just that way.
OPEN_BUGS = [load(file) for file in sorted((Path(__file__).parent / "open").glob("*.json"))]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promises/run model", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="that of the first round; the others count on from it (default: 1)")
    add("--rounds", type=int, default=3, help="each has rules of its own (default: 3)")
    add("minutes", type=float, nargs="?", help="play rounds for this long instead")
    add("--stories", type=int, default=60, help="told side by side in each round (default: 60)")
    add("--faults", action="store_true", help="kill and pause nodes meanwhile")
    add("--shrink", type=re.compile, default="", metavar="REGEX", help="shorten only the failures that have a match")
    add("--tell", type=Path, nargs="+", default=[], metavar="FILE", help="only tell these failed stories again")
    add("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "ringwatch")
    return parser.parse_args()


class Run:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self._folder = options, folder
        self.failures: Counter[str] = Counter()
        self.stories = 0
        self.answers: Counter[int] = Counter()
        self._end = time.monotonic() + 60 * options.minutes if options.minutes else None
        self._tags = itertools.count()

    def batches(self) -> Iterator[list[int]]:
        """The seeds for each cluster."""
        first = self.options.seed
        if self.options.tell:
            yield []
            return
        seeds = iter(itertools.count(first) if self._end else range(first, first + self.options.rounds))
        while not self._is_over() and (batch := list(itertools.islice(seeds, ROUNDS_ON_A_CLUSTER))):
            yield batch

    def _is_over(self) -> bool:
        return self._end is not None and time.monotonic() > self._end

    async def play(self, machines: Machines, seeds: Iterable[int]) -> None:
        wire, faults, news = Wire(machines.target, lambda _: None), Faults(machines), News()

        async def tell(plan: Plan, scripts: list[Script], ticks: int) -> list[Telling]:
            round = Round(Client(wire, str(next(self._tags))), faults, news, plan, scripts)
            await round.play(ticks)
            return round.tellings

        for bug in [] if self.options.tell else OPEN_BUGS:
            if await tell_again([bug], tell) == [None]:
                self.failures[f"an open bug no longer shows, so remove it and its known issue: {bug.kind}"] += 1
        striking = asyncio.create_task(faults.strike(self.options.seed)) if self.options.faults else None
        for saved in map(load, self.options.tell):
            (again,) = await tell_again([saved], tell)
            if again and self.options.shrink.search(again.kind):
                (again,) = await shrink([again], tell)
            self.failures.update([saved.kind] if again else [])
            print(again or f"ok, no longer: {saved.kind}")
        for seed in itertools.takewhile(lambda _: not self._is_over(), seeds):
            await self._play_round(plan(seed), tell)
        if striking and not striking.cancel():
            striking.result()
        wire.close()

    async def _play_round(self, plan: Plan, tell: Play) -> None:
        began = time.monotonic()
        tellings = await tell(plan, [_authored(f"{plan.seed}/{n}") for n in range(self.options.stories)], TICKS)
        failed = sum(bool(telling.failures) for telling in tellings)
        print(f"seed {plan.seed}: {failed} of {len(tellings)} stories failed, in {time.monotonic() - began:.0f} s")
        self.stories += len(tellings)
        self.answers.update(answer.status for telling in tellings for answer in telling.answers if answer.status)
        new = []
        for failure in sorted((f for t in tellings for f in failures_of(plan, t)), key=lambda f: f.length):
            if any(failure.kind == bug.kind for bug in OPEN_BUGS):
                continue
            if failure.kind not in self.failures:
                failure.save(self._folder)
                new.append(failure)
            self.failures[failure.kind] += 1
        if chosen := [failure for failure in new if self.options.shrink.search(failure.kind)][:MOST_SHRUNK_AT_ONCE]:
            for failure in await shrink(chosen, tell):
                print(f"{failure}\n  Again: promises/run model --tell {failure.save(self._folder)}")


def _authored(seed: str) -> Script:
    return lambda story: Author(seed, story).steps()


def main() -> int:
    options, root = parse(), Path(tempfile.mkdtemp(prefix="ringwatch-model-"))
    run = Run(options, root)
    print(f"Failed stories and node logs are in {root}")
    for number, seeds in enumerate(run.batches()):
        folder = root / f"cluster-{number}"
        folder.mkdir()
        machines = Machines(run.options.launcher, folder, 5, [f"--deadline=PT{DEADLINE_SECONDS}S"], gentle=True)
        try:
            machines.start(*machines.nodes)
            machines.wait_until_ready()
            asyncio.run(run.play(machines, seeds))
        finally:
            machines.close()
        if machines.exits:
            run.failures["a node ends by itself"] += len(machines.exits)
        for node in machines.nodes:
            shutil.rmtree(machines.data(node))
    for kind, count in sorted(run.failures.items()):
        print(f"{count:5} x {kind}")
    for bug in [] if options.tell else OPEN_BUGS:
        print(f"Expected to fail: {bug.kind}")
    print(f"{run.stories} stories, whose steps got {dict(sorted(run.answers.items()))}")
    print(f"{int(not run.failures)} passed, {len(run.failures)} failed")
    if not run.failures:
        shutil.rmtree(root)
    return int(bool(run.failures))


if __name__ == "__main__":
    sys.exit(main())
