"""The third rule: a call that is answered 200 has had its effect and no other, and a refused one has had none."""

from collections.abc import Iterator

from . import findings
from .calls import row_of
from .memory import is_new_report
from .steps import BULK, CLOSINGS, FLAGS, sort_of
from .story import BLIND, Story, Turn
from .view import VERDICTS, Fact


def judge(story: Story, turn: Turn) -> Iterator[str]:
    step, answer = turn.step, turn.answer
    if answer.status == 500:
        yield f"{step.way} gets 500"
    may_change = _may_change(turn) if answer.taken else set()
    for (name, what), value in turn.changes().items():
        follows = what == "request" and (answer.taken or value == "overtaken")
        if (name, what) not in may_change and not follows and not (what == "resolution" and turn.by_itself(name)):
            yield f"{step.way} gets {answer.status}, and changes a {what}"
    if turn.done and not _has_had_its_effect(story, turn):
        yield f"{step.way} gets 200, and has not had its effect"
    if answer.status == 202 and not _in_bulk(turn) and turn.after.requests.get(answer.body["id"]) != "waiting":
        yield f"{step.way} gets 202, and no request waits"
    if answer.taken and _in_bulk(turn):
        yield from _bulk(story, turn)
    yield from _money(story, turn)
    if step.verb == "pay" and turn.done:
        yield from findings.judge(story, turn)


def _in_bulk(turn: Turn) -> bool:
    return turn.step.verb in BULK or bool(turn.step.how.get("resolve"))


def _may_change(turn: Turn) -> set[Fact]:
    deed, subject = turn.deed, turn.subject
    facts: set[Fact] = set()
    if _in_bulk(turn):
        facts = {(leg, "resolution") for alert in turn.before.alerts if alert.case == subject for leg in alert.legs}
    if not turn.done:
        return facts
    if deed.verb in FLAGS:
        return {(subject, FLAGS[deed.verb][0])}
    if deed.verb in VERDICTS:
        return facts | {(subject, "verdict"), (subject, "owner"), (deed.how.get("flag", ""), "mule")}
    changed = {
        "release": ["resolution"],
        "reject": ["resolution"],
        "note": ["remarks"],
        "report": ["remarks"],
        "outcome": ["outcomes"],
        "take": ["owner"],
        "put_back": ["owner"],
        "row": ["bank", "customer", "country"],
    }
    return facts | {(subject, what) for what in changed.get(deed.verb, [])}


def _has_had_its_effect(story: Story, turn: Turn) -> bool:
    deed, subject, view = turn.deed, turn.subject, turn.after
    if turn.request and view.requests[turn.request.id] == "waiting":
        return False
    match deed.verb:
        case "release" | "reject":
            return bool(view.transfers[subject]["resolution"] == deed.verb)
        case "note" | "report" if sort_of(subject) != "account":
            actions = (view.transfers | view.cases)[subject]["actions"]
            expected = deed.verb == "note" or is_new_report(story, turn)
            return not expected or any(story.why(deed, turn.tick) == action["why"] for action in actions)
        case "open_case":
            return any(alert.kind == deed.how["kind"] and alert.case for alert in view.alerts_of(subject))
        case "row":
            row = row_of(story, deed)
            return all(view.accounts[subject].get(key) == row.get(key) for key in ("bank", "customer", "country"))
        case verb if verb in FLAGS:
            return view.has(subject, FLAGS[verb][0]) == FLAGS[verb][1]
        case "take" | "put_back":
            return bool(view.cases[subject]["owner"] == story.client.name(deed.who)) == (deed.verb == "take")
        case "reopen":
            return bool(view.cases[subject]["status"] == "open") or turn.step.page != "fresh"
        case verb if verb in CLOSINGS:
            flagged = "flag" not in deed.how or view.has(deed.how["flag"], "mule")
            # Only reopening undoes a confirmation.
            fraud = verb == "confirm" or any(view.is_confirmed(a) for a in view.alerts if a.case == subject)
            closed = view.cases[subject]["status"] in (verb, "confirmed" if fraud else verb)
            return flagged and (closed or _late(turn))
    return True


def _late(turn: Turn) -> bool:
    """A closing from an old page or a request leaves later alerts open, and one with none may count as a resend."""
    if turn.request:
        return (turn.subject, "verdict") in turn.changes()
    return turn.step.page != "fresh" and (turn.page.tick == BLIND or turn.answer.body["open_alert_count"] > 0)


def _bulk(story: Story, turn: Turn) -> Iterator[str]:
    step = turn.step
    action = BULK.get(step.verb) or ("reject" if step.verb == "confirm" else "release")
    moved = {name for name in turn.resolved(action) if not turn.by_itself(name)}
    if len(moved) != turn.answer.body["resolved"] and not turn.answer.resent:
        yield f"{step.way} miscounts what it resolved"
    if "items" in turn.page.body:
        named = {item["id"].split(story.prefix)[1] for item in turn.page.body["items"] if not item["spared"]}
        if moved - named:
            yield f"{step.way} resolves what its preview did not name"
        asked = {request.subject for request in story.waiting(turn.after)}
        if step.page == "fresh" and any(turn.after.waits(name) for name in named - asked):
            yield f"{step.way} leaves what its fresh preview named"


def _money(story: Story, turn: Turn) -> Iterator[str]:
    for name, file in turn.after.transfers.items():
        outcomes = story.payments[name].outcomes
        if name == turn.subject and turn.deed.verb == "outcome" and turn.done:
            if not (then := outcomes.after(turn.deed.how)):
                yield f"{turn.step.way} is taken against the earlier outcomes"
                continue
            outcomes = then
        expected = outcomes.money(file["decision"], file["resolution"])
        if file["money"] != expected:
            charged = " with charges" if any(charges for _, charges in outcomes.standing) else ""
            yield f"money is {file['money']} and not {expected}, after {turn.step.way}{charged}"
        if name in turn.before.transfers and not turn.before.waits(name) and (name, "resolution") in turn.changes():
            if not (turn.by_itself(name) and turn.deed.verb == "outcome"):
                yield f"{turn.step.way} resolves a transfer that did not wait"
