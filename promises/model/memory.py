"""Enters a turn into a story's memory: which warnings it raised, and which it ended."""

from collections.abc import Iterable
from dataclasses import replace

from .steps import FLAGS, Step
from .story import BLIND, Request, Story, Turn, Warned


def note_requests(story: Story, turn: Turn) -> None:
    """A bulk release names its requests only in the files of their transfers."""
    asked = []
    if turn.answer.status == 202 and "approval" in turn.answer.body:
        asked = [(turn.answer.body["id"], turn.step, turn.subject)]
    if turn.answer.status == 202 and "resolved" in turn.answer.body:
        for name, file in turn.after.transfers.items():
            step = Step(turn.step.who, "release", name)
            asked += [(r["id"], step, name) for r in file.get("requests", []) if r["approval"] == "waiting"]
    for id, step, subject in asked:
        if id not in turn.before.requests:
            page = turn.page
            if step is not turn.step:
                page = replace(page, overruled=frozenset({f"an open case:{turn.subject}"}))
            story.requests.append(Request(id, step, subject, turn.tick, page, {step.who}))
            turn.after.requests.setdefault(id, "waiting")
        elif step is turn.step:
            request = next(request for request in story.requests if request.id == id)
            request.askers.add(step.who)
            old, new = request.page, turn.page
            request.page = replace(
                max(old, new, key=lambda page: page.tick),
                text=old.text + new.text,
                warned=max(old.warned, new.warned),
                overruled=old.overruled | new.overruled,
            )


def remember(story: Story, turn: Turn) -> None:
    changes = turn.changes()
    if changes or turn.answer.status:
        story.stirred = turn.tick
    for (name, what), value in changes.items():
        if what in ("mule", "exempt"):
            _flag_changed(story, turn, name, what, bool(value))
    if turn.done:
        _remember_deed(story, turn)
    story.view = turn.after


def _warn(story: Story, turn: Turn, kind: str, *concerns: str, text: str = "") -> Warned:
    story.warnings.append(Warned(kind, turn.deed.who, turn.tick, concerns, text))
    return story.warnings[-1]


def _end(story: Story, subject: str, kinds: Iterable[str]) -> None:
    for warning in story.warnings:
        if warning.concerns[0] == subject and warning.kind in kinds:
            warning.state = "ended"


def _flag_changed(story: Story, turn: Turn, account: str, flag: str, value: bool) -> None:
    kind = "flag" if flag == "mule" else "unexempt"
    if (flag, value) in (FLAGS["flag_mule"], FLAGS["unexempt"]):
        _warn(story, turn, kind, account, text="row" if turn.deed.how.get("via") == "flags" else "")
    else:
        _end(story, account, (kind, "note", "decline"))
        story.cleared[account] = turn.tick


def _remember_deed(story: Story, turn: Turn) -> None:
    deed, subject = turn.deed, turn.subject
    judged = (subject, "verdict") in turn.changes()
    match deed.verb:
        case "note":
            _warn(story, turn, "note", subject, text=story.why(deed, turn.tick))
        case "report":
            _report(story, turn)
        case "outcome":
            payment = story.payments[subject]
            payment.outcomes = payment.outcomes.after(deed.how) or payment.outcomes
        case "decline" if turn.request and turn.before.requests[turn.request.id] == "waiting":
            _warn(story, turn, "decline", subject, text=turn.request.step.verb)
        case "open_case" if f"@{turn.answer.body['case']}" not in turn.before.cases:
            _warn(story, turn, "open_case", f"@{turn.answer.body['case']}")
        case "take" if (subject, "owner") in turn.changes():
            _warn(story, turn, "take", subject)
        case "put_back":
            _end(story, subject, ["take"])
        case "unflag_mule" | "exempt":
            _end(story, subject, ["note", "decline"])
            story.cleared[subject] = turn.tick
        case "confirm" if judged:
            _end(story, subject, ("take", "reopen", "open_case"))
            _warn(story, turn, "confirm", subject)
            _pass_verdict(story, turn)
        case "false_alarm" if judged:
            _end(story, subject, ("note", "take", "reopen", "open_case", "confirm"))
            story.cleared[subject] = turn.tick
            _pass_verdict(story, turn)
        case "reopen" if judged:
            _end(story, subject, ["confirm"])
            _warn(story, turn, "reopen", subject)
            _pass_verdict(story, turn)


def _earlier_reports(story: Story, turn: Turn) -> list[Warned]:
    return [w for w in story.warnings if (w.kind, w.by, w.concerns[0]) == ("report", turn.step.who, turn.subject)]


def is_new_report(story: Story, turn: Turn) -> bool:
    """The same report again keeps its verdict, and one with new words is new."""
    why = story.why(turn.step, turn.tick)
    return all(report.text != why for report in _earlier_reports(story, turn))


def _report(story: Story, turn: Turn) -> None:
    if not is_new_report(story, turn):
        return
    why = story.why(turn.step, turn.tick)
    payee = story.payments[turn.subject].payee
    report = _warn(story, turn, "report", turn.subject, payee, f"@{turn.answer.body['case']}", text=why)
    report.payees_bank = turn.before.accounts[payee].get("bank")


def _pass_verdict(story: Story, turn: Turn) -> None:
    """On the reports of the case. A report that has a case of its own may be reached by that of its payee too."""
    alerts = [a for a in turn.after.alerts if a.case == turn.subject and a.kind in ("report", "reported")]
    payees = {story.payments[alert.transfer].payee for alert in alerts}
    for report in story.warnings:
        if report.kind != "report" or report.concerns[1] not in payees:
            continue
        surely = turn.subject in report.concerns and BLIND < report.tick < turn.page.tick
        if turn.deed.verb == "confirm":
            report.confirmed |= surely and report.state == "stands"
        elif turn.deed.verb == "reopen":
            report.confirmed = False
            report.state = "unsure" if report.state == "ended" else report.state
        elif report.state != "ended":
            report.state = "ended" if surely else "unsure"
