"""What a cluster shows of one story at one moment. Findings are taken as given, since the checks have their oracle."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from record import Json

from .client import Client
from .steps import ACCOUNTS, ROOT

# The name of a subject, and one thing about it.
Fact = tuple[str, str]


class Alert(NamedTuple):
    transfer: str
    kind: str
    number: int
    strong: bool
    watched: bool
    case: str | None
    legs: frozenset[str]
    accounts: frozenset[str]


@dataclass(frozen=True)
class View:
    """Transfers and accounts go by their names in the story, and cases by `@` and their ids."""

    transfers: dict[str, Json] = field(default_factory=dict)
    accounts: dict[str, Json] = field(default_factory=lambda: {name: {} for name in ACCOUNTS})
    cases: dict[str, Json] = field(default_factory=dict)
    alerts: list[Alert] = field(default_factory=list)
    # The states of requests for a second approval, by their ids.
    requests: dict[str, str] = field(default_factory=dict)

    def has(self, account: str, flag: str) -> bool:
        return flag in self.accounts[account].get("flags", [])

    def waits(self, transfer: str) -> bool:
        return bool(self.transfers[transfer]["money"] == "waiting")

    def resolver(self, transfer: str) -> str | None:
        """The second name, if there was one."""
        actions = (a for a in self.transfers[transfer]["actions"] if a["action"] in ("release", "reject"))
        return next((str(a.get("approved_by") or a["by"]) for a in actions if a["counts"]), None)

    def alerts_of(self, transfer: str) -> list[Alert]:
        return [alert for alert in self.alerts if alert.transfer == transfer]

    def is_open(self, alert: Alert) -> bool:
        return alert.case is not None and alert.number > self.cases[alert.case]["closed_through"]

    def is_confirmed(self, alert: Alert) -> bool:
        return alert.case is not None and alert.number <= (self.cases[alert.case].get("confirmed_through") or -1)

    def facts(self) -> dict[Fact, object]:
        """All that a call can change, without what is absent."""
        facts: dict[Fact, object] = {(name, "request"): state for name, state in self.requests.items()}
        for name, file in self.transfers.items():
            facts[name, "resolution"] = file["resolution"]
            facts[name, "outcomes"] = len(file.get("outcomes", []))
            facts[name, "remarks"] = sum(a["action"] in ("note", "report") for a in file["actions"])
        for name, row in self.accounts.items():
            facts |= {(name, flag): True for flag in row.get("flags", [])}
            facts |= {(name, key): row.get(key) for key in ("bank", "customer", "country")}
        for name, file in self.cases.items():
            facts[name, "owner"] = file["owner"]
            facts[name, "verdict"] = sum(a["counts"] and a["action"] in VERDICTS for a in file["actions"])
        return {fact: value for fact, value in facts.items() if value}


VERDICTS = ("confirm", "false_alarm", "reopen")


async def look(client: Client, prefix: str, ids: dict[str, str], last: View, news: Callable[[str], bool]) -> View:
    """Reads again what has `news`, which is asked by id. `ids` has those of the transfers."""
    transfers, known = dict(last.transfers), {(alert.transfer, alert.number): alert for alert in last.alerts}
    alerts = []
    for name, id in ids.items():
        if name not in transfers or news(id):
            transfers[name] = await client.read(f"/v1/transfers/{id}/file")
        listed = transfers[name]["alerts"]
        if any((name, alert["number"]) not in known for alert in listed):
            for shown in (await client.read(f"/v1/transfers/{id}/alerts"))["items"]:
                known[name, shown["number"]] = _alert(name, shown, prefix)
        alerts += [known[name, a["number"]]._replace(case=a.get("case") and f"@{a['case']}") for a in listed]
    cases = dict(last.cases)
    for case in dict.fromkeys(alert.case for alert in alerts):
        if case and (news(case[1:]) or any(alert.case == case and alert not in last.alerts for alert in alerts)):
            cases[case] = await client.read(f"/v1/cases/{case[1:]}/file?limit=1")
    accounts = dict(last.accounts)
    for name in ACCOUNTS:
        if news(prefix + name):
            answer = await client.call(ROOT, f"/v1/accounts/{prefix}{name}")
            accounts[name] = answer.body if answer.taken else {}
    requests = dict(last.requests)
    has_changed = (transfers, accounts, cases) != (last.transfers, last.accounts, last.cases)
    for id, state in last.requests.items():
        # A request that is overtaken is in no feed.
        if state == "waiting" and (news(id) or has_changed):
            requests[id] = (await client.call(ROOT, f"/v1/approvals/{id}")).body.get("approval", "forgotten")
    return View(transfers, accounts, cases, alerts, requests)


def _alert(transfer: str, shown: Json, prefix: str) -> Alert:
    legs, accounts = (frozenset(id.split(prefix)[1] for id in shown[key]) for key in ("transfers", "accounts"))
    strong, watched = shown["strength"] == "strong", shown.get("watched", False)
    return Alert(transfer, shown["kind"], shown["number"], strong, watched, None, legs | {transfer}, accounts)
