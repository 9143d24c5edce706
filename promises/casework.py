"""The promises about rules, reports of fraud and analysts' actions, which only a wide run tries."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import rules
from history import HighWater, History, describe
from record import NO_REPLY, STALE, Json
from releases import LATE_CHECK, stops
from safety import Check


def a_row_has_the_rules_of_its_position(history: History) -> Iterator[str]:
    changes = [(call, json.loads(call.sent)) for call in history.rule_changes]
    saved = sorted(
        (json.loads(call.reply)["position"], index) for index, (call, _) in enumerate(changes) if call.status == 200
    )
    unknown = [sent for call, sent in changes if call.status in (NO_REPLY, 504)]
    newest = HighWater([(version, version) for version, _ in saved])
    rows = sorted(history.rows.values(), key=lambda row: row["position"])
    for row in rows:
        if not newest.before(row["position"]) <= row["rules_version"] < row["position"]:
            yield f"{row} comes after the rules of {newest.before(row['position'])}"
    for lower, higher in pairwise(rows):
        if lower["rules_version"] > higher["rules_version"]:
            yield f"{higher} has older rules than {lower}"
    # An earlier run on the same cluster may have left other rules.
    left = rows[0]["rules_version"] if rows and "upgrade" not in history.record.extras else 0
    first = history.rules_shown[left] if left else rules.NEW_CLUSTER
    for version in {row["rules_version"] for row in rows}:
        shown, sent = history.rules_shown.get(version), [changes[i][1] for at, i in saved if at <= version]
        due = [*(sent[-1:] or [first]), *(unknown if version not in dict(saved) else [])]
        if not shown or not any(rules.say_the_same(shown, candidate) for candidate in due):
            yield f"the rules of {version} are shown as {shown}, not {due[0]}"


def a_report_raises_one_alert(history: History) -> Iterator[str]:
    raised = defaultdict(list)
    for alert in history.alerts:
        if alert["kind"] == "report":
            raised[alert["transfer"]].append((alert["strength"], alert.get("case")))
    for id in {*raised, *history.reports}:
        calls = history.reports.get(id, [])
        cases = {("strong", json.loads(call.reply)["case"]) for call in calls if call.status == 200}
        if not calls or len(raised[id]) > 1 or cases and [*cases] != raised[id]:
            yield f"{id} has the alerts {raised[id]} for the reports {[describe(call) for call in calls]}"
        yield from (
            f"{describe(call)} for a saved transfer: {call.reply}" for call in calls if call.status in (404, 409)
        )


def a_resolution_is_final_and_was_asked_for(history: History) -> Iterator[str]:
    """And every answer that tells of one agrees with the feed."""
    listed = [item for item in history.resolutions.items if item["id"] in history.rows]
    feed = {item["id"]: item for item in listed}
    yield from (f"{id} was resolved {n} times" for id, n in Counter(item["id"] for item in listed).items() if n > 1)
    for id, item in feed.items():
        asked = [call for call in history.actions.get(("transfers", id), []) if call.status in (200, NO_REPLY, 504)]
        deeds = {(call.sender, json.loads(call.sent)["action"]) for call in asked} | {(LATE_CHECK, "release")}
        if (item["by"], item["action"]) not in deeds or history.rows[id]["decision"] == "approve":
            yield f"{item} was refused or not asked for, or {history.rows[id]} never waited"
    answers = [a for a in (*history.lookups, *history.writes()) if a.answer.get("resolution")]
    told = [(a.call, a.sent["id"], a.answer["resolution"]) for a in answers]
    for (kind, id), calls in history.actions.items():
        told += [(call, id, json.loads(call.reply)) for call in calls if kind == "transfers" and call.status == 200]
    for call, id, resolution in told:
        if any(resolution[field] != feed.get(id, {}).get(field) for field in ("position", "action")):
            yield f"{describe(call)} gave {resolution}, but the feed has {feed.get(id)}"


def nothing_is_released_over_an_objection(history: History) -> Iterator[str]:
    """A mule's flag has a position. A case that cites the transfer counts once it was shown, unless it closed."""
    feed, shown = history.feeds["alerts"], list[float]()
    for call, _, end in feed.pages:
        shown += [call.ended] * (end - len(shown))
    cited: dict[str, tuple[float, Json]] = {}
    for since, alert in zip(shown, feed.items, strict=True):
        if stops(alert) and ("cases", alert["case"]) not in history.actions:
            for id in {*alert["transfers"]} - {alert["transfer"]}:
                cited.setdefault(id, (since, alert))
    sent = history.last_sent_below
    for item in history.resolutions.items:
        if item["action"] == "release" and (leg := history.worlds[0].legs.get(item["id"])):
            at = item["position"]
            if all(world.flagged(leg.payer, "mule", at) for world in history.worlds):
                yield f"{item} was saved while its payer {leg.payer} was a mule"
            if all(
                w.flagged(leg.payee, "mule", at) > w.flagged(leg.payee, "mule", leg.position) for w in history.worlds
            ):
                yield f"{item} was saved after its payee {leg.payee} had become a mule"
            if leg.id in cited and cited[leg.id][0] < sent(at):
                yield f"{item} was saved after {cited[leg.id][1]} had been shown"


def no_change_undoes_an_unseen_one(history: History) -> Iterator[str]:
    for call in history.record.calls:
        if call.sender.endswith(STALE) and call.sent and call.status in (200, 202):
            yield f"{describe(call)} took {call.sent}, whose sender had not seen the newest flag"


def every_kind_of_casework_was_seen(history: History) -> Iterator[str]:
    """Guards the checks above, and the judge's part in the rules."""
    rows = history.rows.values()
    seen = {alert["kind"] for alert in history.alerts} | {item["action"] for item in history.resolutions.items}
    seen |= {"watched finding" for alert in history.alerts if alert.get("watched")}
    seen |= {"change of the rules" for row in rows if row["rules_version"]}
    seen |= {"stale change" for call in history.record.calls if call.status in (412, 428)}
    kinds = {"report", "reported", "release", "watched finding", "change of the rules", "stale change"}
    yield from (f"the record has no {missing}" for missing in kinds - seen)


CHECKS: list[Check] = [
    a_row_has_the_rules_of_its_position,
    a_report_raises_one_alert,
    a_resolution_is_final_and_was_asked_for,
    nothing_is_released_over_an_objection,
    no_change_undoes_an_unseen_one,
    every_kind_of_casework_was_seen,
]
