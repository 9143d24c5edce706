"""Outcomes, and whether money moved, as docs/after-the-decision.md has them. Amounts are whole units."""

from dataclasses import dataclass, field, replace

from record import Json


@dataclass(frozen=True)
class Outcomes:
    whole: int
    settled: bool = False
    rejected: bool = False
    # The amount and the charges of each return, by its id.
    returns: dict[str, tuple[int, int]] = field(default_factory=dict)
    taken_back: frozenset[str] = frozenset()

    @property
    def standing(self) -> list[tuple[int, int]]:
        return [sums for name, sums in self.returns.items() if name not in self.taken_back]

    @property
    def undone(self) -> bool:
        amounts, charges = (sum(sums[part] for sums in self.standing) for part in (0, 1))
        return self.rejected or self.whole in (amounts, amounts + charges)

    def money(self, decision: str, resolution: str | None) -> str:
        if self.undone:
            return "undone"
        if self.settled or self.standing:
            return "paid"
        if resolution == "reject":
            return "undone"
        return "paid" if decision == "approve" or resolution else "waiting"

    def after(self, how: Json) -> "Outcomes | None":
        """None if the outcome must be refused."""
        match how["outcome"]:
            case "settled":
                return None if self.rejected else replace(self, settled=True)
            case "rejected":
                return None if self.settled or self.standing else replace(self, rejected=True)
            case "return_rejected":
                return replace(self, taken_back=self.taken_back | {how["id"]}) if how["id"] in self.returns else None
        returns = returns_of(how, self.whole)
        if self.rejected or any(self.returns.get(name, sums) != sums for name, sums in returns.items()):
            return None
        then = replace(self, returns=self.returns | returns)
        return None if sum(map(sum, then.standing)) > self.whole else then


def returns_of(how: Json, whole: int) -> dict[str, tuple[int, int]]:
    """A return is of some `quarters` of the whole, less its `charges`. A message may hold it `twice`."""
    charges = how.get("charges", 0)
    sums = whole * how.get("quarters", 4) // 4 - charges, charges
    return dict.fromkeys([how["id"], how["id"] + "b"] if how.get("twice") else [how["id"]], sums)
