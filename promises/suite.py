"""Puts the parts together on one machine: starts a cluster, records while faults come and go, and checks."""

import random
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import broker
import casework
import doctor
import kafka
import memory
import record
import safety
import scenarios
import service
import timing
from history import History
from machines import Machines, Stuck
from scenarios import MAIN, Scenario, Scene

EXAMPLES_SHOWN = 8
SERVICE_SECONDS = 60
CALM_SECONDS, WIDE_CALM_SECONDS = 6, 40
WARMING_SECONDS, JUDGED_SECONDS = 15, 30
OF_TIME = timing.CHECKS + service.CHECKS
OF_EXTRAS: dict[record.Extra, Sequence[safety.Check]] = {
    "wide": casework.CHECKS,
    "kafka": kafka.CHECKS,
    "memory": memory.CHECKS,
}


class Load(NamedTuple):
    """Rates are stories a second. A gentle run, for a small machine, holds each fault until decisions flow."""

    seed: int
    rate: float
    calm_rate: float
    gentle: bool
    timed: bool
    extras: Sequence[record.Extra] = ()


class Ending(NamedTuple):
    """A promise whose check leaves the cluster unfit for the record's, and so comes after the last reads."""

    title: str
    # It is called before the faults, and what it finds broken is read after them.
    check: Callable[[Machines], Iterator[str]]


class Report:
    def __init__(self, timed: bool) -> None:
        self.passed = self.failed = 0
        self._timed = timed

    def add(self, name: str, broken: list[str], binding: bool = True) -> None:
        print(f"{('FAIL' if binding else 'slow') if broken else 'ok':4}  {name}", flush=True)
        for example in broken[:EXAMPLES_SHOWN]:
            print(f"        {example}")
        if len(broken) > EXAMPLES_SHOWN:
            print(f"        and {len(broken) - EXAMPLES_SHOWN} more")
        if binding:
            self.failed += bool(broken)
            self.passed += not broken

    def check(self, folder: Path) -> None:
        history = History(record.load(folder))
        print("", *timing.figures(history), "", sep="\n")
        for check in _safety(history) + OF_TIME:
            self.add(_title(check), list(check(history)), binding=self._timed or check not in OF_TIME)

    def doctor(self, folder: Path) -> None:
        history = History(record.load(folder))
        checks = _safety(history) + OF_TIME
        self.add(
            "every promise holds without faults", [found for check in _safety(history) for found in check(history)]
        )
        missed = [f"no lie can be told: {lack}" for lack in doctor.lacks(history)]
        missed = missed or [_title(check) for check in checks if not doctor.is_caught(check, history)]
        self.add(f"each of the {len(checks)} checks fails on a doctored record", missed)


def _safety(history: History) -> list[safety.Check]:
    return safety.CHECKS + [check for extra in history.record.extras for check in OF_EXTRAS.get(extra, [])]


def _title(check: Callable[..., object]) -> str:
    return check.__name__.replace("_", " ")


class Suite:
    """One cluster and one record for all faults, which shows if a later fault loses what was saved earlier."""

    def __init__(self, machines: Machines, folder: Path, report: Report, load: Load) -> None:
        self._machines, self._folder, self._report, self._load = machines, folder, report, load
        self._rng = random.Random(load.seed)
        self._excused: set[int] = set()

    def run(self, plan: list[Scenario], ending: Ending | None) -> None:
        machines, calm, faulty = self._machines, self._folder / "calm", self._folder / "faults"
        extras = self._load.extras
        if "memory" in extras:
            memory.limit(machines)
        machines.start(*machines.nodes)
        machines.wait_until_ready()
        if "kafka" in extras:
            broker.start(machines, "CF")
        if "upgrade" not in extras:
            self._record_calm(calm)
            self._report.doctor(calm)
        scenarios.back_up(machines)
        machines.wait_until_ready()
        findings = ending.check(machines) if ending else iter(())
        faulty.mkdir()
        with self._record(faulty, "F", self._load.rate, 7200, beats=self._load.timed) as recorder:
            try:
                machines.wait("the clients to start", 300, (faulty / "started").exists)
                time.sleep(2)
                fit = all(self._play(scenario, faulty) for scenario in plan)
                time.sleep(3)
            finally:
                recorder.terminate()
            machines.wait("the last reads", 600, lambda: recorder.poll() is not None)
        if fit and ending:
            self._end(ending.title, findings)
        machines.close()
        self._report.check(faulty)

    def judge_time(self) -> None:
        """Once the nodes are warm and the clients are connected, nothing excuses a late answer."""
        machines, folder = self._machines, self._folder / "calm"
        machines.keep_in_memory([node for node in machines.nodes if node not in machines.fillable])
        machines.start(*machines.nodes)
        machines.wait_until_ready()
        begun = time.monotonic()
        with self._record(folder, "C", self._load.rate, WARMING_SECONDS + JUDGED_SECONDS, beats=True):
            machines.wait("the clients to start", 300, (folder / "started").exists)
            warm = time.monotonic() + WARMING_SECONDS
            record.add_fault(folder, record.Fault("warming up", "outage", [], begun, begun, warm, warm, []))
        machines.close()
        decided = sum(attempt.call.began > warm for attempt in History(record.load(folder)).decided)
        enough = decided >= self._load.rate * JUDGED_SECONDS
        self._report.add("the load was decided", [] if enough else [f"only {decided} transfers were"])
        self._report.check(folder)

    def _record_calm(self, folder: Path) -> None:
        """The doctor needs decisions that were in time, and a small machine makes none in its first seconds."""
        seconds = WIDE_CALM_SECONDS if "wide" in self._load.extras else CALM_SECONDS
        if not self._load.gentle:
            self._record(folder, "C", self._load.calm_rate, seconds, beats=True).wait()
            return
        with self._record(folder, "C", self._load.calm_rate, 7200, beats=False) as recorder:
            # If they never come, the doctor says so.
            with suppress(Stuck):
                self._machines.wait("the clients to start", 300, (folder / "started").exists)
                self._machines.let_pass(seconds / 2)
                self._await_service([])
            self._machines.let_pass(seconds / 2)
            recorder.terminate()

    def _record(self, folder: Path, prefix: str, rate: float, seconds: int, beats: bool) -> subprocess.Popen[bytes]:
        places = [f"--dir={self._machines.cluster}", f"--record={folder}", f"--prefix={prefix}"]
        load = [f"--seed={self._load.seed}", f"--rate={rate}", f"--seconds={seconds}"]
        load += [f"--extra={extra}" for extra in self._load.extras]
        return subprocess.Popen([*MAIN, "record", *places, *load, *([] if beats else ["--no-beat"])])

    def _end(self, title: str, findings: Iterator[str]) -> None:
        broken: list[str] = []
        try:
            broken.extend(findings)
        except Stuck as stuck:
            broken.append(str(stuck))
        self._report.add(title, broken)

    def _play(self, scenario: Scenario, folder: Path) -> bool:
        """Returns whether the cluster is fit for the next one."""
        machines, victims = self._machines, []
        try:
            victims = scenarios.pick(machines, scenario.victims, self._rng)
            steps = scenario.fault(Scene(machines, folder, "F", victims))
            begun = time.monotonic()
            next(steps)
            applied = time.monotonic()
            end = applied + scenario.seconds
            machines.wait("the fault's end", scenario.seconds + 5, lambda: time.monotonic() > end)
            try:
                if self._load.gentle and scenario.kind in record.OWES_SERVICE:
                    self._await_service(victims)
            finally:
                lifted = time.monotonic()
                next(steps, None)
            machines.wait_until_ready()
            self._await_service([])
        except Stuck as stuck:
            problems = {node: machines.ask(node, "/v1/status").get("problem") for node in machines.nodes}
            self._report.add(f"recovers: {scenario.name} {victims}", [f"{stuck}; the nodes say {problems}"])
            return False
        others = [node for node in machines.nodes if node not in victims]
        stalled = {"nobody": [], "victims": victims, "others": others}[scenario.stalls]
        times = begun, applied, lifted, time.monotonic()
        record.add_fault(folder, record.Fault(scenario.name, scenario.kind, victims, *times, stalled))
        time.sleep(scenario.rest_seconds)
        if scenario.may_exit:
            self._excused.update(victims)
        excused = machines.fillable if scenario.may_exit and not victims else self._excused
        exits = [f"node {node} ended with status {status}" for node, status in machines.exits if node not in excused]
        machines.exits.clear()
        self._report.add(f"recovers: {scenario.name} {victims}", exits)
        return True

    def _await_service(self, victims: list[int]) -> None:
        witness = next(node for node in self._machines.nodes if node not in victims)
        in_time = 0

        def flowing() -> bool:
            nonlocal in_time
            name = f"PROBE{time.time_ns()}"
            probe = {"id": name, "payer": f"{name}A", "payee": f"{name}B", "amount": 1}
            in_time += self._machines.ask(witness, "/v1/transfers", probe).get("decision") == "approve"
            return in_time >= 5

        self._machines.wait("decisions that do not time out", SERVICE_SECONDS, flowing)
