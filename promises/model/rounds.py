"""Plays many stories side by side on one cluster. They share its rules, so they take their steps together."""

import asyncio
import json
import time
from collections.abc import Coroutine, Iterable

from machines import Stuck
from record import Json

from .client import PATIENCE_SECONDS, Client
from .faults import Faults
from .news import News
from .plans import Event, Plan
from .steps import ADMINS, ROOT
from .telling import Script, Telling

# A cluster remembers the last 1,000 requests that ended, and a name can have as many waiting.
CHURN = (501, 501)
LANES = 32
MOMENTS: dict[str, Json] = {
    "late_check": {"release_clean_timeouts": True},
    "expire_release": {"hold_for": "PT1S", "on_expiry": "release"},
    "expire_reject": {"hold_for": "PT1S", "on_expiry": "reject"},
}


class Round:
    def __init__(self, client: Client, faults: Faults, news: News, plan: Plan, scripts: list[Script]) -> None:
        self.tellings = [Telling(client, f"S{client.tag}N{n}Z", script) for n, script in enumerate(scripts)]
        self._client, self._faults, self._news, self._plan = client, faults, news, plan
        self._rules: Json = {}
        self._timeouts: Json = {}

    async def play(self, ticks: int) -> None:
        await self._client.hire()
        await self._change(self._plan.rules)
        for tick in range(ticks):
            if tick in self._plan.events:
                await self._happen(tick, self._plan.events[tick])
            await self._act(tick)
            await self._await_checks()
            await self._judge(tick, self._rules)
        await _side_by_side(telling.judge(None) for telling in self._going())
        await self._change({"second_approval_from": None, "release_clean_timeouts": False, "banks": {}})

    def _going(self) -> list[Telling]:
        return [telling for telling in self.tellings if not telling.over]

    async def _act(self, tick: int) -> None:
        going = self._going()
        stalled = [telling for telling in going if telling.choose().verb == "pay" and tick in self._plan.stalls]
        await _side_by_side(telling.act(tick, self._rules) for telling in going if telling not in stalled)
        if stalled:
            await self._faults.stall(self._client, [telling.act(tick, self._rules) for telling in stalled])

    async def _judge(self, tick: int, rules: Json) -> None:
        news = await self._news.read(self._client)
        await _side_by_side(telling.judge(news) for telling in self._going())
        for telling in self._going():
            telling.rest(tick, rules)

    async def _await_releases(self, tick: int) -> None:
        end = time.monotonic() + PATIENCE_SECONDS
        while owed := [telling for telling in self._going() if telling.has_clean_timeouts()]:
            await asyncio.sleep(0.2)
            await self._judge(tick, self._rules)
            for telling in owed if time.monotonic() > end else []:
                telling.fail("a clean timeout is never released")

    async def _await_checks(self) -> None:
        end = time.monotonic() + PATIENCE_SECONDS
        while (await self._client.read("/v1/totals"))["owed_checks"]:
            if time.monotonic() > end:
                raise Stuck("the checks do not end")
            await asyncio.sleep(0.01)

    async def _happen(self, tick: int, event: Event) -> None:
        earlier = self._rules
        if isinstance(event, dict):
            await self._change(event)
        elif event == "churn":
            await self._churn()
        elif event == "list":
            self._timeouts = await self._client.read("/v1/timeouts?limit=1")
        elif event == "sweep":
            await self._sweep()
        else:
            await self._change(MOMENTS[event])
            if event == "expire_reject":
                await asyncio.sleep(1.5)
            else:
                await self._await_releases(tick)
            await self._change({key: earlier[key] for key in MOMENTS[event]})
        # A late check may have released something under either rules, so the laxer amount counts.
        amounts = [rules["second_approval_from"] for rules in (earlier, self._rules)]
        laxer = None if None in amounts else max(amounts, key=int)
        for telling in self._going():
            telling.rest(tick, self._rules | {"second_approval_from": laxer})
        await self._judge(tick, self._rules)

    async def _change(self, change: Json) -> None:
        client, sent = self._client, dict(change)
        if "banks" in change:
            sent["banks"] = {client.name(bank): rules for bank, rules in change["banks"].items()}
        resent = True
        while resent:
            answer = await client.call(ADMINS[0], "/v1/rules", sent, (await client.call(ROOT, "/v1/rules")).position)
            resent = answer.resent
            if answer.status == 202:
                answer = await client.call(ADMINS[1], f"/v1/approvals/{answer.body['id']}", {"approve": True})
            resent = (resent or answer.resent) and answer.status != 200
        if answer.status != 200:
            raise Stuck(f"the rules {sent} got {answer.status}: {answer.text}")
        self._rules = self._rules | change

    async def _sweep(self) -> None:
        body = {"why": "All clean", "seen": self._timeouts["seen"]} if self._timeouts else {"why": "All clean"}
        while (await self._client.call("sweeper", "/v1/timeouts/release", body)).body.get("released"):
            pass

    async def _churn(self) -> None:
        client = self._client
        for batch, count in enumerate(CHURN):
            rows = ({"subject": f"S{client.tag}CHURN{batch}N{n}", "flag": "exempt"} for n in range(count))
            answer = await client.call(ROOT, "/v1/flags", "".join(json.dumps(row) + "\n" for row in rows))
            paths = [f"/v1/approvals/{line['id']}" for line in answer.lines if line["status"] == 202]
            await _side_by_side(client.call(ROOT, path, {"approve": False}) for path in paths)


async def _side_by_side(work: Iterable[Coroutine[None, None, object]]) -> None:
    rest = iter(work)

    async def lane() -> None:
        for piece in rest:
            await piece

    await asyncio.gather(*(lane() for _ in range(LANES)))
