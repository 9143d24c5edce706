"""Which findings are strong by brute force. No story rejects a transfer that bears on another."""

from collections.abc import Iterator
from decimal import Decimal
from itertools import chain, islice, pairwise, product
from typing import NamedTuple

from judge import Leg, World
from passing import Passing
from record import Json

HOUR = 3600 * 10**6
BUSY_LIMIT = 5
BUSY_WINDOW = 90 * 24 * HOUR
RECENT_WINDOW = 7 * 24 * HOUR
MULE_MONEY = Decimal(1000)
MOST_HOLDERS = 10
RIVAL_LIMIT = 10

Step = Leg | str


class Findings(NamedTuple):
    """Named as in a row. The watched ones are strong too."""

    reasons: list[str]
    weak_reasons: list[str]
    watched_reasons: list[str]

    @staticmethod
    def of(row: Json) -> "Findings":
        return Findings(row["reasons"], row["weak_reasons"], row.get("watched_reasons", []))


class Grader(NamedTuple):
    world: World
    judged: Leg

    def findings(self) -> Findings:
        reasons, rules = self.world.reasons(self.judged), self.judged.rules
        reasons += ["pass_through"] if any(Passing(self.world, self.judged).proofs()) else []
        found = Findings([], [], [])
        for reason in (reason for reason in reasons if rules.actions[reason] != "off"):
            if self.judged.amount < rules.floors.get(reason, 0) or not self._is_strong(reason):
                found.weak_reasons.append(reason)
            else:
                (found.watched_reasons if rules.actions[reason] == "watch" else found.reasons).append(reason)
        return found

    def is_strong_ring(self, legs: list[Leg]) -> bool:
        if all(self.world.flagged(leg.payer, "trusted", self.judged.position) for leg in legs):
            return False
        passages = [(legs[0].payer, legs[0], legs[-1]), *((b.payer, a, b) for a, b in pairwise(legs))]
        busy = [b.time - a.time for account, a, b in passages if self._is_busy(account, a.time, b.time, b.amount, legs)]
        if len(busy) <= 1 and sum(busy) <= HOUR:
            return True
        return (
            self.judged.amount >= self.judged.rules.large_ring
            and sum(self._is_crowded(*passage) for passage in passages) <= 1
        )

    def is_strong_chain(self, before: Leg) -> bool:
        """Two legs make a chain, so the one before the judged transfer settles it."""
        return self._is_recent(before) and not self._is_busy_in_period(before.payee, self.judged.amount, [before])

    def is_strong_path(self, accounts: list[str], steps: tuple[Step, ...]) -> bool:
        legs = [step for step in steps if isinstance(step, Leg)]

        def is_close(step: Step) -> bool:
            if isinstance(step, str):
                return self.world.holders(step, self.judged.position) <= MOST_HOLDERS
            ends = {step.payer, step.payee} - {accounts[-1]}
            return self._is_recent(step) and not any(self._is_busy_in_period(end, Decimal(0), legs) for end in ends)

        def carries_money(step: Step, receiver: str) -> bool:
            return (
                isinstance(step, Leg)
                and step.payee == receiver
                and step.amount >= MULE_MONEY
                and abs(step.time - self.judged.time) <= BUSY_WINDOW
                and not self._is_busy(receiver, self.judged.time - BUSY_WINDOW, step.time, MULE_MONEY, legs)
            )

        return all(map(is_close, steps)) or all(map(carries_money, steps, accounts))

    def ways_along(self, accounts: list[str]) -> Iterator[tuple[Step, ...]]:
        return product(*(self.world.steps(near, far, self.judged.position) for near, far in pairwise(accounts)))

    def _is_strong(self, reason: str) -> bool:
        world, at = self.world, self.judged.position
        if reason == "ring":
            return any(map(self.is_strong_ring, world.rings([self.judged], at)))
        if reason == "high_risk_flow":
            return any(map(self.is_strong_chain, world.extensions([self.judged], at)))
        if reason == "near_mule":
            paths = world.paths_to_mules(self.judged.payee, at)
            return any(self.is_strong_path(path, steps) for path in paths for steps in self.ways_along(path))
        if reason == "pass_through":
            return any(Passing(world, self.judged).strong_proofs())
        return True

    def _is_crowded(self, account: str, earlier: Leg, later: Leg) -> bool:
        others = self._amounts(account, earlier.time, later.time, [earlier, later])
        rivals = (paid for paid in others if 5 * paid >= 4 * later.amount and 4 * paid <= 5 * earlier.amount)
        is_exempt = self.world.flagged(account, "exempt", self.judged.position)
        return is_exempt or len(list(islice(rivals, RIVAL_LIMIT + 1))) > RIVAL_LIMIT

    def _is_recent(self, leg: Leg) -> bool:
        return abs(leg.time - self.judged.time) <= RECENT_WINDOW

    def _is_busy_in_period(self, account: str, amount: Decimal, tested: list[Leg]) -> bool:
        return self._is_busy(account, self.judged.time - BUSY_WINDOW, self.judged.time + BUSY_WINDOW, amount, tested)

    def _is_busy(self, account: str, start: int, end: int, amount: Decimal, tested: list[Leg]) -> bool:
        large = (paid for paid in self._amounts(account, start, end, tested) if 2 * paid >= amount)
        return len(list(islice(large, BUSY_LIMIT + 1))) > BUSY_LIMIT

    def _amounts(self, account: str, start: int, end: int, tested: list[Leg]) -> Iterator[Decimal]:
        others = set(self.world.legs_of(account, self.judged.position)) - {self.judged, *tested}
        live = (leg.amount for leg in others if start <= leg.time <= end)
        return chain(live, self.world.amounts_of_spokes(account, start, end))
