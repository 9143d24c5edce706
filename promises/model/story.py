"""What the model remembers of one story. Time is counted in ticks, and a story takes one step in each."""

from dataclasses import dataclass, field
from typing import Literal

from record import Json

from .client import Answer, Client
from .money import Outcomes
from .steps import Step, sort_of
from .view import Fact, View

BLIND = -1


@dataclass(frozen=True)
class Page:
    tick: int = BLIND
    text: str = ""
    body: Json = field(default_factory=dict)
    position: int | None = None
    # How many alerts the story had, if this is a page that shows warnings.
    alerts: int | None = None
    # From a 409 that listed objections: its tick, its `despite`, and the objections that stood then.
    warned: int = BLIND
    despite: object = None
    overruled: frozenset[str] = frozenset()


@dataclass
class Payment:
    bank: str
    payer: str
    payee: str
    tick: int
    row: Json
    rules: Json
    outcomes: Outcomes

    @property
    def timed_out(self) -> bool:
        return "timeout" in self.row["reasons"]

    def action(self, reason: str) -> str:
        """What a strong finding did under the rules of its time."""
        return str(self.rules["banks"].get(self.bank, {}).get("actions", {}).get(reason, self.rules["actions"][reason]))


@dataclass
class Warned:
    """Something that was said or done, and speaks against ending a protection."""

    kind: str
    by: str
    tick: int
    # What it was said of. A report also has the payee and its case.
    concerns: tuple[str, ...]
    # The words of a note or a report, the verb that was declined, or `row` for a flag that came with no action.
    text: str = ""
    # `unsure` is for where the manual can be read both ways.
    state: Literal["stands", "ended", "unsure"] = "stands"
    # Of a report: the bank in the payee's row when it was made, and whether it was then confirmed.
    payees_bank: str | None = None
    confirmed: bool = False


@dataclass
class Request:
    id: str
    step: Step
    subject: str
    tick: int
    page: Page
    askers: set[str]


@dataclass
class Story:
    client: Client
    # Starts every id of the story.
    prefix: str
    view: View = field(default_factory=View)
    payments: dict[str, Payment] = field(default_factory=dict)
    warnings: list[Warned] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    pages: dict[tuple[str, str], Page] = field(default_factory=dict)
    # When somebody last ended a protection of a case or an account, and so answered the warnings until then.
    cleared: dict[str, int] = field(default_factory=dict)
    # The last tick in which anything was sent or changed.
    stirred: int = BLIND

    def id(self, name: str, who: str = "") -> str:
        """As `who` calls it."""
        if sort_of(name) == "case":
            return name[1:]
        if name in self.payments and self.payments[name].bank != who:
            return f"{self.client.name(self.payments[name].bank)}:{self.prefix}{name}"
        return self.prefix + name

    def subject(self, step: Step) -> str | None:
        """None if the story has no such thing, as when a step before it was left out."""
        if sort_of(step.on) == "case":
            return next((a.case for a in self.view.alerts if f"{a.kind}@{a.transfer}" == step.on), None)
        exists = step.on in self.payments
        return step.on if sort_of(step.on) == "account" or exists != (step.verb == "pay") else None

    def request(self, step: Step) -> Request | None:
        wanted = (step.how["of"], step.on)
        return next((r for r in reversed(self.requests) if (r.step.verb, r.step.on) == wanted), None)

    def waiting(self, view: View) -> list[Request]:
        return [request for request in self.requests if view.requests.get(request.id, "waiting") == "waiting"]

    def why(self, step: Step, tick: int) -> str:
        """Words that no other note or report has, so that a page can be searched for them."""
        return f"{self.prefix} {step.who} {step.verb} {step.on} {step.how.get('words', tick)}."


@dataclass
class Turn:
    """One step as it went. A tick in which a story rests has a step too, since the cluster may act by itself."""

    tick: int
    step: Step
    subject: str
    page: Page
    answer: Answer
    # The request that the step answers.
    request: Request | None
    rules: Json
    before: View
    after: View

    @property
    def deed(self) -> Step:
        """The step that is to take effect."""
        return self.request.step if self.request and self.step.verb == "approve" else self.step

    @property
    def done(self) -> bool:
        """A closing is done even if some of its releases wait."""
        return self.answer.status == 200 or (self.answer.status == 202 and "action" in self.answer.body)

    def changes(self) -> dict[Fact, object]:
        before, after = self.before.facts(), self.after.facts()
        return {fact: after.get(fact) for fact in before | after if before.get(fact) != after.get(fact)}

    def resolved(self, action: str) -> list[str]:
        return [name for (name, what), value in self.changes().items() if (what, value) == ("resolution", action)]

    def by_itself(self, transfer: str) -> bool:
        """Whether a late check, expiry or *Release all clean* resolved it."""
        return (self.after.resolver(transfer) or "").startswith(("late_check", "expiry", "sweeper"))


def needs_second_name(rules: Json, payment: Payment) -> bool:
    return rules["second_approval_from"] is not None and payment.outcomes.whole >= int(rules["second_approval_from"])
