"""Sorts a record's calls by what they say. It judges nothing."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import cache, cached_property, lru_cache
from itertools import accumulate
from typing import NamedTuple
from urllib.parse import parse_qs, unquote, urlsplit

import beat
import rules
from bank import answers
from judge import Change, World, leg_of
from record import BULK, CALM, DESK, FRESH, HARD, NOT_SENT, REVOKED, STAFF, STALE, Call, Json, Record

ROW_FIELDS = ("id", "position", "decision", "reasons", "weak_reasons", "decided_at", "rules_version")
FLOOD_LINES = 100


class Attempt(NamedTuple):
    """One line of a write that was not refused outright."""

    call: Call
    sent: Json
    answer: Json

    @property
    def acknowledged(self) -> bool:
        return self.answer["status"] in (200, 202)

    @property
    def is_calm(self) -> bool:
        return self.call.sender.endswith(CALM)

    @property
    def is_hard(self) -> bool:
        return self.call.sender.endswith(HARD)

    @property
    def is_paced(self) -> bool:
        """Its deadline starts when it is let in, which cannot be seen from outside."""
        return self.call.sender.endswith(BULK)


class Page(NamedTuple):
    call: Call
    start: int
    end: int


class Feed:
    """All pages of one feed, from all nodes, laid over each other. Cursors are taken as opaque."""

    def __init__(self, stable_field: str | None = None) -> None:
        self.items: list[Json] = []
        self.pages: list[Page] = []
        self.clashes: list[str] = []
        self._stable_field = stable_field
        self._offsets = {"": 0}

    def add(self, call: Call) -> None:
        page = json.loads(call.reply)
        start = self._offsets[parse_qs(urlsplit(call.path).query).get("after", [""])[0]]
        end = start + len(page["items"])
        for index, item in enumerate(page["items"], start):
            if index == len(self.items):
                self.items.append(item)
            elif self._stable(item) != self._stable(self.items[index]):
                self.clashes.append(f"item {index} was {self.items[index]}, but is {item} in {describe(call)}")
            else:
                self.items[index] = item
        if self._offsets.setdefault(page["next"], end) != end:
            self.clashes.append(f"cursor {page['next']} stands for two places, in {describe(call)}")
        self.pages.append(Page(call, start, end))

    def _stable(self, item: Json) -> object:
        return item[self._stable_field] if self._stable_field else item


class HighWater:
    """The highest value that had been seen before a given time."""

    def __init__(self, seen: list[tuple[float, int]]) -> None:
        seen.sort()
        self._times = [time for time, _ in seen]
        self._highest = [0, *accumulate((value for _, value in seen), max)]

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.attempts: dict[str, list[Attempt]] = defaultdict(list)
        self.references: dict[str, list[Attempt]] = defaultdict(list)
        self.lookups: list[Attempt] = []
        self.feeds = {"decisions": Feed(), "alerts": Feed(), "cases": Feed(stable_field="id")}
        self.resolutions = Feed()
        # The desk's calls that were not refused outright: by the transfer, and by `transfers` or `cases` and an id.
        self.reports: dict[str, list[Call]] = {}
        self.actions: dict[tuple[str, str], list[Call]] = {}
        self.rule_changes: list[Call] = []
        self.rules_shown: dict[int, Json] = {}
        for call in record.calls:
            self._sort(call)
        self.rows = {row["id"]: row for row in self.own("decisions", "id")}
        self.alerts = self.own("alerts", "transfer")
        self.acknowledged = {
            id: first
            for id, tries in self.attempts.items()
            if (first := next((a for a in tries if a.acknowledged), None))
        }

    def own(self, feed: str, field: str) -> list[Json]:
        """Leaves out what other runs put into the same cluster."""
        return [item for item in self.feeds[feed].items if item[field].startswith(self.record.prefix)]

    def writes(self) -> Iterator[Attempt]:
        for tries in (*self.attempts.values(), *self.references.values()):
            yield from tries

    def replies(self, path: str) -> list[tuple[Call, Json]]:
        return [
            (call, json.loads(call.reply)) for call in self.record.calls if call.path == path and call.status == 200
        ]

    def content(self, id: str) -> Json | None:
        """What stands under a saved id: what was acknowledged, or else what may have got through."""
        if id in self.acknowledged:
            return self.acknowledged[id].sent
        return next((a.sent for a in self.attempts.get(id, []) if a.answer["status"] not in (400, 409)), None)

    @cached_property
    def decided(self) -> list[Attempt]:
        """The first acknowledgements that came with a decision, in the order in which they ended."""
        return sorted((a for a in self.acknowledged.values() if a.answer["status"] == 200), key=_end)

    def is_beat(self, attempt: Attempt) -> bool:
        return bool(attempt.sent["id"].startswith(beat.id_start(self.record.prefix)))

    def is_story(self, attempt: Attempt) -> bool:
        """The beat and the calm banks are too easy to count with the stories, and hard searches may time out."""
        return not (self.is_beat(attempt) or attempt.is_calm or attempt.is_hard or attempt.is_paced)

    def may_have_saved(self, id: str) -> list[Attempt]:
        first = self.acknowledged.get(id)
        return [a for a in self.attempts.get(id, []) if not first or a.call.began <= first.call.ended]

    @cached_property
    def flood_ends(self) -> dict[float, float]:
        """When each flood, known by its beginning, sent its last request."""
        floods = [fault for fault in self.record.faults if fault.kind == "overload"]
        large = [call for call in self.record.calls if call.sent.count("\n") >= FLOOD_LINES]
        large = [call for call in large if not call.sender.endswith(BULK)]
        return {f.begun: max((c.began for c in large if f.overlaps(c)), default=f.recovered) for f in floods}

    def decided_between(self, start: float, end: float) -> list[Attempt]:
        return self.decided[bisect_right(self.decided, start, key=_end) : bisect_left(self.decided, end, key=_end)]

    @cached_property
    def positions(self) -> HighWater:
        return HighWater([(a.call.ended, a.answer["position"]) for a in self.writes() if a.acknowledged])

    def last_sent_below(self, position: int) -> float:
        """A time before which nothing can have been saved at this position."""
        return self._first_sendings.before(position) / 10**6

    @cached_property
    def _first_sendings(self) -> HighWater:
        sent = {id: min(a.call.began for a in self.attempts[id]) for id in self.rows if self.content(id)}
        return HighWater([(self.rows[id]["position"], round(began * 10**6)) for id, began in sent.items()])

    @cached_property
    def worlds(self) -> tuple[World, World]:
        """A reference row whose reply was lost has no known position. One world has it earliest, the other latest."""

        @cache
        def rules_of(version: int, bank: str) -> rules.Rules:
            return rules.Rules(self.rules_shown.get(version, rules.NEW_CLUSTER), bank)

        legs = [
            leg_of(sent, row["position"], rules_of(row["rules_version"], id.rpartition(":")[0]))
            for id, row in self.rows.items()
            if (sent := self.content(id))
        ]
        earliest, latest = [], []
        for tries in self.references.values():
            first, last = tries[0], tries[-1]
            if last.acknowledged:
                latest.append(Change(last.answer["position"], last.call.path, last.sent))
            position = first.answer["position"] if first.acknowledged else self.positions.before(first.call.began) + 0.5
            earliest.append(Change(position, first.call.path, first.sent))
        for calls, deed in self._deeds_on_payees():
            earliest.append(Change(self.positions.before(calls[0].began) + 0.5, "/v1/cases", deed))
            latest += [Change(call.told, "/v1/cases", deed) for call in calls if call.status == 200][:1]
        return World(legs, earliest, self.record.spokes), World(legs, latest, self.record.spokes)

    def _deeds_on_payees(self) -> Iterator[tuple[list[Call], Json]]:
        """Reports, and the closings of their cases. An answer tells only a position that the report is not above."""
        payees: Json = {}
        for id, calls in self.reports.items():
            payee, bank = (self.content(id) or {}).get("payee"), calls[0].sender
            payees |= {json.loads(call.reply)["case"]: payee for call in calls if call.status == 200}
            yield (
                calls,
                {"action": "report", "payee": payee, "transfer": id, "bank": None if bank.endswith(DESK) else bank},
            )
        for case, payee in payees.items():
            if calls := self.actions.get(("cases", case), []):
                yield calls, {"action": json.loads(calls[0].sent)["action"], "payee": payee}

    def _sort(self, call: Call) -> None:
        route = urlsplit(call.path).path.split("/")[2:]
        if call.sender.endswith((STAFF, FRESH, REVOKED, STALE)):
            return
        if call.sender.endswith(DESK) or route[2:] == ["report"]:
            self._sort_deed(call, route)
        elif call.sent and call.status not in (NOT_SENT, 429):
            for sent, answer in zip(_lines(call.sent), answers(call), strict=False):
                if call.sender:
                    sent, answer = _as_the_hub_knows(sent, call.sender), _as_the_hub_knows(answer, call.sender)
                if answer["status"] != 429:
                    tries = self.attempts[sent["id"]] if route == ["transfers"] else self.references[call.sent]
                    tries.append(Attempt(call, sent, answer))
        elif route[:1] == ["transfers"] and not call.sent and call.status in (200, 202, 404):
            self.lookups.append(
                Attempt(call, {"id": unquote(route[1])}, json.loads(call.reply) | {"status": call.status})
            )
        elif route and route[0] in self.feeds and call.status == 200:
            self.feeds[route[0]].add(call)
        elif route == ["resolutions"] and call.status == 200:
            self.resolutions.add(call)
        elif route == ["rules"] and call.status == 200:
            self.rules_shown[int(call.path.partition("?version=")[2])] = json.loads(call.reply)

    def _sort_deed(self, call: Call, route: list[str]) -> None:
        if not call.sent or call.status in (NOT_SENT, 429, 503):
            return
        if route == ["rules"]:
            self.rule_changes.append(call)
        elif route[2] == "report":
            bank = "" if call.sender.endswith(DESK) else f"{call.sender}:"
            self.reports.setdefault(bank + unquote(route[1]), []).append(call)
        else:
            self.actions.setdefault((route[0], unquote(route[1])), []).append(call)


def _as_the_hub_knows(line: Json, bank: str) -> Json:
    return line | {"id": f"{bank}:{line['id']}"} if "id" in line else line


def _end(attempt: Attempt) -> float:
    return attempt.call.ended


@lru_cache(maxsize=4096)
def _lines(body: str) -> list[Json]:
    return [json.loads(line) for line in body.splitlines()]


def row_of(answer: Json) -> Json:
    return {field: answer.get(field) for field in ROW_FIELDS} | {"watched_reasons": answer.get("watched_reasons", [])}


def describe(call: Call) -> str:
    return f"[node {call.node} {call.path} from {call.began:.3f} to {call.ended:.3f}: {call.status}]"
