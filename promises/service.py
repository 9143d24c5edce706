"""The promises that nobody is refused without cause, and that trouble ends. They need a machine to themselves."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

from bank import answers
from history import Attempt, History, describe
from record import CALM, HARD, NO_REPLY, OWES_SERVICE, STAFF, Call, Fault
from safety import DEADLINE_SECONDS, Check, stalled_transfers

NORMAL_SECONDS = 2.0
STAFF_SECONDS = 2.0
# How much later than another socket a busy node may read one.
READING_SECONDS = 0.05


def one_node_down_refuses_nothing(history: History) -> Iterator[str]:
    """Nor does a calm cluster, an import, or another bank's hard searches."""
    calls = [call for call in history.record.calls if call.path == "/v1/transfers" and not call.sender.endswith(HARD)]
    yield from _by_fault(history, [call for call in calls if _is_refused(call) and _is_owed(history, call, False)])


def a_bank_within_its_share_is_never_refused(history: History) -> Iterator[str]:
    calls = [call for call in history.record.calls if call.sender.endswith(CALM)]
    yield from _by_fault(history, [call for call in calls if _is_refused(call) and _is_owed(history, call, True)])


def admins_and_analysts_can_act(history: History) -> Iterator[str]:
    """A revocation waits 2 s for a node that is away."""

    def failed(call: Call) -> bool:
        limit = STAFF_SECONDS * (2 if call.path.startswith("/v1/tokens/") else 1)
        return call.status not in (200, 404) or call.ended - call.began > limit

    calls = [call for call in history.record.calls if call.sender.endswith(STAFF)]
    yield from _by_fault(history, [call for call in calls if failed(call) and _is_owed(history, call, True)])


def feeds_can_be_read_while_all_nodes_run(history: History) -> Iterator[str]:
    feeds = tuple(f"/v1/{feed}?" for feed in history.feeds)
    failed = [call for call in history.record.calls if call.path.startswith(feeds) and call.status != 200]
    stricken = [fault for fault in history.record.faults if fault.nodes or fault.kind == "outage"]
    # The readers are stopped in the middle of a call when the run ends.
    failed = [call for call in failed if call.status > 0 or call.ended - call.began > STAFF_SECONDS]
    yield from _by_fault(history, [call for call in failed if not any(_felt(call, fault) for fault in stricken)])


def all_is_normal_again_soon(history: History) -> Iterator[str]:
    """Judges each fault alone: on the nodes that it spares while it lasts, and on all when it is over."""
    faults = history.record.faults
    for fault, next_fault in zip(faults, [*(f.begun for f in faults[1:]), history.record.swept_from], strict=False):
        spans = {"after": (_over(history, fault) + NORMAL_SECONDS, next_fault, list[int]())}
        if fault.kind in OWES_SERVICE:
            spans["during"] = fault.applied + max(fault.settling_seconds, NORMAL_SECONDS), fault.lifted, fault.nodes
        for when, (start, end, stricken) in spans.items():
            decided = history.decided_between(start, end)
            owed = [a for a in decided if a.call.began > start and a.call.node not in stricken]
            owed = [a for a in owed if not (a.is_hard or a.is_paced)]
            if 100 * (late := sum(map(_is_late, owed))) > len(owed):
                yield f"{late} of {len(owed)} were late or timed out {when} '{fault.name}'"


def a_transfer_saved_late_times_out(history: History) -> Iterator[str]:
    """It cannot have been saved before one with a lower position was sent.

    It counts as read once its node has answered a later call. A flooded node may leave one socket unread for longer.
    """
    read_by = _first_reply_since(history)
    floods = [fault for fault in history.record.faults if fault.kind == "overload"]
    for id in (id for id in history.rows if history.content(id) and not history.attempts[id][0].is_paced):
        row, calls = history.rows[id], [attempt.call for attempt in history.may_have_saved(id)]
        waited = history.last_sent_below(row["position"]) - max(map(read_by, calls))
        if "timeout" not in row["reasons"] and waited > DEADLINE_SECONDS + READING_SECONDS:
            if not any(flood.overlaps(call) for flood in floods for call in calls):
                yield f"{row} was saved at least {waited:.3f} s after {describe(calls[-1])} was read"


def stalls_and_hard_searches_did_occur(history: History) -> Iterator[str]:
    """Guards the checks of late transfers and of hard searches. The metrics must name the bank."""
    if any(fault.stalled for fault in history.record.faults) and not any(stalled_transfers(history)):
        yield "no transfer that arrived in a stall was saved"
    asked = [call for call in history.record.calls if call.path == "/metrics"]
    if asked and not any(f'ringwatch_hard_checks_total{{sender="{call.sender}"' in call.reply for call in asked):
        yield "no node's metrics name a bank whose checks are hard"


CHECKS: list[Check] = [
    one_node_down_refuses_nothing,
    a_bank_within_its_share_is_never_refused,
    admins_and_analysts_can_act,
    feeds_can_be_read_while_all_nodes_run,
    all_is_normal_again_soon,
    a_transfer_saved_late_times_out,
    stalls_and_hard_searches_did_occur,
]


def _first_reply_since(history: History) -> Callable[[Call], float]:
    """When a call's node first answered one that began no earlier."""
    first: dict[tuple[int, float], float] = {}
    soonest = defaultdict[int, float](lambda: math.inf)
    for call in sorted(history.record.calls, key=lambda call: -call.began):
        if call.status > 0:
            soonest[call.node] = min(soonest[call.node], call.ended)
        first[call.node, call.began] = soonest[call.node]
    return lambda call: first[call.node, call.began]


def _is_refused(call: Call) -> bool:
    """A call that its sender hung up on is not, and nor is one that found a port closed."""
    if call.status == NO_REPLY:
        return call.ended - call.began > STAFF_SECONDS
    return any(answer["status"] in (202, 429, 503, 504) for answer in answers(call))


def _is_late(attempt: Attempt) -> bool:
    return "timeout" in attempt.answer["reasons"] or attempt.call.ended - attempt.call.began > DEADLINE_SECONDS


def _felt(call: Call, fault: Fault) -> bool:
    return fault.begun <= call.ended and call.began <= fault.recovered + NORMAL_SECONDS


def _is_owed(history: History, call: Call, through_floods: bool) -> bool:
    """Whether no fault excuses a refusal. A node that is told to stop must answer what it has."""

    def excuses(fault: Fault) -> bool:
        if fault.kind == "overload" and call.node not in fault.nodes:
            return not through_floods and call.began < _over(history, fault) + NORMAL_SECONDS
        if fault.kind == "outage":
            return True
        if call.node in fault.nodes:
            return fault.kind != "restart" or call.began > fault.applied
        if fault.kind == "degraded" and fault.nodes:
            return call.began < fault.applied + fault.settling_seconds
        return len(fault.nodes) > 1 and call.began < fault.applied + NORMAL_SECONDS

    return not any(_felt(call, fault) and excuses(fault) for fault in history.record.faults)


def _over(history: History, fault: Fault) -> float:
    return history.flood_ends.get(fault.begun, fault.recovered)


def _by_fault(history: History, calls: list[Call]) -> Iterator[str]:
    """One line for each fault, with what came until the next."""
    starts = [
        (history.record.calls[0].ended, "the start"),
        *((f.begun, f"'{f.name}'") for f in history.record.faults),
        (math.inf, ""),
    ]
    for (start, name), (end, _) in pairwise(starts):
        if found := [call for call in calls if start <= call.ended < end]:
            first, nodes = found[0], sorted({call.node for call in found})
            span = f"{first.ended - start:.1f} to {found[-1].ended - start:.1f} s after {name}"
            yield f"{len(found)} calls to nodes {nodes}, {span}; first {describe(first)} {first.reply[:300]}"
