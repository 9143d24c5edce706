"""What staff and banks do in a wide run besides paying: reports of fraud, casework, and changes of the rules."""

import asyncio
import json
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from urllib.parse import quote

from bank import RETRY_SECONDS
from record import DESK, NOT_SENT, STALE, Call, Json
from rules import NEWER, USUAL
from senders import enrol
from stories import Stage
from wire import Target, Wire

RULE_SECONDS = 2
# Many stories pay 50.00.
FLOORS = ["9.00", "50.00", "50.01", "3000.00"]


class Desk:
    def __init__(self, wire: Wire, prefix: str, stages: list[Stage], rng: random.Random) -> None:
        """The first stage is the hub's own, and each of the others a bank's."""
        self._wire, self._prefix, self._stages, self._rng = wire, prefix, stages, rng
        self.weights: dict[Callable[[], Awaitable[None]], int] = {
            self.scam: 4,
            self.treasury: 1,
            partial(self.treasury, strangers=1): 1,
            self.contested_hold: 2,
            self.stale_removal: 1,
        }

    async def set_up(self, target: Target) -> None:
        names = [f"{self._prefix}{name}{DESK}" for name in ("ANA", "BOB")]
        self._ana, self._bob = [self._wire.signed(name, await enrol(target, name, "analyst")) for name in names]
        self._admin = self._wire.signed(self._prefix + DESK, target.token)
        self._stale = self._wire.signed(self._prefix + STALE, target.token)
        while await self._change_rules() != 200:
            await asyncio.sleep(RETRY_SECONDS)

    async def keep_changing_rules(self, stop: asyncio.Event) -> None:
        """Each change is sent once, whatever comes back."""
        while not stop.is_set():
            await self._change_rules()
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), RULE_SECONDS)

    async def scam(self) -> None:
        """Each victim's payment is reported while others pay the same account. Then an analyst may close the case."""
        rng, (hub, *banks) = self._rng, self._stages
        payee, sure = hub.name("A"), True
        if rng.random() < 0.3:
            await hub.bank.refer("/v1/accounts", {"account": payee, "bank": rng.choice(banks).bank.name})
        if rng.random() < 0.15:
            await hub.flag(payee, "exempt")

        async def pay() -> None:
            stage = rng.choice(self._stages)
            await stage.bank.pay(stage.transfer(stage.name("A"), payee))

        for stage in rng.choices(banks, k=rng.randint(1, 3)):
            await stage.bank.pay(paid := stage.transfer(stage.name("A"), payee))
            by_staff = rng.random() < 0.2
            wire, id = (self._ana, stage.bank.hub_id(paid)) if by_staff else (stage.bank.wire, paid["id"])
            calls, *_ = await asyncio.gather(self._insist(wire, f"/v1/transfers/{quote(id)}/report", {}), pay(), pay())
            sure &= all(call.status in (NOT_SENT, 429) for call in calls[:-1])
            await pay()
        if sure and calls[-1].status == 200 and (verdict := rng.choice(["", "confirm", "false_alarm"])):
            case = f"/v1/cases/{json.loads(calls[-1].reply)['case']}"
            while await self._act(self._ana, case, verdict) == 409:
                await asyncio.sleep(RETRY_SECONDS)
            await pay()
        hub.postponed.append(hub.transfer(hub.name("A"), payee))

    async def treasury(self, strangers: int = 0) -> None:
        """A ring whose accounts are all trusted, but for the strangers."""
        stage = self._rng.choice(self._stages)
        accounts = stage.accounts(self._rng.randint(3, 5))
        await asyncio.gather(*(stage.flag(account, "trusted") for account in accounts[strangers:]))
        await stage.deliver(stage.chain(accounts + accounts[:1], timed=True))

    async def contested_hold(self) -> None:
        """One analyst releases a payment to a mule, while another may reject it and an admin may flag its payer."""
        stage = self._rng.choice(self._stages)
        payer, mule = stage.accounts(2)
        await stage.flag(mule, "mule")
        await stage.bank.pay(paid := stage.transfer(payer, mule))
        path = f"/v1/transfers/{quote(stage.bank.hub_id(paid))}"

        async def flag() -> None:
            await asyncio.sleep(self._rng.uniform(0, 0.03))
            await stage.flag(payer, "mule")

        rivals = self._rng.choice([[], ["reject"], ["flag"], ["flag"], ["reject", "flag"]])
        await asyncio.gather(
            self._act(self._ana, path, "release"),
            *(flag() if rival == "flag" else self._act(self._bob, path, rival) for rival in rivals),
        )

    async def stale_removal(self) -> None:
        """A mule is flagged again after the remover has looked. The judge expects the flag to stay."""
        hub = self._stages[0]
        payer, mule = hub.accounts(2)
        await hub.flag(mule, "mule")
        seen = (await self._insist(self._stale, "/v1/committed"))[-1].told
        await hub.flag(mule, "mule")
        removal = json.dumps({"subject": mule, "flag": "mule", "remove": True})
        await self._stale.call(self._node(), "/v1/flags", removal, after=self._rng.choice([seen, seen, None]))
        await hub.bank.pay(hub.transfer(payer, mule))

    async def _change_rules(self) -> int:
        rng = self._rng

        def action(reason: str) -> str:
            return rng.choice([USUAL[reason], "hold", "review", "watch", *(["off"] if reason in NEWER else [])])

        def floors() -> Json:
            return {reason: rng.choice(FLOORS) for reason in rng.sample(list(USUAL), 2)}

        def own() -> Json:
            return {
                "actions": {reason: action(reason) for reason in rng.sample(list(USUAL), 3)},
                "min_amounts": floors(),
            }

        banks = {stage.bank.name: own() for stage in rng.sample(self._stages[1:], 2)}
        # While it is off for all, each report opens a case of its own, which the judge does not follow.
        next(iter(banks.values()))["actions"]["reported"] = rng.choice(["hold", "review", "watch"])
        rules = {
            "actions": {reason: action(reason) for reason in USUAL},
            "min_amounts": floors(),
            "banks": banks,
            "large_ring": rng.choice(["500.00", None]),
            "release_clean_timeouts": True,
        }
        seen = (await self._insist(self._admin, "/v1/rules"))[-1].told
        return (await self._admin.call(self._node(), "/v1/rules", json.dumps(rules), after=seen)).status

    async def _act(self, wire: Wire, subject: str, action: str) -> int:
        file = (await self._insist(wire, f"{subject}/file"))[-1]
        if file.status != 200:
            return file.status
        deed = {"action": action, "seen": json.loads(file.reply)["seen"]}
        return (await self._insist(wire, f"{subject}/actions", deed))[-1].status

    async def _insist(self, wire: Wire, path: str, deed: Json | None = None) -> list[Call]:
        """Calls until the answer is final."""
        body, calls = "" if deed is None else json.dumps(deed | {"why": "A test"}), []
        while True:
            calls.append(call := await wire.call(self._node(), path, body))
            if call.status > 0 and call.status not in (202, 429, 503, 504):
                return calls
            await asyncio.sleep(RETRY_SECONDS)

    def _node(self) -> int:
        return self._stages[0].bank.node()
