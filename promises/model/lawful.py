"""The other side: what the manual allows succeeds from a fresh page, and what a role may not do is refused."""

from collections.abc import Iterator

from . import standing
from .steps import ADMINS, ANALYSTS, BANKS, CLOSINGS, FLAGS, ROOT, STAFF, sort_of
from .story import Story, Turn, needs_second_name
from .view import VERDICTS

NEVER_WAITS = ("note", "report", "reject", "reject_all", "take", "confirm", "flag_mule", "unexempt", "distrust")


def judge(story: Story, turn: Turn) -> Iterator[str]:
    step, answer = turn.step, turn.answer
    if not answer.status:
        return
    if not _has_the_right(story, turn):
        if answer.taken:
            yield f"{step.way} is taken from one who has no right to it"
    elif not answer.taken and _must_succeed(story, turn):
        yield f"a lawful {step.way} gets {answer.status}"
    elif answer.status == 202 and not _may_wait(story, turn):
        yield f"{step.way} waits for a second name that it does not need"


def _has_the_right(story: Story, turn: Turn) -> bool:
    step, view = turn.step, turn.before
    if step.verb == "pay" or step.who in (*ADMINS, ROOT):
        return True
    if step.who in ANALYSTS:
        return step.verb not in ("outcome", "row") and step.how.get("via") != "flags"
    if sort_of(turn.subject) == "account":
        own = view.accounts[turn.subject].get("bank") == story.client.name(step.who)
        return own and step.way == "a bank's flag_mule flags" and not view.has(turn.subject, "exempt")
    payment = story.payments.get(turn.subject)
    if payment is None:
        return False
    if step.who != payment.bank:
        return step.verb == "report" and view.accounts[payment.payee].get("bank") == story.client.name(step.who)
    if step.verb in ("release", "reject"):
        resent = not view.waits(turn.subject) or turn.by_itself(turn.subject)
        return resent or payment.row["decision"] in turn.rules["banks_resolve"]
    return step.verb in ("report", "outcome")


def _may_wait(story: Story, turn: Turn) -> bool:
    step = turn.step
    if turn.rules["second_approval_from"] is None or step.who in BANKS or step.verb in NEVER_WAITS:
        return False
    if step.verb in ("false_alarm", "reopen") and not step.how.get("resolve"):
        return turn.subject.startswith("@report")
    if step.verb == "release":
        return needs_second_name(turn.rules, story.payments[turn.subject])
    return (step.who, step.verb) != (ROOT, "outcome")


def _must_succeed(story: Story, turn: Turn) -> bool:
    step, subject, view = turn.step, turn.subject, turn.before
    if any(turn.by_itself(name) for name, what in turn.changes() if what == "resolution"):
        return False
    match step.verb:
        case "pay" | "note":
            return sort_of(subject) != "account" or bool(view.accounts[subject])
        case "report":
            return step.who in (*STAFF, story.payments[subject].bank)
        case "outcome":
            payment = story.payments[subject]
            return payment.outcomes.after(step.how) not in (None, payment.outcomes) and not _has_requests(story, turn)
        case "reject" if step.who in BANKS:
            return view.waits(subject)
        case "release" if step.who in BANKS:
            return is_clean(story, turn, subject) and not _would_be_held(story, turn)
    if step.page != "fresh":
        return False
    match step.verb:
        case "reject":
            return view.waits(subject)
        case "release":
            return view.waits(subject) and (step.how.get("anyway", False) or not turn.page.body.get("objections"))
        case "take":
            return view.cases[subject]["status"] == "open" and not view.cases[subject]["owner"]
        case "put_back":
            return bool(view.cases[subject]["owner"] == story.client.name(step.who))
        case "reopen":
            return bool(view.cases[subject]["status"] != "open")
        case verb if verb in CLOSINGS:
            named = {account for a in view.alerts if a.case == subject and view.is_open(a) for account in a.accounts}
            releases_fraud = verb == "false_alarm" and view.cases[subject].get("confirmed_through")
            return (
                view.cases[subject]["status"] == "open"
                and step.how.get("flag") in (None, *named)
                and not releases_fraud
            )
        case verb if verb in FLAGS:
            shows_all = "seen" in turn.page.body or not story.warnings
            return shows_all and view.has(subject, FLAGS[verb][0]) != FLAGS[verb][1]
        case "approve" | "decline" if turn.request:
            request = turn.request
            entitled = step.who in (*ADMINS, ROOT) or request.step.verb in (
                "release",
                "unflag_mule",
                "exempt",
                *VERDICTS,
            )
            untouched = story.stirred == request.tick and request.page.tick == request.tick
            answerable = step.verb == "decline" or (untouched and step.who not in request.askers)
            return view.requests[request.id] == "waiting" and entitled and answerable
    return step.verb == "row"


def _has_requests(story: Story, turn: Turn) -> bool:
    return any(request.subject == turn.subject for request in story.waiting(turn.before))


def _would_be_held(story: Story, turn: Turn) -> bool:
    payment = story.payments[turn.subject]
    kinds = [alert.kind for alert in turn.before.alerts_of(turn.subject) if alert.strong and alert.kind != "report"]
    return payment.timed_out and any(payment.action(kind) == "hold" for kind in kinds)


def is_clean(story: Story, turn: Turn, transfer: str) -> bool:
    """Whether it waits, needs one name, and nothing at all was said against it."""
    view, payment = turn.before, story.payments[transfer]
    cited = any(transfer in alert.legs and alert.transfer != transfer for alert in view.alerts)
    since = any(warning.tick > payment.tick or warning.kind != "flag" for warning in story.warnings)
    spoken = since or cited or story.requests or standing.objections(story, view, transfer)
    return view.waits(transfer) and not spoken and not needs_second_name(turn.rules, payment)
