"""Which warnings and objections bear on a transfer, a case or an account. Only those that surely do are listed."""

import json
from collections.abc import Iterable

from .steps import sort_of
from .story import BLIND, Page, Story, Warned
from .view import Alert, View

# These stop an action that was sent with no page. A release is also stopped by all that came since its transfer.
LASTING = ("note", "decline")
# These are said in words, which a page must show.
WORDED = ("note", "report")
# A 409 with `despite` lists these.
OBJECTING = ("flag", "confirm", "decline", "reopen", "open_case")
OF_THE_PAYEE = ("mule", "report", "reported")


def accounts_of(story: Story, view: View, transfer: str) -> set[str]:
    payment = story.payments[transfer]
    return {payment.payer, payment.payee}.union(*(alert.accounts for alert in view.alerts_of(transfer)))


def around_transfer(story: Story, view: View, transfer: str) -> set[str]:
    cases = {alert.case for alert in view.alerts if alert.case and transfer in alert.legs}
    return {transfer}.union(cases, accounts_of(story, view, transfer), *(a.legs for a in view.alerts_of(transfer)))


def around_case(case: str, closed: Iterable[Alert]) -> set[str]:
    return {case}.union(*(alert.legs | alert.accounts for alert in closed))


def around_account(story: Story, view: View, account: str) -> set[str]:
    """Its cases as a mule or a reported payee, and the transfers that its flags and reports stopped."""
    own = [alert for alert in view.alerts if alert.case and account_of_case(story, alert) == account]
    return {account} | {alert.case for alert in own if alert.case} | {alert.transfer for alert in own}


def account_of_case(story: Story, alert: Alert) -> str | None:
    payment = story.payments[alert.transfer]
    if alert.kind == "near_mule":
        return None
    return {"from_mule": payment.payer}.get(alert.kind, payment.payee if alert.kind in OF_THE_PAYEE else None)


def warnings(story: Story, subject: str, around: set[str], verb: str) -> list[Warned]:
    """Those that stand against ending a protection of the subject with that verb."""
    found = []
    for warning in story.warnings:
        if warning.state != "stands" or warning.tick < story.cleared.get(subject, BLIND):
            continue
        if warning.kind == "decline":
            bears = (warning.concerns[0], warning.text) == (subject, verb)
        elif warning.kind in ("take", "reopen", "open_case", "unexempt"):
            watched = any(alert.watched for alert in story.view.alerts if alert.case == warning.concerns[0])
            bears = verb == "release" and not watched and not around.isdisjoint(warning.concerns)
        else:
            bears = not around.isdisjoint(warning.concerns)
        if bears:
            found.append(warning)
    return found


def unseen(story: Story, warning: Warned, page: Page, subject: str) -> str | None:
    """Says how a page missed it, if it did."""
    payment = story.payments.get(subject)
    if warning.kind in OBJECTING and warning.tick < page.warned:
        return None
    if page.tick == BLIND:
        newer = payment is not None and warning.tick > payment.tick
        if warning.kind == "report":
            # A payment's check has weighed the reports before it, and a case of reports is about its first.
            first = next(w for w in story.warnings if w.kind == "report" and w.concerns[2] == warning.concerns[2])
            return "no page" if (newer if payment else warning is not first or subject != first.concerns[2]) else None
        return "no page" if warning.kind in LASTING or (newer and warning.kind != "confirm") else None
    if warning.tick > page.tick:
        return "a stale page"
    # A later alert may have tied older words to the subject.
    if warning.kind in WORDED and page.alerts == len(story.view.alerts) and not _shows(story, page, warning):
        return "a page that hid it"
    return None


def _shows(story: Story, page: Page, warning: Warned) -> bool:
    """A report against an account may be listed by its transfer alone."""
    listed = json.dumps({"transfer": story.id(warning.concerns[0])}, separators=(",", ":"))[1:-1]
    return warning.text in page.text or (warning.kind == "report" and listed in page.text)


def describe(story: Story, warning: Warned, subject: str, around: set[str]) -> str:
    said_of = warning.concerns[0]
    if warning.kind == "report" and around.isdisjoint(warning.concerns[::2]):
        payee = story.payments[subject].payee if subject in story.payments else subject
        return f"a report against {'its payee' if payee == warning.concerns[1] else 'another of its accounts'}"
    kind = "flag's row" if (warning.kind, warning.text) == ("flag", "row") else warning.kind
    return f"a {kind} on {'it' if said_of == subject else 'a related ' + sort_of(said_of)}"


def objections(story: Story, view: View, transfer: str) -> frozenset[str]:
    """Each is a ground, and after a colon what it comes from."""
    payment, found = story.payments[transfer], set()
    own_cases = {alert.case for alert in view.alerts_of(transfer)}
    for alert in view.alerts:
        if transfer in alert.legs and view.is_confirmed(alert):
            found.add(f"confirmed fraud:{alert.case}")
        elif transfer in alert.legs and view.is_open(alert) and not alert.watched and alert.case not in own_cases:
            found.add(f"an open case:{alert.case}")
    if view.has(payment.payer, "mule"):
        found.add("a payer that is a mule:")
    for warning in story.warnings:
        if (warning.kind, warning.concerns[0], warning.state) == ("flag", payment.payee, "stands"):
            if warning.tick > payment.tick and view.has(payment.payee, "mule"):
                found.add("a payee that was flagged since:")
    for request in story.requests:
        state = view.requests.get(request.id)
        if (request.subject, request.step.verb, state) == (transfer, "release", "declined"):
            found.add("a declined release:")
        if (request.subject, request.step.verb, state) == (transfer, "outcome", "waiting"):
            if (then := payment.outcomes.after(request.step.how)) and then.undone:
                found.add("a request to undo it:")
    return frozenset(found)
