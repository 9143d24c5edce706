"""Shows that every check can fail: each is given a true record with one lie told in it."""

import json
from collections.abc import Callable, Iterator
from dataclasses import replace

import beat
import casework
import kafka
import memory
import releases
import rules
import safety
import service
import timing
from history import History
from record import BULK, CALM, FRESH, NO_REPLY, NOT_SENT, REVOKED, STAFF, STALE, Call, Fault, Json, Kind, Record

Lie = Callable[[History], Record]


def _rewrite(history: History, path: str, change: Callable[[Call, Json], object]) -> Record:
    """Lets `change` alter every item and line of the good replies under a path."""

    def rewritten(call: Call) -> Call:
        if call.status != 200 or not call.path.startswith(path):
            return call
        documents = [json.loads(line) for line in call.reply.splitlines()]
        for document in documents:
            for item in document.get("items", [document]):
                change(call, item)
        return call._replace(reply="\n".join(map(json.dumps, documents)))

    return replace(history.record, calls=[rewritten(call) for call in history.record.calls])


def _alter(history: History, path: str, victim: Json, **fields: object) -> Record:
    return _rewrite(history, path, lambda _, item: item.get("id") == victim["id"] and item.update(fields))


def _ring_alerts(history: History) -> list[Json]:
    rings = (alert for alert in history.alerts if (alert["kind"], alert["strength"]) == ("ring", "strong"))
    return [alert for alert in rings if ":" not in alert["id"] and not alert.get("watched")]


def _ring_alert(history: History, index: int = 0) -> Json:
    return _ring_alerts(history)[index]


def _ring_row(history: History) -> Json:
    return history.rows[_ring_alert(history)["transfer"]]


def _with_call(history: History, path: str, status: int, reply: Json, sent: str = "") -> Record:
    now = history.record.calls[-1].ended + 10
    call = Call(0, path, sent, now, now, status, json.dumps(reply))
    return replace(history.record, calls=[*history.record.calls, call])


def _released(history: History, row: Json) -> Record:
    return _with_call(
        history, "/v1/resolutions", 200, {"items": [row] * (1 + len(history.resolutions.items)), "next": "x"}
    )


def _never_released(history: History) -> Record:
    """A leg of a ring would rightly wait."""
    cited = {id for alert in history.alerts for id in alert["transfers"]}
    rows = (a.answer for a in history.decided if a.is_calm and a.answer["id"] not in cited)
    row = next(row for row in rows if "timeout" not in row["reasons"])
    return _alter(history, "/v1/decisions", row, decision="review", reasons=["timeout"])


def _with_fault(history: History, fault: Fault) -> Record:
    return replace(history.record, faults=[fault])


def _silent_fault(history: History) -> Record:
    now = history.record.swept_from
    return _with_fault(history, Fault("made up", "tolerated", [0], now, now, now + 2, now + 2))


def _only_the_beat(status: int, seconds: float) -> Lie:
    """The beat is decided all through a fault of 2 s. A story's transfer gets this status after so many seconds."""

    def lie(history: History) -> Record:
        now, start = history.record.calls[-1].ended + 10, beat.id_start(history.record.prefix)
        calls = [_decision(f"{start}X{n}", now + n / 100, now + (n + 1) / 100) for n in range(200)]
        calls.append(_decision("story", now, now + seconds)._replace(status=status))
        fault = Fault("made up", "tolerated", [1], now, now, now + 1, now + 2)
        return replace(history.record, calls=history.record.calls + calls, faults=[fault])

    return lie


def _decision(id: str, began: float, ended: float, *reasons: str) -> Call:
    row = json.dumps({"id": id, "position": 0, "reasons": reasons})
    return Call(0, "/v1/transfers", row, began, ended, 200, row)


def _three_down(history: History) -> Record:
    end, nodes = history.record.swept_from, list(range(history.record.nodes - 2))
    return _with_fault(history, Fault("made up", "outage", nodes, 0, 0, end, end))


def _acknowledged_while_cut_off(history: History) -> Record:
    """One transfer, with a millisecond to spare at each end of the cut."""
    call = next(attempt.call for attempt in history.decided if attempt.is_calm)
    start, end = call.began - 0.001, call.ended + 0.001
    return _with_fault(history, Fault("made up", "tolerated", [call.node], start, start, end, end, [call.node]))


def _all_refused(history: History) -> Record:
    id = json.dumps(_ring_row(history)["id"])
    return replace(history.record, calls=[c._replace(status=429) if id in c.sent else c for c in history.record.calls])


def _rival_accepted(history: History) -> Record:
    row = _ring_row(history)
    rival = json.dumps((history.content(row["id"]) or {}) | {"amount": "0.01"})
    return _with_call(history, "/v1/transfers", 200, row, rival)


def _slow_replies(history: History) -> Record:
    return replace(history.record, calls=[c._replace(began=c.began - 0.2) for c in history.record.calls])


def _many_timeouts(history: History) -> Record:
    """Among so many good beats that they would hide it, if they counted."""
    calls = [_decision(f"late{number}", 0, 0, "timeout") for number in range(20)]
    calls += [_decision(f"{beat.id_start(history.record.prefix)}X{number}", 0, 0) for number in range(20_000)]
    return replace(history.record, calls=calls + history.record.calls)


def _timeout_after_restart(history: History) -> Record:
    now = history.record.swept_from
    calls = [
        Call(0, "/readyz", "", now + 1, now + 1, NOT_SENT, repr(ConnectionRefusedError())),
        Call(0, "/readyz", "", now + 2, now + 2, 200, "{}"),
        _decision("late", now + 3, now + 3, "timeout"),
    ]
    restart = Fault("made up", "restart", [0], now, now, now + 1, now + 4)
    return replace(history.record, calls=history.record.calls + calls, faults=[restart], swept_from=now + 4)


def _weak_flood(history: History) -> Record:
    now = history.record.calls[-1].ended + 10
    flood = Fault("made up", "overload", [], now, now, now + 1, now + 1)
    calls = [_decision("taken", now, now), Call(0, "/v1/transfers", "\n" * 8, now, now, 429, "")]
    return replace(history.record, calls=history.record.calls + calls, faults=[flood])


def _approved_after_a_stall(history: History) -> Record:
    """A true approval, sent a second before its node could save anything."""
    call = next(a.call for a in history.decided if a.is_calm and "timeout" not in a.answer["reasons"])
    early = call._replace(began=call.began - 1)
    awake = Call(call.node, "/healthz", "", call.began - 0.9, call.began - 0.8, 200, "{}")
    stall = Fault("made up", "outage", [], early.began - 0.1, early.began - 0.1, call.began, call.ended, [call.node])
    calls = [awake, *(early if other is call else other for other in history.record.calls)]
    return replace(history.record, calls=calls, faults=[stall])


def _overtaken(history: History) -> Record:
    call = next(a.call for a in reversed(history.decided) if a.is_calm and "timeout" not in a.answer["reasons"])
    return replace(history.record, calls=[c._replace(began=0) if c is call else c for c in history.record.calls])


def _during(kind: Kind, nodes: list[int], after_seconds: float, call: Call, times: int = 1) -> Lie:
    """The call is made so long after a fault began, which lasts 20 s."""

    def lie(history: History) -> Record:
        now = history.record.calls[-1].ended + 10
        fault = Fault("made up", kind, nodes, now, now, now + 20, now + 20)
        made = call._replace(began=now + after_seconds, ended=now + after_seconds)
        return replace(history.record, calls=history.record.calls + [made] * times, faults=[fault], swept_from=now + 30)

    return lie


def _early_end(feed: str) -> Lie:
    return lambda history: _with_call(history, f"/v1/{feed}?limit=1", 200, {"items": [], "next": ""})


def _one_node_differs(history: History) -> Record:
    return _rewrite(history, "/v1/alerts", lambda call, alert: call.node == 1 and alert.update(made_at="never"))


def _alert(history: History, **fields: object) -> Json:
    return next(alert for alert in history.alerts if fields.items() <= alert.items())


def _with_findings(history: History, alert: Json, decision: str, **findings: list[str]) -> Record:
    """Whether or not the true row is a timeout."""
    none: Json = {"reasons": [], "weak_reasons": [], "watched_reasons": []}
    return _alter(history, "/v1/", history.rows[alert["transfer"]], decision=decision, **(none | findings))


def _rules_ignored(change: Json) -> Lie:
    """The rules are shown with this change, of which the rows know nothing."""
    return lambda history: _rewrite(history, "/v1/rules?", lambda _, shown: shown.update(change))


def _for_a_bank(own: Json) -> Lie:
    return lambda history: _rules_ignored({"banks": {f"{history.record.prefix}NORTH": own}})(history)


def _trusted_ring_held(history: History) -> Record:
    def is_trusted(alert: Json) -> bool:
        at = history.rows[alert["transfer"]]["position"]
        return all(history.worlds[1].flagged(account, "trusted", at) for account in alert["accounts"])

    alert = next(alert for alert in history.alerts if alert["kind"] == "ring" and is_trusted(alert))
    return _with_findings(history, alert, "hold", reasons=["ring"])


def _upgrade_that_turned_checks_off(history: History) -> Record:
    shown = _with_call(history, "/v1/rules?version=0", 200, rules.UPGRADED)
    return _alter(
        History(replace(shown, extras=["upgrade"])), "/v1/", next(iter(history.rows.values())), rules_version=0
    )


def _without_calls(history: History, unheard: Callable[[Call], bool]) -> Record:
    return replace(history.record, calls=[call for call in history.record.calls if not unheard(call)])


def _with_resolution(history: History, id: str) -> Record:
    """A late check's release of this transfer ends the feed."""
    release = {"id": id, "position": 2**40, "action": "release", "by": releases.LATE_CHECK}
    return _with_call(history, "/v1/resolutions", 200, {"items": [*history.resolutions.items, release], "next": "x"})


def _release_of_a_mules_payment(history: History) -> Record:
    legs = history.worlds[0].legs.values()
    leg = next(leg for leg in legs if all(world.flagged(leg.payer, "mule", 2**40) for world in history.worlds))
    return _with_resolution(history, leg.id)


def _release_of_a_rings_leg(history: History) -> Record:
    alert = _ring_alert(history)
    return _with_resolution(history, next(id for id in alert["transfers"] if id != alert["transfer"]))


def _topic(name: str, change: Callable[[list[Json]], list[Json]]) -> Lie:
    def lie(history: History) -> Record:
        ((true, topic),) = history.replies(f"/kafka/topic/{name}")
        false = true._replace(reply=json.dumps({"items": change(topic["items"])}))
        return replace(history.record, calls=[false if call is true else call for call in history.record.calls])

    return lie


REFUSED = Call(0, "/v1/transfers", "{}", 0, 0, 429, "")
STAFF_REFUSED = REFUSED._replace(path="/v1/flags", sender=STAFF)
UNREADABLE = Call(0, "/v1/alerts?limit=1", "", 0, 0, 503, "")
PRYING = Call(0, "/v1/transfers/T0", "", 0, 0, 404, "{}")
TIMED_OUT = _decision("late", 0, 0, "timeout")

LIES: dict[safety.Check, Lie] = {
    safety.saved_is_never_lost: lambda h: _alter(h, "/v1/decisions", _ring_row(h), id="gone"),
    safety.saved_accounts_are_never_lost: lambda h: _rewrite(
        h, "/v1/accounts/", lambda _, row: row.update(country="X")
    ),
    safety.saved_needs_three_nodes: _three_down,
    safety.a_check_begun_after_its_deadline_times_out: _approved_after_a_stall,
    safety.refused_is_not_saved: _all_refused,
    safety.one_row_that_never_changes: lambda h: _alter(h, "/v1/transfers", _ring_row(h), decided_at="later"),
    safety.an_id_has_one_content: _rival_accepted,
    safety.positions_follow_real_time: lambda h: _alter(h, "/v1/", _ring_row(h), position=0),
    safety.stamps_rise_with_position: lambda h: _rewrite(
        h, "/v1/transfers/", lambda _, transfer: transfer.update(time="2027-01-01T00:00:00Z")
    ),
    safety.decisions_are_right: lambda h: _alter(h, "/v1/", _ring_row(h), decision="approve", reasons=[]),
    safety.one_alert_for_each_reason: lambda h: _alter(h, "/v1/alerts", _ring_alert(h, 1), **_ring_alert(h)),
    releases.only_clean_timeouts_are_released_and_once: lambda h: _released(h, _ring_row(h)),
    releases.every_undisputed_timeout_is_released: _never_released,
    safety.evidence_is_true: lambda h: _alter(
        h, "/v1/alerts", _ring_alert(h), transfers=_ring_alert(h)["transfers"][::-1]
    ),
    safety.alerts_cite_only_the_announced: lambda h: _alter(
        h, "/v1/alerts", _ring_alert(h), announced_through=_ring_row(h)["position"] - 1
    ),
    safety.committed_never_goes_back: lambda h: _with_call(h, "/v1/committed", 200, {"announced_through": 1}),
    safety.one_case_for_each_key: lambda h: _alter(h, "/v1/alerts", _ring_alert(h), case="second"),
    safety.feeds_agree_on_all_nodes: _one_node_differs,
    safety.totals_agree_with_the_feeds: lambda h: _rewrite(h, "/v1/totals", lambda _, totals: totals.update(alerts=0)),
    safety.an_empty_page_means_nothing_newer: _early_end("decisions"),
    safety.lookups_are_never_wrong: lambda h: _with_call(h, f"/v1/transfers/{_ring_row(h)['id']}", 404, {}),
    safety.a_token_works_from_its_making_to_its_revocation: _during("outage", [], 1, PRYING._replace(sender=REVOKED)),
    safety.statuses_are_the_documented_ones: lambda h: _with_call(h, "/v1/committed", 500, {}),
    safety.errors_say_why: lambda h: _with_call(h, "/v1/committed", 503, {}),
    safety.two_nodes_down_stop_nothing: _silent_fault,
    safety.no_load_locks_out_staff_or_readers: _during("overload", [], 1, STAFF_REFUSED, times=5),
    safety.every_kind_of_answer_was_seen: lambda h: replace(h.record, calls=[]),
    timing.decisions_take_150_ms_at_p99: _slow_replies,
    timing.timeouts_are_one_in_a_thousand: _many_timeouts,
    timing.alerts_take_five_seconds: _early_end("alerts"),
    timing.failover_is_quick: _silent_fault,
    timing.a_rolling_restart_times_out_nothing: _timeout_after_restart,
    timing.a_node_just_ready_times_out_nothing: _timeout_after_restart,
    timing.a_flood_is_ten_times_too_much: _weak_flood,
    service.one_node_down_refuses_nothing: _during("tolerated", [1], 0.1, REFUSED),
    service.a_bank_within_its_share_is_never_refused: _during("overload", [], 1, REFUSED._replace(sender=CALM)),
    service.admins_and_analysts_can_act: _during("overload", [], 1, STAFF_REFUSED),
    service.feeds_can_be_read_while_all_nodes_run: _during("degraded", [], 1, UNREADABLE),
    service.all_is_normal_again_soon: _during("degraded", [1], 11, TIMED_OUT),
    service.a_transfer_saved_late_times_out: _overtaken,
    service.stalls_and_hard_searches_did_occur: lambda h: _with_call(h, "/metrics", 200, {}),
}
MORE_LIES: dict[safety.Check, list[Lie]] = {
    safety.decisions_are_right: [
        lambda h: _alter(h, "/v1/", _ring_row(h), decision="approve", reasons=[], weak_reasons=["ring"])
    ],
    safety.one_alert_for_each_reason: [lambda h: _alter(h, "/v1/alerts", _ring_alert(h), strength="weak")],
    safety.saved_needs_three_nodes: [_acknowledged_while_cut_off],
    safety.a_token_works_from_its_making_to_its_revocation: [
        _during("outage", [], 1, PRYING._replace(sender=FRESH, status=status)) for status in (200, 401)
    ],
    safety.errors_say_why: [lambda h: _with_call(h, "/v1/transfers", 429, {"detail": "But no Retry-After"})],
    timing.timeouts_are_one_in_a_thousand: [_during("outage", [], 25, TIMED_OUT._replace(sender=BULK))],
    safety.no_load_locks_out_staff_or_readers: [_during("degraded", [], 1, UNREADABLE, times=5)],
    service.one_node_down_refuses_nothing: [_during("degraded", [1], 11, REFUSED), _during("outage", [], 23, REFUSED)],
    service.all_is_normal_again_soon: [_during("outage", [], 23, TIMED_OUT), _during("tolerated", [1], 3, TIMED_OUT)],
    # These two must also see through the beat.
    safety.two_nodes_down_stop_nothing: [_only_the_beat(200, 2)],
    timing.failover_is_quick: [_only_the_beat(*end) for end in ((200, 2), (202, 2), (NO_REPLY, 15), (429, 0.001))],
}
LIES |= {
    casework.a_row_has_the_rules_of_its_position: lambda h: _alter(h, "/v1/", [*h.rows.values()][-1], rules_version=0),
    casework.a_report_raises_one_alert: lambda h: _alter(h, "/v1/alerts", _alert(h, kind="report"), kind="other"),
    casework.a_resolution_is_final_and_was_asked_for: lambda h: _with_resolution(
        h, next(id for id, row in h.rows.items() if row["decision"] == "approve")
    ),
    casework.nothing_is_released_over_an_objection: _release_of_a_mules_payment,
    casework.no_change_undoes_an_unseen_one: _during("outage", [], 1, REFUSED._replace(sender=STALE, status=200)),
    casework.every_kind_of_casework_was_seen: lambda h: replace(h.record, calls=[]),
    kafka.the_bridge_replies_once_to_each_record: _topic("replies", lambda records: records + records[:1]),
    kafka.the_export_has_every_item_once: _topic("alerts", lambda records: records + records[:1]),
    memory.no_node_passes_its_memory: lambda h: _with_call(h, "/memory", 200, {"peak": 2, "limit": 1}),
    memory.an_import_that_succeeds_has_saved_its_rows: lambda h: _with_call(h, "/imported/7", 404, {}),
}
# These need the record of a wide run.
WIDE_LIES: dict[safety.Check, list[Lie]] = {
    safety.decisions_are_right: [
        lambda h: _with_findings(h, _alert(h, kind="reported"), "approve"),
        lambda h: _with_findings(h, _alert(h, kind="ring", watched=True), "hold", reasons=["ring"]),
        lambda h: _without_calls(h, lambda call: call.path.endswith("/report")),
        _trusted_ring_held,
        _rules_ignored({"actions": rules.UPGRADED["actions"]}),
        _rules_ignored({"min_amounts": {"ring": "9000000"}}),
        _for_a_bank({"actions": dict.fromkeys(rules.USUAL, "watch")}),
        _for_a_bank({"min_amounts": dict.fromkeys(rules.USUAL, "9000000")}),
    ],
    safety.one_alert_for_each_reason: [lambda h: _alter(h, "/v1/alerts", _alert(h, watched=True), watched=False)],
    safety.evidence_is_true: [
        lambda h: _alter(h, "/v1/alerts", alert := _alert(h, kind="reported"), transfers=[alert["transfer"]])
    ],
    casework.a_row_has_the_rules_of_its_position: [
        _rules_ignored({"min_amounts": {"ring": "9000000"}}),
        _upgrade_that_turned_checks_off,
    ],
    casework.a_resolution_is_final_and_was_asked_for: [
        lambda h: _rewrite(h, "/v1/resolutions", lambda _, item: item.update(position=0)),
        lambda h: _with_resolution(h, next(item["id"] for item in h.resolutions.items if item["id"] in h.rows)),
    ],
    casework.nothing_is_released_over_an_objection: [_release_of_a_rings_leg],
    kafka.the_bridge_replies_once_to_each_record: [_topic("replies", lambda records: records[1:])],
    kafka.the_export_has_every_item_once: [_topic("decisions", lambda records: records[1:])],
}


def lacks(history: History) -> Iterator[str]:
    """What the lies need of the true record, and do not find there."""
    calm = [attempt for attempt in history.decided if attempt.is_calm]
    if all("timeout" in attempt.answer["reasons"] for attempt in calm):
        yield f"of the calm banks' {len(calm)} decided transfers, none was in time. Is the machine overloaded?"
    if len(_ring_alerts(history)) < 2:
        yield "the stories raised fewer than two strong alerts of rings. Is the machine overloaded?"


def is_caught(check: safety.Check, history: History) -> bool:
    lies = [
        LIES[check],
        *MORE_LIES.get(check, []),
        *(WIDE_LIES.get(check, []) if "wide" in history.record.extras else []),
    ]
    true_findings = set(check(history))
    return all(any(found not in true_findings for found in check(History(lie(history)))) for lie in lies)
