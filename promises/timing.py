"""The promises about time. They are always measured, and binding only on machines that do nothing else."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise

import beat
from bank import SETTLED, answers
from history import Attempt, History
from record import BULK, CALM, HARD, NOT_SENT, Call, Fault
from safety import Check

P99_SECONDS = 0.150
TIMEOUT_SHARE = 0.001
ALERT_SECONDS = 5.0
# "Tens of milliseconds" at its most generous, and for a leader the half second of a second election on top.
LEADER_GAP_SECONDS = 0.6
FOLLOWER_GAP_SECONDS = 0.1
JUST_READY_SECONDS = 15.0
FLOOD_TIMES = 10


def decisions_take_150_ms_at_p99(history: History) -> Iterator[str]:
    for name, attempts in _owed_speed(history).items():
        if name != "long requests" and _p99(attempts) > P99_SECONDS:
            yield f"{name}: p99 is {_p99(attempts) * 1000:.0f} ms"


def timeouts_are_one_in_a_thousand(history: History) -> Iterator[str]:
    for name, attempts in _owed_speed(history).items():
        if _timeouts(attempts) > TIMEOUT_SHARE * len(attempts):
            yield f"{name}: {_timeouts(attempts)} of {len(attempts)} timed out"


def alerts_take_five_seconds(history: History) -> Iterator[str]:
    for id, (_, delay) in _alert_delays(history).items():
        if delay > ALERT_SECONDS:
            yield f"{id} was still missing after {delay:.1f} s"


def failover_is_quick(history: History) -> Iterator[str]:
    for fault in history.record.faults:
        limit = LEADER_GAP_SECONDS if _hits_leader(history, fault) else FOLLOWER_GAP_SECONDS
        if fault.kind in ("restart", "tolerated") and (gap := _gap(history, fault)) > limit:
            yield f"'{fault.name}' stopped decisions for {gap:.2f} s, over {limit} s"


def a_rolling_restart_times_out_nothing(history: History) -> Iterator[str]:
    for fault in history.record.faults:
        if fault.kind == "restart":
            during = [attempt for attempt in history.decided if fault.overlaps(attempt.call)]
            if _timeouts(during):
                yield f"{_timeouts(during)} of {len(during)} timed out in '{fault.name}'"


def a_node_just_ready_times_out_nothing(history: History) -> Iterator[str]:
    """Counts what was first sent once a started node is ready and at most two are not, until the next fault."""
    faults = history.record.faults
    for fault, next_fault in zip(faults, [*(f.begun for f in faults[1:]), history.record.swept_from], strict=False):
        if ready := _ready_after_a_start(history, fault):
            start = min(sorted(ready)[-3:])
            end = min(max(ready) + JUST_READY_SECONDS, next_fault)
            fresh = [a for a in history.decided_between(start, end) if start < _first_sent(history, a)]
            if _timeouts(fresh):
                yield f"{_timeouts(fresh)} of {len(fresh)} timed out in the {end - start:.1f} s after '{fault.name}'"


def a_flood_is_ten_times_too_much(history: History) -> Iterator[str]:
    """Guards the checks of overload. It is the clients that fail this one."""
    for fault, _, times in _floods(history):
        if times < FLOOD_TIMES:
            yield f"'{fault.name}' offered only {times:.1f} times what was decided"


CHECKS: list[Check] = [
    decisions_take_150_ms_at_p99,
    timeouts_are_one_in_a_thousand,
    alerts_take_five_seconds,
    failover_is_quick,
    a_rolling_restart_times_out_nothing,
    a_node_just_ready_times_out_nothing,
    a_flood_is_ten_times_too_much,
]


def figures(history: History) -> Iterator[str]:
    """A fault's line covers all of it, from its first moment until every node is ready, on the nodes it spared.

    The beat shows only in the gaps and in its own line.
    """
    delays, decided = _alert_delays(history).values(), [a for a in history.decided if history.is_story(a)]
    yield f"{'':58} {'decided':>8} {'p99 ms':>7} {'timeouts':>8} {'gap s':>6} {'alert s':>7} {'ready s':>7}"
    for fault in history.record.faults:
        during = [a for a in decided if fault.overlaps(a.call) and a.call.node not in fault.nodes]
        slowest = max([0, *(delay for saved, delay in delays if fault.begun - 1 <= saved <= fault.recovered)])
        recovery = fault.recovered - fault.lifted
        yield f"{_line(fault.name, during)} {_gap(history, fault):6.2f} {slowest:7.1f} {recovery:7.1f}"
    yield _line("between faults", [a for a in decided if not any(f.overlaps(a.call) for f in history.record.faults)])
    yield from (_line(f"judged: {name}", attempts) for name, attempts in _owed_speed(history).items())
    yield _line("all", decided)
    for fault, offered, times in _floods(history):
        yield f"{fault.name}: {offered} offered, {times:.1f} times what was decided"
    yield f"{len(history.rows)} transfers, {len(history.alerts)} alerts, {len(history.record.calls)} calls"


def _line(name: str, attempts: list[Attempt]) -> str:
    return f"{name:58} {len(attempts):8} {_p99(attempts) * 1000:7.0f} {_timeouts(attempts):8}"


def _floods(history: History) -> Iterator[tuple[Fault, int, float]]:
    """How many transfers were offered in each, and how many times that is of those decided."""
    for fault in history.record.faults:
        if fault.kind == "overload":
            calls = [call for call in history.record.calls if call.sent and fault.overlaps(call)]
            offered = sum(call.sent.count("\n") or 1 for call in calls if call.status != NOT_SENT)
            yield fault, offered, offered / max(sum(fault.overlaps(a.call) for a in history.decided), 1)


def _owed_speed(history: History) -> dict[str, list[Attempt]]:
    """Leaves out outages, calls to a stricken node, hard searches, and a fault's first second or ten.

    The beat and the calm banks are judged apart, since their easy transfers would dilute the others. So are long
    requests, whose lines may wait but not time out.
    """
    groups: dict[str, list[Attempt]] = {"ordinary load": [], "overload": [], "the beat": []}
    groups |= {"calm banks": [], "calm banks in a flood": [], "long requests": []}
    for attempt in (attempt for attempt in history.decided if not attempt.is_hard):
        call = attempt.call
        faults = [fault for fault in history.record.faults if fault.overlaps(call)]
        if any(fault.kind == "overload" for fault in faults):
            if not (history.is_beat(attempt) or attempt.is_paced):
                groups["calm banks in a flood" if attempt.is_calm else "overload"].append(attempt)
        elif not any(f.kind == "outage" or call.node in f.nodes for f in faults):
            if all(call.began >= fault.applied + fault.settling_seconds for fault in faults):
                easy = "calm banks" if attempt.is_calm else "long requests" if attempt.is_paced else "the beat"
                groups["ordinary load" if history.is_story(attempt) else easy].append(attempt)
    return groups


def _p99(attempts: list[Attempt]) -> float:
    seconds = sorted(attempt.call.ended - attempt.call.began for attempt in attempts)
    return seconds[len(seconds) * 99 // 100] if seconds else 0


def _timeouts(attempts: list[Attempt]) -> int:
    return sum("timeout" in attempt.answer["reasons"] for attempt in attempts)


def _gap(history: History, fault: Fault) -> float:
    """The longest time in which no client was given a new decision, or a story waited and only the beat was."""
    decided = history.decided_between(fault.begun, fault.recovered)
    stories = [attempt for attempt in decided if history.is_story(attempt)]
    gap = max(end - start for start, end in _silences(decided, fault))
    beats = beat.id_start(history.record.prefix)
    calls = [call for call in history.record.calls if call.path == "/v1/transfers" and fault.overlaps(call)]
    owed = [call for call in calls if call.node not in fault.nodes and beats not in call.sent]
    owed = [call for call in owed if not call.sender.endswith((CALM, HARD, BULK))]
    for start, end in _silences(stories, fault):
        if end - start > gap:
            gap = max([gap, *(_wait(call, start, end) for call in owed if start < call.ended and call.began < end)])
    return gap


def _wait(call: Call, start: float, end: float) -> float:
    """How much of a silence a call's sender waited. One who is refused or put off waits until its end."""
    hung_up = call.reply == repr(TimeoutError())
    if hung_up or all(answer["status"] in SETTLED for answer in answers(call)):
        end = min(end, call.ended)
    return end - max(start, call.began)


def _silences(decided: list[Attempt], fault: Fault) -> Iterator[tuple[float, float]]:
    return pairwise([fault.begun, *(attempt.call.ended for attempt in decided), fault.recovered])


def _first_sent(history: History, attempt: Attempt) -> float:
    return min(earlier.call.began for earlier in history.attempts[attempt.sent["id"]])


def _ready_after_a_start(history: History, fault: Fault) -> list[float]:
    """When each node that the fault had left without a port first said that it was ready."""
    asked = [call for call in history.record.calls if call.path == "/readyz" and call.ended > fault.begun]
    closed = {c.node: c.ended for c in asked if "ConnectionRefused" in c.reply and c.ended < fault.recovered}
    ready: dict[int, float] = {}
    for call in asked:
        if call.status == 200 and call.node in closed and call.began > closed[call.node]:
            ready.setdefault(call.node, call.ended)
    return list(ready.values())


def _hits_leader(history: History, fault: Fault) -> bool:
    leaders = [status["leader"] for call, status in history.replies("/v1/status") if call.ended < fault.begun]
    return bool(leaders) and leaders[-1] in fault.nodes


def _alert_delays(history: History) -> dict[str, tuple[float, float]]:
    """When each alert's transfer was saved, and how long until it was first shown or some node last denied it."""
    feed = history.feeds["alerts"]
    shown: list[float] = []
    denied = [0.0] * (len(feed.items) + 1)
    for call, start, end in feed.pages:
        shown += [call.ended] * (end - len(shown))
        if start == end:
            denied[start] = max(denied[start], call.began)
    service = [attempt.call.ended for attempt in history.decided]
    outages = [f for f in history.record.faults if f.kind == "outage"]
    delays, last_denied = {}, 0.0
    for index, alert in enumerate(feed.items):
        last_denied = max(last_denied, denied[index])
        if alert["kind"] != "report" and (first := history.acknowledged.get(alert["transfer"])):
            saved = owed_from = first.call.ended
            for outage in outages:
                if outage.begun - ALERT_SECONDS < saved < outage.recovered:
                    returned = service[min(bisect_left(service, outage.lifted), len(service) - 1)]
                    owed_from = max(owed_from, returned)
            delays[alert["id"]] = saved, max(shown[index], last_denied) - owed_from
    return delays
