"""Makes up a story step by step, from a seed and from what the cluster has shown so far."""

import random
from collections.abc import Iterator
from dataclasses import asdict, replace

from record import Json

from .steps import ACCOUNTS, ADMINS, ANALYSTS, BANKS, FLAGS, ROOT, Paging, Step
from .story import Story

# The first makes only weak rings, and the last needs a second approval. All can be cut into quarters.
AMOUNTS = (60, 800, 9000)
# More could make an account busy.
MOST_TRANSFERS = 8
OUTCOMES = ("settled", "rejected", *["returned"] * 5, *["return_rejected"] * 4)
ROWS = {"bank": BANKS, "customer": ("K", "K", "L"), "country": ("DE", "DE", "FR")}


class Author:
    def __init__(self, seed: str, story: Story) -> None:
        self._story, self._random = story, random.Random(seed)
        self._amount = self._random.choice(AMOUNTS)
        self._returns = 0

    def steps(self) -> Iterator[Step]:
        """Each story favours a few kinds of scene, so that it gets deep into them."""
        yield from self._opening()
        scenes = [self._stale, self._stale, self._blind, self._fresh, self._anything]
        scenes += [self._outcomes, self._verdicts, self._left_to_a_bank, self._halves, self._flags]
        weights = [self._random.choice((0.2, 1, 4)) for _ in scenes]
        for _ in range(self._random.randint(1, 14)):
            yield from self._random.choices(scenes, weights)[0]()
            yield from self._answer_a_request()
        yield self._race()

    def _race(self) -> Step:
        pick, waiting = self._random, self._story.waiting(self._story.view)
        steps = [replace(self._ending(), page="fresh") for _ in range(4)] + [self._banks_resolution()]
        steps += [Step(pick.choice(ADMINS), "approve", r.subject, "fresh", {"of": r.step.verb}) for r in waiting] * 3
        step = pick.choice(steps)
        who = pick.choice([name for name in ANALYSTS if name != step.who])
        notes = [Step(who, "note", on) for on in (self._transfer(), self._account(), self._case())]
        rival = pick.choice([*notes, Step(who, "report", self._transfer()), self._report()])
        return replace(step, how=step.how | {"beside": asdict(rival)})

    def _opening(self) -> Iterator[Step]:
        pick = self._random
        if pick.random() < 0.3:
            yield Step(ROOT, "row", "B", "fresh", {"bank": pick.choice(BANKS), "customer": "K", "country": "DE"})
        match pick.choice(("ring", "ring", "mule", "mule", "report", "report", "plain")):
            case "ring":
                yield from (self._pay(*ends) for ends in ("AB", "BC"))
                if pick.random() < 0.25:
                    yield from pick.choice((self._outcomes, self._halves, self._anything))()
                yield self._pay("C", "A")
            case "mule":
                yield Step(pick.choice(ANALYSTS), "flag_mule", "B", "fresh")
                yield from (self._pay(*ends) for ends in pick.sample(("AB", "CB", "BD", "DA"), 2))
            case "report":
                yield self._pay("A", "B")
                yield self._report()
                yield self._pay("C", "B")
            case "plain":
                yield from (self._pay(*ends) for ends in ("AB", "CB"))

    def _stale(self) -> Iterator[Step]:
        ending = self._ending()
        # A release that is refused for its objections leaves a page from which to overrule them.
        yield replace(ending, page="fresh" if ending.verb == "release" and self._chance(0.15) else "open")
        for _ in range(self._random.choice((1, 1, 1, 2))):
            yield self._warning(ending.who) if self._chance(0.85) else self._any_step()
        if "flag" in ending.how and self._chance(0.5):
            yield Step(self._staff(), self._random.choice(list(FLAGS)), ending.how["flag"], "fresh")
        yield replace(ending, page="kept")

    def _blind(self) -> Iterator[Step]:
        yield self._warning("")
        if self._chance(0.6):
            yield self._random.choice((self._pay, self._verdict, self._verdict, self._any_step))()
        yield replace(self._ending(), page="none")

    def _left_to_a_bank(self) -> Iterator[Step]:
        verbs = self._random.sample(
            ("take", "take", "note", "confirm", "false_alarm"), self._random.choice((0, 1, 1, 2))
        )
        case = self._case()
        yield from (Step(self._staff(), verb, case, "fresh") for verb in verbs)
        if self._chance(0.6):
            yield self._pay(payee="B")
        yield self._banks_resolution()

    def _fresh(self) -> Iterator[Step]:
        yield replace(self._ending(), page="fresh")

    def _verdicts(self) -> Iterator[Step]:
        yield self._verdict()
        if self._chance(0.6):
            yield self._report(again=True)
        yield self._pay(payee="B")

    def _outcomes(self) -> Iterator[Step]:
        transfer = self._transfer()
        for _ in range(self._random.randint(1, 4)):
            yield self._outcome(transfer)
            if self._chance(0.3):
                yield from self._answer_a_request()

    def _halves(self) -> Iterator[Step]:
        """Returns and their approvals in any order, and then a payment that may close a ring through them."""
        transfer = self._transfer()
        for _ in range(self._random.randint(2, 4)):
            step = self._outcome(transfer, ("returned", "returned", "return_rejected"))
            yield replace(step, how=step.how | {"quarters": 2}) if step.how["outcome"] == "returned" else step
        while asked := [r for r in self._story.waiting(self._story.view) if r.step.verb == "outcome"][-1:]:
            who = next(admin for admin in ADMINS if admin not in asked[0].askers or admin == ADMINS[-1])
            yield Step(who, "approve", asked[0].subject, "fresh", {"of": "outcome"})
            if self._chance(0.5):
                break
        yield self._pay("C", "A")

    def _flags(self) -> Iterator[Step]:
        declined = [r for r in self._story.requests if self._story.view.requests[r.id] in ("declined", "forgotten")]
        if declined and self._chance(0.7):
            yield replace(self._random.choice(declined).step, who=self._staff(), page="none")
        elif self._chance(0.5):
            yield self._flag()
        else:
            yield Step(self._staff(), self._random.choice(list(FLAGS)), self._account(), "fresh")

    def _anything(self) -> Iterator[Step]:
        yield self._any_step()

    def _answer_a_request(self) -> Iterator[Step]:
        waiting = self._story.waiting(self._story.view)
        if not waiting or self._chance(0.2):
            return
        request = self._random.choice(waiting)
        who = self._random.choice((*ANALYSTS, *ADMINS, *ADMINS))
        answer = Step(who, "approve", request.step.on, self._paging(), {"of": request.step.verb})
        if self._chance(0.25):
            yield replace(answer, verb="decline")
            while self._chance(0.6):
                yield replace(request.step, who=self._staff(), page="none" if self._chance(0.8) else "fresh")
        elif self._chance(0.5):
            yield replace(answer, page="open")
            yield self._outcome(request.subject) if request.step.verb == "outcome" else self._warning(who)
            yield replace(answer, page="kept" if self._chance(0.7) else self._paging())
        else:
            yield answer

    def _ending(self) -> Step:
        """Something that lets money go or ends a protection, with no page yet."""
        pick, view, who = self._random, self._story.view, self._staff()
        steps = [Step(who, pick.choice(("exempt", "exempt", "trust")), self._account())]
        steps += [Step(who, "unflag_mule", name) for name in ACCOUNTS if view.has(name, "mule")] * 2
        if self._chance(0.15):
            steps = [replace(step, who=pick.choice(ADMINS), how={"via": "flags"}) for step in steps]
        if any(map(view.waits, view.transfers)):
            how = {"anyway": True} if self._chance(0.5) else {}
            steps += [Step(who, "release", self._transfer(waiting=True), how=how)] * 3
        if view.cases:
            case = self._case()
            steps += [Step(who, "false_alarm", case), Step(who, "false_alarm", case, how={"resolve": True})]
            steps += [Step(who, "release_all", case, how={"via": "preview"} if self._chance(0.6) else {})]
            steps += [self._verdict()]
        return pick.choice(steps)

    def _warning(self, but: str) -> Step:
        pick, view = self._random, self._story.view
        who = pick.choice([name for name in ANALYSTS if name != but])
        steps = [
            Step(who, "note", self._transfer()),
            Step(who, "note", self._account()),
            self._report(),
            self._report(),
        ]
        steps += [
            pick.choice((self._flag(), self._flag(), self._pay(), Step(who, "unexempt", self._account(), "fresh")))
        ]
        if view.cases:
            steps += [Step(who, "note", self._case())]
            steps += [Step(who, pick.choice(("take", "take", "confirm", "reopen")), self._case(), "fresh")]
        return pick.choice(steps)

    def _verdict(self) -> Step:
        verb = self._random.choice(("confirm", "confirm", "false_alarm", "false_alarm", "reopen"))
        how: Json = {"resolve": True} if verb != "reopen" and self._chance(0.3) else {}
        how |= {"flag": self._account()} if verb == "confirm" and self._chance(0.4) else {}
        return Step(self._staff(), verb, self._case(), "fresh", how)

    def _any_step(self) -> Step:
        pick, anyone = self._random, self._random.choice((*ANALYSTS, *ADMINS, *BANKS, ROOT))
        row = {key: pick.choice(values) for key, values in ROWS.items() if self._chance(0.75)}
        ghost = {
            "token": pick.choice(("never", "asked for", "declined", "withdrawn")),
            "via": pick.choice(("switch", "rule")),
        }
        weak = [alert for alert in self._story.view.alerts if not alert.strong]
        steps = [
            self._pay(),
            self._warning(""),
            self._verdict(),
            self._banks_resolution(),
            self._outcome(self._transfer()),
            replace(pick.choice((self._ending(), self._outcome(self._transfer()))), who=anyone, page="none"),
            Step(self._staff(), "reject", self._transfer(waiting=True), self._paging()),
            Step(self._staff(), pick.choice(("take", "put_back", "reject_all")), self._case(), self._paging()),
            Step(self._staff(), pick.choice(list(FLAGS)), self._account(), self._paging()),
            Step(pick.choice(ADMINS), "row", "B", "fresh", row),
            Step(pick.choice(ADMINS), "ghost", "A", how=ghost),
            *(Step(self._staff(), "open_case", alert.transfer, how={"kind": alert.kind}) for alert in weak[-1:]),
        ]
        return pick.choice(steps)

    def _pay(self, payer: str = "", payee: str = "") -> Step:
        payee = payee or self._account()
        payer = payer or self._random.choice([name for name in ACCOUNTS if name != payee])
        amount = self._amount if self._chance(0.9) else self._random.choice(AMOUNTS)
        number = min(len(self._story.payments) + 1, MOST_TRANSFERS)
        how = {"payer": payer, "payee": payee, "amount": amount}
        return Step(self._random.choice(BANKS[:2]), "pay", f"T{number}", how=how)

    def _report(self, again: bool = False) -> Step:
        earlier = [warning for warning in self._story.warnings if warning.kind == "report"]
        transfer = self._transfer()
        who = self._random.choice((self._bank(transfer), self._bank(transfer), *self._random.choices(BANKS), "cy"))
        if again and earlier:
            report = self._random.choice(earlier)
            who, transfer = report.by, report.concerns[0]
        return Step(who, "report", transfer, how={"words": self._random.randint(1, 3)})

    def _flag(self) -> Step:
        if self._chance(0.3):
            return Step(self._random.choice((*ADMINS, *BANKS)), "flag_mule", self._account(), how={"via": "flags"})
        return Step(self._staff(), "flag_mule", self._account(), "fresh")

    def _banks_resolution(self) -> Step:
        transfer = self._transfer(waiting=True) if self._chance(0.5) else f"T{len(self._story.payments)}"
        how = {"switch": True} if self._chance(0.2) else {}
        return Step(self._bank(transfer), "release" if self._chance(0.85) else "reject", transfer, how=how)

    def _outcome(self, transfer: str, outcomes: tuple[str, ...] = OUTCOMES) -> Step:
        pick, payment = self._random, self._story.payments.get(transfer)
        # Returns that came two in a message have no ids by which to take them back.
        returns = payment.outcomes.returns if payment else {}
        named = [name for name in returns if not name.endswith("b") and f"{name}b" not in returns]
        outcome = pick.choice([outcome for outcome in outcomes if named or outcome != "return_rejected"])
        how: Json = {"outcome": outcome} | ({"via": "ndjson"} if self._chance(0.2) else {})
        who = pick.choice((self._bank(transfer), self._bank(transfer), *ADMINS, ROOT))
        if outcome == "return_rejected":
            how["id"] = pick.choice(named)
        elif outcome == "returned":
            self._returns += 1
            how |= {"id": f"R{self._returns}"} | (
                {"quarters": pick.choice((1, 2, 2, 2, 3))} if self._chance(0.75) else {}
            )
            if self._chance(0.35):
                how |= {"via": "pacs.004", "charges": pick.choice((0, 1, 1))}
                how |= (
                    {"twice": True}
                    if not returns and how.get("quarters") == 2 and who not in ADMINS and self._chance(0.4)
                    else {}
                )
        return Step(who, "outcome", transfer, how=how)

    def _transfer(self, waiting: bool = False) -> str:
        view = self._story.view
        names = [name for name in view.transfers if not waiting or view.waits(name)]
        return self._random.choice(names or list(view.transfers) or ["T1"])

    def _bank(self, transfer: str) -> str:
        return self._story.payments[transfer].bank if transfer in self._story.payments else BANKS[0]

    def _case(self) -> str:
        names = [f"{alert.kind}@{alert.transfer}" for alert in self._story.view.alerts if alert.case]
        return self._random.choice(names or ["ring@T3"])

    def _account(self) -> str:
        """Most stories are about B."""
        return self._random.choice((*ACCOUNTS, "B", "B", "B"))

    def _staff(self) -> str:
        return self._random.choice((*ANALYSTS, *ANALYSTS, *ADMINS))

    def _paging(self) -> Paging:
        return "fresh" if self._chance(0.7) else "none"

    def _chance(self, share: float) -> bool:
        return self._random.random() < share
