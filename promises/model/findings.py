"""What casework must do to later checks: flags, reports, trust and undone legs show in the next transfer's alerts."""

from collections.abc import Iterator

from .steps import ACCOUNTS, STAFF
from .story import Story, Turn


def judge(story: Story, turn: Turn) -> Iterator[str]:
    payment, view = story.payments[turn.subject], turn.before
    strong = {alert.kind for alert in turn.after.alerts_of(turn.subject) if alert.strong}
    # For each reason, whether it surely applies, and whether it may.
    bounds = {
        "mule": (view.has(payment.payee, "mule"),) * 2,
        "from_mule": (view.has(payment.payer, "mule"),) * 2,
        "reported": _reported(story, turn),
        "ring": (_closes_a_strong_ring(story, turn, after=True), _closes_a_strong_ring(story, turn, after=False)),
    }
    for reason, (surely, maybe) in bounds.items():
        if surely and payment.action(reason) != "off" and reason not in strong:
            yield f"a payment lacks the reason {reason}"
        if not maybe and reason in strong:
            yield f"a payment has the reason {reason} with no ground"


def _reported(story: Story, turn: Turn) -> tuple[bool, bool]:
    payee = story.payments[turn.subject].payee
    if turn.before.has(payee, "exempt"):
        return False, False
    row_bank = turn.before.accounts[payee].get("bank")
    possible = [w for w in story.warnings if w.kind == "report" and payee in w.concerns and w.state != "ended"]
    sure = [report for report in possible if report.state == "stands"]
    name = story.client.name
    surely = any(r.by in STAFF or r.confirmed or name(r.by) == row_bank == r.payees_bank for r in sure)
    maybe = any(r.by in STAFF or name(r.by) in (row_bank, r.payees_bank) for r in possible)
    maybe |= bool(possible) and any(warning.kind == "confirm" for warning in story.warnings)
    return surely or len({r.by for r in sure}) > 1, maybe or len({r.by for r in possible}) > 1


def _closes_a_strong_ring(story: Story, turn: Turn, after: bool) -> bool:
    """A story has too few transfers to make an account busy, and its amounts are equal or far apart.

    Expiry may have rejected a leg in this very tick, so the legs are judged both before and `after` it.
    """
    last, view = story.payments[turn.subject], turn.after if after else turn.before
    legs = [
        story.payments[name]
        for name in turn.before.transfers
        if view.transfers[name]["money"] != "undone" and story.payments[name].outcomes.whole == last.outcomes.whole
    ]

    def leads_on(path: list[str], tick: int) -> bool:
        if path[-1] == last.payer:
            return len(path) >= 3 and not all(view.has(account, "trusted") for account in path)
        onward = (leg for leg in legs if leg.payer == path[-1] and leg.tick > tick and leg.payee not in path)
        return len(path) < len(ACCOUNTS) and any(leads_on([*path, leg.payee], leg.tick) for leg in onward)

    return last.outcomes.whole >= int(last.rules["min_amounts"]["ring"]) and leads_on([last.payee], -1)
