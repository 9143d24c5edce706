"""The rules of the manual by brute force: every path is tried, and no leg is indexed by amount or time."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime, timedelta
from decimal import Decimal
from typing import NamedTuple

from record import Json, Spokes
from rules import Rules

MOST_LEGS = 8
REASONS = ("ring", "mule", "near_mule", "high_risk_flow", "from_mule", "reported")


class Leg(NamedTuple):
    id: str
    position: int
    payer: str
    payee: str
    amount: Decimal
    time: int
    payee_country: str | None
    rules: Rules

    def follows(self, earlier: "Leg") -> bool:
        in_band = 4 * earlier.amount <= 5 * self.amount and self.amount <= earlier.amount
        return self.payer == earlier.payee and self.time > earlier.time and in_band


class Change(NamedTuple):
    position: float
    path: str
    row: Json


def micros(time: str) -> int:
    return (datetime.fromisoformat(time) - datetime.fromisoformat("1970-01-01T00:00Z")) // timedelta(microseconds=1)


def leg_of(sent: Json, position: int, rules: Rules) -> Leg:
    """Stamps rise with position and no story mixes them with given times, so the position stands in for a stamp."""
    time = micros(sent["time"]) if "time" in sent else position
    amount = Decimal(sent["amount"])
    return Leg(sent["id"], position, sent["payer"], sent["payee"], amount, time, sent.get("payee_country"), rules)


class World:
    """Every saved event. Each question names the position at which it is asked."""

    def __init__(self, legs: list[Leg], changes: list[Change], spokes: Spokes) -> None:
        self._spokes = spokes
        self.legs = {leg.id: leg for leg in legs}
        self._out: dict[str, list[Leg]] = defaultdict(list)
        self._in: dict[str, list[Leg]] = defaultdict(list)
        for leg in legs:
            if leg.payer != leg.payee:
                self._out[leg.payer].append(leg)
                self._in[leg.payee].append(leg)
        self._versions: dict[tuple[str, str], list[Change]] = defaultdict(list)
        self._ever: dict[tuple[str, str], set[str]] = defaultdict(set)
        for change in sorted(changes, key=lambda c: c.position):
            self._versions[self._file(change)].append(change)

    def reasons(self, leg: Leg) -> list[str]:
        holds = (
            leg.payer != leg.payee and any(self.rings([leg], leg.position)),
            self.flagged(leg.payee, "mule", leg.position),
            any(self.paths_to_mules(leg.payee, leg.position)),
            leg.payer != leg.payee and self.pays_high_risk(leg) and bool(self.extensions([leg], leg.position)),
            self.flagged(leg.payer, "mule", leg.position),
            self._is_reported(leg.payee, leg.position),
        )
        return [reason for reason, found in zip(REASONS, holds, strict=True) if found]

    def flagged(self, subject: str, flag: str, at: int) -> bool:
        return bool(self._row((flag, subject), at))

    def standing_reports(self, payee: str, at: int) -> list[Json]:
        """Since the last false alarm. Those of staff, and those that were then confirmed, have no `bank`."""
        reports: list[Json] = []
        for deed in (change.row for change in self._versions.get(("case", payee), []) if change.position <= at):
            if deed["action"] == "report":
                reports.append(deed)
            else:
                reports = [report | {"bank": None} for report in reports if deed["action"] == "confirm"]
        return reports

    def extensions(self, chain: list[Leg], at: int) -> list[Leg]:
        """The legs that could stand before a chain and keep its accounts distinct."""
        taken = {chain[-1].payee, *(leg.payer for leg in chain)}
        return [leg for leg in self._before(chain[0], at) if leg.payer not in taken]

    def links(self, account: str, at: int) -> set[str]:
        """Two accounts with a link in common are one step apart."""
        customer = self._row(("account", account), at).get("customer")
        if not customer:
            return set()
        held = (i for i in self._ever["identifiers", customer] if self._row((i, customer), at))
        return {f"customer:{customer}", *(i for i in held if not self.flagged(i, "exempt", at))}

    def holders(self, link: str, at: int) -> int:
        """How many customers hold an identifier."""
        return sum(bool(self._row((link, customer), at)) for customer in self._ever["holders", link])

    def legs_of(self, account: str, at: int) -> list[Leg]:
        return [leg for leg in self._out.get(account, []) + self._in.get(account, []) if leg.position <= at]

    def amounts_of_spokes(self, account: str, start: int, end: int) -> Iterator[Decimal]:
        """A hub's import has ended before any story pays it, so all its spokes lie below every position asked for."""
        spokes = self._spokes.get(account, [])
        return (
            Decimal(spokes[i][1]) / 100 for i in range(bisect_left(spokes, [start]), bisect_left(spokes, [end + 1]))
        )

    def steps(self, near: str, far: str, at: int) -> list[Leg | str]:
        paid = (leg for leg in self.legs_of(near, at) if far in (leg.payer, leg.payee))
        return [*paid, *(self.links(near, at) & self.links(far, at))]

    def rings(self, path: list[Leg], at: int) -> Iterator[list[Leg]]:
        """Every ring that holds these legs."""
        yield from self._closings(path, at)
        for leg in self._before(path[0], at) if len(path) < MOST_LEGS else []:
            if all(leg.payer != other.payer for other in path):
                yield from self.rings([leg, *path], at)

    def paths_to_mules(self, payee: str, at: int) -> Iterator[list[str]]:
        if self.flagged(payee, "mule", at) or self.flagged(payee, "exempt", at):
            return
        for near in self._neighbours(payee, at):
            beyond = set() if self.flagged(near, "exempt", at) else self._neighbours(near, at)
            paths = [[payee, near], *([payee, near, far] for far in beyond)]
            yield from (path for path in paths if self.flagged(path[-1], "mule", at))

    def _is_reported(self, payee: str, at: int) -> bool:
        banks = {report["bank"] for report in self.standing_reports(payee, at)}
        enough = len(banks) >= 2 or bool(banks & {None, self._row(("account", payee), at).get("bank")})
        return enough and not self.flagged(payee, "exempt", at)

    def _closings(self, path: list[Leg], at: int) -> Iterator[list[Leg]]:
        end = path[-1].payee
        if end == path[0].payer and len(path) >= 3:
            yield path
        elif len(path) < MOST_LEGS and all(leg.payer != end for leg in path):
            for leg in self._out.get(end, []):
                if leg.position <= at and leg.follows(path[-1]):
                    yield from self._closings([*path, leg], at)

    def _neighbours(self, account: str, at: int) -> set[str]:
        paid = {end for leg in self.legs_of(account, at) for end in (leg.payer, leg.payee)}
        links = self.links(account, at)
        customers = {customer for link in links for customer in self._ever["holders", link]}
        linked = {other for c in customers for other in self._ever["accounts", c] if links & self.links(other, at)}
        return (paid | linked) - {account}

    def pays_high_risk(self, leg: Leg) -> bool:
        countries = (leg.payee_country, self._row(("account", leg.payee), leg.position).get("country"))
        return any(country and self._row(("high-risk", country), leg.position) for country in countries)

    def _before(self, later: Leg, at: int) -> list[Leg]:
        return [leg for leg in self._in.get(later.payer, []) if leg.position <= at and later.follows(leg)]

    def _row(self, key: tuple[str, str], at: int) -> Json:
        rows = [change.row for change in self._versions.get(key, []) if change.position <= at]
        return rows[-1] if rows and not rows[-1].get("remove") else {}

    def _file(self, change: Change) -> tuple[str, str]:
        """Returns the key under which a later row replaces this one."""
        row = change.row
        if change.path == "/v1/flags":
            return row["flag"], row["subject"]
        if change.path == "/v1/cases":
            return "case", row["payee"]
        if change.path == "/v1/high-risk":
            return "high-risk", row["country"]
        if change.path == "/v1/accounts":
            if customer := row.get("customer"):
                self._ever["accounts", customer].add(row["account"])
                self._ever["holders", f"customer:{customer}"].add(customer)
            return "account", row["account"]
        identifier = f"{row['kind']}:{row['value']}"
        self._ever["identifiers", row["customer"]].add(identifier)
        self._ever["holders", identifier].add(row["customer"])
        return identifier, row["customer"]
