"""The second rule: under second approvals, one name loosens nothing but what the manual leaves to one."""

from collections.abc import Iterator

from .steps import ADMINS, BANKS, ROOT
from .story import Story, Turn, needs_second_name


def judge(story: Story, turn: Turn) -> Iterator[str]:
    step = turn.step
    if step.verb == "ghost" and turn.answer.taken:
        yield f"a {step.how['via']} is taken for a bank whose token was {step.how['token']}"
    if turn.rules["second_approval_from"] is None:
        return
    for what, needs_an_admin in _loosened(story, turn):
        if not turn.request or step.verb != "approve" or turn.request.askers == {step.who}:
            yield f"one name {what}, by {step.way}"
        elif needs_an_admin and step.who not in (*ADMINS, ROOT):
            yield f"an analyst's approval {what}"


def _loosened(story: Story, turn: Turn) -> Iterator[tuple[str, bool]]:
    """What has happened that needs a second name, and whether that must be an admin's."""
    before = turn.before.facts()
    for (name, what), value in turn.changes().items():
        if (what, value) == ("resolution", "release") and not turn.by_itself(name):
            if needs_second_name(turn.rules, story.payments[name]):
                yield "releases a large transfer", False
        elif (what, value) in (("mule", None), ("exempt", True), ("trusted", True)):
            yield f"{'sets' if value else 'removes'} the flag {what}", what == "trusted"
        elif what == "verdict" and name.startswith("@report") and _ends_reports(turn, name):
            yield "ends reports, or their confirmation", False
        elif what in ("bank", "customer", "country") and (name, what) in before:
            yield f"drops or changes an account's {what}", True
        elif what == "outcomes" and turn.deed.who not in (*BANKS, ROOT) and not turn.by_itself(name):
            was, now = (view.transfers[name]["money"] for view in (turn.before, turn.after))
            if now == "undone" != was:
                yield "undoes a transfer", True
            elif now == "paid" != was and needs_second_name(turn.rules, story.payments[name]):
                if _was_paid_before_the_return(story, turn):
                    continue
                yield "pays a large transfer", True


def _ends_reports(turn: Turn, case: str) -> bool:
    was, now = (view.cases[case]["confirmed_through"] for view in (turn.before, turn.after))
    return turn.deed.verb == "false_alarm" or bool(was and not now)


def _was_paid_before_the_return(story: Story, turn: Turn) -> bool:
    """To take a return back makes no stop a payment if the transfer would have been paid had it never been made."""
    file, then = turn.before.transfers[turn.subject], story.payments[turn.subject].outcomes.after(turn.deed.how)
    takes_back = turn.deed.how["outcome"] == "return_rejected"
    return takes_back and then is not None and then.money(file["decision"], file["resolution"]) == "paid"
