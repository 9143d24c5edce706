"""Money that passes through an account, under a new cluster's rules, by brute force. No story rejects a transfer."""

from collections.abc import Iterator
from decimal import Decimal
from itertools import islice
from typing import NamedTuple

from judge import Leg, World

DAY = 24 * 3600 * 10**6
PASS_MIN = Decimal(2000)
PASS_WINDOW = 3 * DAY
BUSY_WINDOW = 90 * DAY
MOST_PARTS = 64


def total(legs: list[Leg]) -> Decimal:
    return sum((leg.amount for leg in legs), Decimal(0))


class Span(NamedTuple):
    payment: Leg
    income: list[Leg]
    outgo: list[Leg]

    def passes_on(self) -> bool:
        return 80 * total(self.income) <= 100 * total(self.outgo) <= 110 * total(self.income) and self.gives(20)

    def gives(self, one_in: int) -> bool:
        return one_in * total([leg for leg in self.outgo if leg.payee == self.payment.payee]) >= total(self.income)

    def given_by(self, payer: str) -> Decimal:
        return total([leg for leg in self.income if leg.payer == payer])

    def is_funnel(self) -> bool:
        payers, payees = {leg.payer for leg in self.income}, {leg.payee for leg in self.outgo}
        return len(payers) >= max(4, 2 * len(payees)) and 2 * max(map(self.given_by, payers)) <= total(self.income)

    def feed(self) -> Leg:
        return max(self.income, key=lambda leg: (self.given_by(leg.payer), leg.time, leg.position))


class Passing(NamedTuple):
    world: World
    judged: Leg

    def proofs(self) -> Iterator[set[Leg]]:
        """The parts of each span that makes the finding hold."""
        return ({*span.income, *span.outgo} for span in self._large_spans())

    def strong_proofs(self) -> Iterator[set[Leg]]:
        for span in filter(self._is_unusual, self._large_spans()):
            parts = {*span.income, *span.outgo}
            if span.gives(5) and (self.world.pays_high_risk(self.judged) or span.is_funnel()):
                yield parts
            if span.gives(2):
                for before in filter(self._is_unusual, self._spans(span.feed())):
                    yield parts | {*before.income, *before.outgo}
                if gathered := self._gathered():
                    yield parts | {*gathered}

    def _large_spans(self) -> list[Span]:
        return [span for span in self._spans(self.judged) if total(span.income) >= PASS_MIN]

    def _spans(self, payment: Leg) -> list[Span]:
        account, start, least = payment.payer, payment.time - PASS_WINDOW, payment.amount / 50
        parts = self._legs(account, least, start, payment.time)
        spokes = (paid for paid in self.world.amounts_of_spokes(account, start, payment.time) if paid >= least)
        too_many = len(parts) + len(list(islice(spokes, MOST_PARTS + 1))) > MOST_PARTS
        if too_many or payment.payee == account or self.world.flagged(account, "exempt", self.judged.position):
            return []
        income = [leg for leg in parts if leg.payee == account and leg.time < payment.time]
        outgo = [leg for leg in parts if leg.payer == account]
        spans = (
            Span(payment, [leg for leg in income if leg.time >= since], [leg for leg in outgo if leg.time > since])
            for since in {leg.time for leg in income}
        )
        return [span for span in spans if span.passes_on()]

    def _is_unusual(self, span: Span) -> bool:
        account, time = span.payment.payer, span.payment.time
        legs = self._legs(account, span.payment.amount / 50, time - BUSY_WINDOW, time - PASS_WINDOW - 1)
        earlier = [leg for leg in legs if leg.payee == account]
        return len(earlier) <= MOST_PARTS and total(span.income) > total(earlier)

    def _gathered(self) -> list[Leg]:
        payee, time, half = self.judged.payee, self.judged.time, self.judged.amount / 2
        receipts = [leg for leg in self._legs(payee, half, time - BUSY_WINDOW, time) if leg.payee == payee]
        recent = [leg for leg in receipts if leg.time >= time - PASS_WINDOW]
        gathers = (
            not self.world.flagged(payee, "exempt", self.judged.position)
            and not any(paid >= half for paid in self.world.amounts_of_spokes(payee, time - BUSY_WINDOW, time))
            and len(receipts) <= MOST_PARTS
            and len({leg.payer for leg in recent}) >= 3
            and 2 * total(recent) > total(receipts)
        )
        return recent if gathers else []

    def _legs(self, account: str, least: Decimal, start: int, end: int) -> list[Leg]:
        legs = self.world.legs_of(account, self.judged.position)
        return [leg for leg in legs if leg.amount >= least and start <= leg.time <= end]
