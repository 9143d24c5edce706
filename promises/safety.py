"""The promises that no fault and no slow machine excuses. Each check yields what it finds broken."""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from decimal import Decimal
from itertools import pairwise

import releases
from bank import answers
from evidence import is_sound
from history import HighWater, History, describe, row_of
from judge import micros
from record import DESK, FRESH, NO_REPLY, NOT_SENT, OWES_SERVICE, REVOKED, STAFF, STALE, Call, Fault, Json
from strength import Findings, Grader

Check = Callable[[History], Iterator[str]]

DEADLINE_SECONDS = 0.150
# A node that answers a later call has surely read a request by this time after it was sent.
SURELY_READ_SECONDS = 0.35
FAIR_TRIES = 5


def saved_is_never_lost(history: History) -> Iterator[str]:
    for id, first in history.acknowledged.items():
        if id not in history.rows:
            yield f"{id} was acknowledged by {describe(first.call)} and has no row"


def saved_accounts_are_never_lost(history: History) -> Iterator[str]:
    """They are read at the end, when all their rows and flags are saved. No story gives an account two rows."""
    saved = {a.sent["account"]: a.sent for tries in history.references.values() for a in tries if "account" in a.sent}
    for call in history.record.calls:
        if call.path.startswith("/v1/accounts/") and not call.sent and call.status in (200, 404):
            row, shown = saved[call.path.split("/")[-1]], json.loads(call.reply)
            flags = [
                {flag for flag in ("mule", "exempt", "trusted") if world.flagged(row["account"], flag, sys.maxsize)}
                for world in history.worlds
            ]
            same = all(shown.get(field) == row.get(field) for field in ("account", "customer", "country"))
            if not same or set(shown["flags"]) not in flags:
                yield f"{describe(call)} gave {shown} for {row} with the flags {flags[1]}"


def saved_needs_three_nodes(history: History) -> Iterator[str]:
    for fault in history.record.faults:
        too_few = fault.kind == "outage" and history.record.nodes - len(fault.nodes) < 3
        if too_few or fault.stalled:
            for id, first in history.acknowledged.items():
                if fault.applied < min(a.call.began for a in history.attempts[id]) and first.call.ended < fault.lifted:
                    if too_few or first.call.node in fault.stalled:
                        yield f"{id} was acknowledged during '{fault.name}' by {describe(first.call)}"


def a_check_begun_after_its_deadline_times_out(history: History) -> Iterator[str]:
    for fault, call, row in stalled_transfers(history):
        if "timeout" not in row["reasons"]:
            yield f"{row} could not be saved for {fault.lifted - call.began:.2f} s of '{fault.name}': {describe(call)}"


def stalled_transfers(history: History) -> Iterator[tuple[Fault, Call, Json]]:
    """Those that a stalled node had read a whole deadline before anything could be saved, with their last call."""
    for fault in (fault for fault in history.record.faults if fault.stalled):
        due, awake = fault.lifted - DEADLINE_SECONDS, dict.fromkeys(fault.stalled, 0.0)
        for call in history.record.calls:
            if call.node in awake and call.status > 0 and call.ended < due:
                awake[call.node] = max(awake[call.node], min(call.began, due - SURELY_READ_SECONDS))
        for id, row in history.rows.items():
            calls = [attempt.call for attempt in history.may_have_saved(id) if not attempt.is_paced]
            if calls and all(fault.applied < call.began < awake.get(call.node, 0) for call in calls):
                yield fault, calls[-1], row


def refused_is_not_saved(history: History) -> Iterator[str]:
    for id, row in history.rows.items():
        if not history.content(id):
            yield f"{row} is for a transfer that was never sent, or always refused"


def one_row_that_never_changes(history: History) -> Iterator[str]:
    for id, count in Counter(row["id"] for row in history.feeds["decisions"].items).items():
        if count > 1:
            yield f"{id} has {count} rows"
    for shown in (*history.lookups, *(a for tries in history.attempts.values() for a in tries)):
        if shown.acknowledged and (row := history.rows.get(shown.sent["id"])):
            decided = shown.answer["status"] == 200
            if row_of(shown.answer) != row_of(row) if decided else shown.answer["position"] != row["position"]:
                yield f"{describe(shown.call)} gave {shown.answer}, but the feed has {row}"


def an_id_has_one_content(history: History) -> Iterator[str]:
    for id, tries in history.attempts.items():
        for attempt in tries:
            stands = attempt.sent == history.content(id)
            if (
                attempt.acknowledged
                and not stands
                or attempt.answer["status"] == 409
                and (stands or id not in history.rows)
            ):
                yield f"{attempt.sent} got {attempt.answer} from {describe(attempt.call)}; {history.content(id)} stands"


def positions_follow_real_time(history: History) -> Iterator[str]:
    owners: dict[int, str] = {}
    for id, row in history.rows.items():
        if owners.setdefault(row["position"], id) != id:
            yield f"{id} and {owners[row['position']]} share position {row['position']}"
    for id, tries in (*history.attempts.items(), *history.references.items()):
        began = min(attempt.call.began for attempt in tries)
        for position in {attempt.answer["position"] for attempt in tries if attempt.acknowledged}:
            if owners.setdefault(position, id) != id or position <= history.positions.before(began):
                yield f"{id} has position {position}, though {history.positions.before(began)} was acknowledged before"
    alone = [tries[0] for tries in history.attempts.values() if len(tries) == 1 and tries[0].acknowledged]
    for first, second in pairwise(alone):
        if first.call is second.call and first.answer["position"] >= second.answer["position"]:
            yield f"{describe(first.call)} saved {second.answer} below the earlier line {first.answer}"


def stamps_rise_with_position(history: History) -> Iterator[str]:
    found = (
        a.answer for a in history.lookups if a.acknowledged and "time" not in (history.content(a.sent["id"]) or {})
    )
    for lower, higher in pairwise(sorted({(a["position"], micros(a["time"])) for a in found if "time" in a})):
        if lower[0] == higher[0] or lower[1] >= higher[1]:
            yield f"(position, stamp) {lower} is followed by {higher}"


def decisions_are_right(history: History) -> Iterator[str]:
    for id, leg in history.worlds[0].legs.items():
        row, truths = history.rows[id], [Grader(world, leg).findings() for world in history.worlds]
        given = Findings.of(row)
        fits = given in truths or (
            "timeout" in given.reasons
            and any(
                all({*some} <= {*due, "timeout"} for some, due in zip(given, truth, strict=True)) for truth in truths
            )
        )
        if not fits or row["decision"] != leg.rules.decision_for(given.reasons):
            yield f"{history.content(id)} got {row}, not {truths[1]} under {vars(leg.rules)}"


def one_alert_for_each_reason(history: History) -> Iterator[str]:
    raised = defaultdict(list)
    for alert in history.alerts:
        if alert["kind"] != "report" or alert["transfer"] not in history.reports:
            raised[alert["transfer"]].append((alert["kind"], alert["strength"], alert.get("watched", False)))
        if alert["transfer"] not in history.rows or alert["id"] != f"{alert['transfer']}/{alert['kind']}":
            yield f"{alert} belongs to no saved transfer"
    for id, leg in history.worlds[0].legs.items():
        given = Findings.of(history.rows[id])
        truths = [Grader(world, leg).findings() for world in history.worlds] if "timeout" in given[0] else [given]
        grades = ("strong", False), ("weak", False), ("strong", True)
        due = ([(kind, *grade) for kinds, grade in zip(t, grades, strict=True) for kind in kinds] for t in truths)
        if sorted(raised[id]) not in map(sorted, due):
            yield f"{history.rows[id]} raised {raised[id]}, not {truths[-1]}"


def evidence_is_true(history: History) -> Iterator[str]:
    for alert in history.alerts:
        if not any(is_sound(alert, world) for world in history.worlds):
            yield f"{alert} does not prove its reason"


def alerts_cite_only_the_announced(history: History) -> Iterator[str]:
    for alert in history.alerts:
        for id in (alert["transfer"], *alert["transfers"]):
            if id not in history.rows or history.rows[id]["position"] > alert["announced_through"]:
                yield f"{alert} cites {history.rows.get(id, id)}"


def committed_never_goes_back(history: History) -> Iterator[str]:
    """Nor below the notice of an alert that the node has shown."""
    alerts, replies = history.feeds["alerts"], history.replies("/v1/committed")
    for node in range(history.record.nodes):
        told = [(call, reply["announced_through"]) for call, reply in replies if call.node == node]
        pages = (page for page in alerts.pages if page.call.node == node)
        shown = [(p.call.ended, alert["announced_through"]) for p in pages for alert in alerts.items[p.start : p.end]]
        floor = HighWater([(call.ended, through) for call, through in told] + shown)
        for call, through in told:
            if through < floor.before(call.began):
                yield f"{describe(call)} gave {through} after the node had shown {floor.before(call.began)}"


def one_case_for_each_key(history: History) -> Iterator[str]:
    gathered, cases_of = defaultdict(list), defaultdict(set)
    for alert in history.alerts:
        if (alert["strength"] == "strong") != ("case" in alert):
            yield f"{alert} should have a case exactly if it is strong"
        if "case" not in alert:
            continue
        kind, accounts = alert["kind"].removeprefix("near_").removeprefix("from_").removesuffix("ed"), alert["accounts"]
        key = {"ring": sorted(accounts), "pass_through": accounts[:1]}.get(kind, accounts[-1:])
        cases_of[kind, *key].add(alert["case"])
        gathered[alert["case"]].append(alert["id"])
    if len(cases_of) != len(gathered) or any(len(cases) > 1 for cases in cases_of.values()):
        yield f"{len(cases_of)} keys have {len(gathered)} cases: {[c for c in cases_of.values() if len(c) > 1]}"
    for case in history.feeds["cases"].items:
        own = case["accounts"][0].startswith(history.record.prefix)
        if own and sorted(case["alerts"]) != sorted(expected := gathered.pop(case["id"], ["no second listing"])):
            yield f"{case} should have {expected}"
    for id, alerts in gathered.items():
        yield f"case {id} of {alerts} is not in the feed"


def feeds_agree_on_all_nodes(history: History) -> Iterator[str]:
    for name, feed in history.feeds.items():
        yield from (f"{name}: {clash}" for clash in feed.clashes)
        swept = {
            p.call.node for p in feed.pages if p.call.began > history.record.swept_from and p.start == len(feed.items)
        }
        for node in set(range(history.record.nodes)) - swept:
            yield f"node {node} did not give all {len(feed.items)} {name} at the end"


def totals_agree_with_the_feeds(history: History) -> Iterator[str]:
    rows, alerts = len(history.feeds["decisions"].items), len(history.feeds["alerts"].items)
    expected = {"live_transfers": rows, "decisions": rows, "alerts": alerts, "owed_checks": 0}
    for call, totals in history.replies("/v1/totals"):
        if call.began > history.record.swept_from and any(totals[name] != expected[name] for name in expected):
            yield f"{describe(call)} gave {totals} at the end, not {expected}"


def an_empty_page_means_nothing_newer(history: History) -> Iterator[str]:
    for name, feed in history.feeds.items():
        seen = [(page.call.ended, page.end) for page in feed.pages]
        if name == "decisions":
            place = {row["id"]: index for index, row in enumerate(feed.items, 1)}
            seen += [
                (a.call.ended, place.get(id, 0)) for id, a in history.acknowledged.items() if a.answer["status"] == 200
            ]
        length = HighWater(seen)
        for call, start, end in feed.pages:
            if start == end < length.before(call.began):
                yield f"{describe(call)} ended the feed at {end}, after item {length.before(call.began)} was shown"


def lookups_are_never_wrong(history: History) -> Iterator[str]:
    for call, asked, answer in history.lookups:
        earlier = [a for a in history.attempts.get(asked["id"], []) if a.acknowledged and a.call.ended < call.began]
        if any(answer["status"] > a.answer["status"] for a in earlier):
            yield f"{describe(call)} came after {earlier[-1].answer} from {describe(earlier[-1].call)}"
        if answer["status"] == 200:
            sent = history.content(asked["id"]) or {}
            same = all(
                answer[field] == sent.get(field) for field in ("id", "payer", "payee", "amount", "payee_country")
            )
            if not same or "time" in sent and micros(sent["time"]) != micros(answer["time"]):
                yield f"{describe(call)} gave {answer} for {sent}"


def a_token_works_from_its_making_to_its_revocation(history: History) -> Iterator[str]:
    """On every node. These tokens ask for another bank's transfer, which they must not find."""
    for call in history.record.calls:
        for state, expected in (FRESH, 404), (REVOKED, 401):
            if call.sender.endswith(state) and call.status not in (expected, 503, NOT_SENT, NO_REPLY):
                yield f"{describe(call)} with a {state.lower()} token gave {call.reply}"


def statuses_are_the_documented_ones(history: History) -> Iterator[str]:
    for call in history.record.calls:
        writes = call.sent or call.path.startswith("/v1/tokens/")
        allowed = (200, 202, 400, 409, 429, 503, 504) if writes else (200, 202, 404, 503)
        unknown_account = call.status == 404 and call.path.endswith("/actions")
        revoked = call.status == 401 and call.sender.endswith(REVOKED)
        stale = call.status in (412, 428) and call.sender.endswith((DESK, STALE))
        if call.status not in (NOT_SENT, NO_REPLY, *allowed) and not (unknown_account or revoked or stale):
            yield f"{describe(call)}: {call.reply}"
        elif call.sent and call.status == 200 and len(answers(call)) != len(call.sent.splitlines()):
            yield f"{describe(call)} did not answer each line once"
    for call, sent, answer in history.writes():
        invalid, status = Decimal(sent.get("amount", 1)) <= 0, answer["status"]
        if status not in (NO_REPLY, 503, 504) and status not in ((400,) if invalid else (200, 202, 409)):
            yield f"{describe(call)} gave {answer} for {sent}"


def errors_say_why(history: History) -> Iterator[str]:
    for call in history.record.calls:
        if call.status >= 400 and call.path.startswith("/v1/"):
            if not call.reply.startswith("{") or not json.loads(call.reply).get("detail"):
                yield f"{describe(call)} is no problem document with a detail: {call.reply}"
            elif call.status == 429 and not call.retry_after.isdigit():
                yield f"{describe(call)} does not say when to try again"


def two_nodes_down_stop_nothing(history: History) -> Iterator[str]:
    decided = [a.call for a in history.decided if "timeout" not in a.answer["reasons"] and history.is_story(a)]
    for fault in history.record.faults:
        if fault.kind in OWES_SERVICE and not any(fault.applied < c.began and c.ended < fault.lifted for c in decided):
            yield f"nothing was decided in the {fault.lifted - fault.applied:.1f} s of '{fault.name}'"


def no_load_locks_out_staff_or_readers(history: History) -> Iterator[str]:
    """While no node fails, those who try often enough get through."""
    for fault in history.record.faults:
        if not fault.nodes and fault.kind != "outage":
            tries = defaultdict(list)
            for call in history.record.calls:
                if fault.applied < call.began < fault.lifted:
                    if call.sender.endswith(STAFF) and call.sent:
                        tries[f"{call.sender} could not act"].append(call.status)
                    elif call.path.startswith("/v1/alerts?"):
                        tries[f"node {call.node} showed no alerts"].append(call.status)
            for failure, statuses in tries.items():
                if len(statuses) >= FAIR_TRIES and 200 not in statuses:
                    yield f"{failure} in '{fault.name}': {dict(Counter(statuses))}"


def every_kind_of_answer_was_seen(history: History) -> Iterator[str]:
    """Guards the other checks, which an empty record would pass."""
    seen = {alert["kind"] for alert in history.alerts} | {a.answer["status"] for a in history.writes()}
    seen |= {"lookup"} if history.lookups else set()
    seen |= {"committed"} if history.replies("/v1/committed") else set()
    seen |= {"bank"} if any(attempt.is_calm for attempt in history.decided) else set()
    seen |= {"staff"} if any(c.sender.endswith(STAFF) and c.status == 200 for c in history.record.calls) else set()
    seen |= {"long request"} if any(attempt.is_paced for attempt in history.decided) else set()
    seen |= {call.status for call in history.record.calls if call.sender.endswith((FRESH, REVOKED))}
    kinds = {
        "ring",
        "mule",
        "near_mule",
        "high_risk_flow",
        "from_mule",
        200,
        400,
        409,
        "lookup",
        "committed",
        "bank",
        "staff",
    }
    for missing in (kinds | {"pass_through", "long request", 401, 404}) - seen:
        yield f"the record has no {missing}"


CHECKS: list[Check] = [
    saved_is_never_lost,
    saved_accounts_are_never_lost,
    saved_needs_three_nodes,
    a_check_begun_after_its_deadline_times_out,
    refused_is_not_saved,
    one_row_that_never_changes,
    an_id_has_one_content,
    positions_follow_real_time,
    stamps_rise_with_position,
    decisions_are_right,
    one_alert_for_each_reason,
    releases.only_clean_timeouts_are_released_and_once,
    releases.every_undisputed_timeout_is_released,
    evidence_is_true,
    alerts_cite_only_the_announced,
    committed_never_goes_back,
    one_case_for_each_key,
    feeds_agree_on_all_nodes,
    totals_agree_with_the_feeds,
    an_empty_page_means_nothing_newer,
    lookups_are_never_wrong,
    a_token_works_from_its_making_to_its_revocation,
    statuses_are_the_documented_ones,
    errors_say_why,
    two_nodes_down_stop_nothing,
    no_load_locks_out_staff_or_readers,
    every_kind_of_answer_was_seen,
]
