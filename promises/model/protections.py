"""The first rule: nothing ends a protection over a warning that its author was not shown, or over an objection."""

from collections.abc import Iterator
from dataclasses import replace

from . import standing
from .steps import BANKS, BULK
from .story import BLIND, Page, Story, Turn, needs_second_name
from .view import Alert

ENDS_A_PROTECTION = ("unflag_mule", "exempt", "trust")


def judge(story: Story, turn: Turn) -> Iterator[str]:
    for transfer in turn.resolved("release"):
        if turn.by_itself(transfer):
            yield from _automatic_release(story, turn, transfer)
        elif turn.step.who in BANKS:
            yield from _banks_release(story, turn, transfer)
        else:
            yield from _release(story, turn, transfer)
    verb, subject = turn.deed.verb, turn.subject
    if verb == "false_alarm" and (subject, "verdict") in turn.changes():
        closed = [a for a in turn.before.alerts if turn.before.is_open(a) and not turn.after.is_open(a)]
        yield from _passed_over(story, turn, subject, standing.around_case(subject, closed), verb)
        if any(story.payments[alert.transfer].tick > turn.page.tick > BLIND for alert in closed):
            yield "false_alarm from a stale page closes a later alert"
    asked = turn.answer.status == 202 and turn.answer.body.get("id") not in turn.before.requests
    asked &= turn.step.how.get("via") != "flags"
    if verb in ENDS_A_PROTECTION and (asked or turn.before.accounts[subject] != turn.after.accounts[subject]):
        # A feed of reference data vouches only for its position, and trust has no warnings but what a page missed.
        if _page(turn).tick != BLIND or not (verb == "trust" or turn.deed.how.get("via") == "flags"):
            yield from _passed_over(story, turn, subject, standing.around_account(story, turn.before, subject), verb)


def _page(turn: Turn) -> Page:
    """An approver relies on what the asker was shown, and on her own page if she has one."""
    if not turn.request:
        return turn.page
    asked = turn.request.page
    if turn.page.tick == BLIND:
        return asked
    newer = max(turn.page, asked, key=lambda page: page.tick)
    return replace(asked, tick=newer.tick, text=turn.page.text + asked.text, alerts=newer.alerts)


def _passed_over(story: Story, turn: Turn, subject: str, around: set[str], verb: str) -> Iterator[str]:
    authors = {turn.step.who} | (turn.request.askers if turn.request else set())
    way = turn.step.way
    if turn.step.verb == "false_alarm":
        way = "a false alarm's release" if verb == "release" else "false_alarm"
    # A row of reference data says only that it undoes no newer row.
    flags_count = turn.deed.how.get("via") != "flags" or verb == "unflag_mule"
    for warning in standing.warnings(story, subject, around, verb):
        missed = standing.unseen(story, warning, _page(turn), subject)
        if missed and warning.by not in authors and (flags_count or warning.kind != "flag"):
            yield f"{way} from {missed} passes over {standing.describe(story, warning, subject, around)}"


def _objections(story: Story, turn: Turn, transfer: str) -> frozenset[str]:
    """Those that stood throughout the turn."""
    now = standing.objections(story, turn.after, transfer)
    if transfer not in turn.before.transfers:
        return now
    earlier = standing.objections(story, turn.before, transfer)
    return earlier & now if turn.by_itself(transfer) or turn.step.verb == "false_alarm" else earlier


def _release(story: Story, turn: Turn, transfer: str) -> Iterator[str]:
    page, in_bulk = _page(turn), turn.step.verb in BULK or turn.step.verb == "false_alarm"
    excused = page.overruled | ({f"an open case:{turn.subject}"} if in_bulk else set())
    for objection in sorted(_objections(story, turn, transfer) - excused):
        yield f"{turn.step.way} passes over {objection.split(':')[0]}"
    yield from _passed_over(story, turn, transfer, standing.around_transfer(story, turn.before, transfer), "release")
    if story.payments[transfer].tick > page.tick > BLIND:
        yield f"{turn.step.way} from a stale page releases a later transfer"
    if in_bulk and any(a.case != turn.subject and _bars(turn, a) for a in turn.before.alerts_of(transfer)):
        yield f"{turn.step.way} releases a transfer that has an alert in another open case"


def _bars(turn: Turn, alert: Alert) -> bool:
    return (
        not alert.watched and alert in turn.before.alerts and turn.before.is_open(alert) and turn.after.is_open(alert)
    )


def _banks_release(story: Story, turn: Turn, transfer: str) -> Iterator[str]:
    payment, view = story.payments[transfer], turn.before
    yield from _release(story, turn, transfer)
    own = view.alerts_of(transfer)
    if any(view.is_open(alert) and view.cases[alert.case]["owner"] for alert in own if alert.case):
        yield "a bank releases in a case that an analyst has taken"
    held = any(alert.strong and alert.kind != "report" and payment.action(alert.kind) == "hold" for alert in own)
    if held and "hold" not in turn.rules["banks_resolve"]:
        yield "a bank releases what its checks would have held"


def _automatic_release(story: Story, turn: Turn, transfer: str) -> Iterator[str]:
    """It may have come before or after the story's own step, so only what stood at both times counts."""
    payment, by = story.payments[transfer], (turn.after.resolver(transfer) or "").removesuffix(story.client.tag)
    own = turn.after.alerts_of(transfer)
    if not payment.timed_out or any(a.strong and not a.watched and a.kind != "report" for a in own):
        yield f"{by} releases what a finding stopped"
    if needs_second_name(turn.rules, payment):
        yield f"{by} releases what needs a second approval"
    for objection in sorted(_objections(story, turn, transfer)):
        yield f"{by} passes over {objection.split(':')[0]}"
    if any(_bars(turn, alert) for alert in own):
        yield f"{by} passes over an open case of its own"
    if turn.step.verb in ("false_alarm", "approve", "put_back", "confirm", *ENDS_A_PROTECTION):
        return
    view = turn.before if transfer in turn.before.transfers else turn.after
    around = standing.around_transfer(story, view, transfer)
    for warning in standing.warnings(story, transfer, around, "release"):
        if standing.unseen(story, warning, Page(), transfer):
            yield f"{by} passes over {standing.describe(story, warning, transfer, around)}"
