"""What the clients send. No story says what should come back: the judge works that out from the record.

A story has accounts of its own, and its transfers either all carry a time or are all stamped by the cluster.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta

from bank import Bank
from record import Json

HIGH_RISK = "KP"
EPOCH = datetime(2026, 1, 1, tzinfo=UTC)


class Stage:
    """What the stories of one run share."""

    def __init__(self, bank: Bank, prefix: str, rng: random.Random) -> None:
        self.bank, self.prefix, self.rng = bank, prefix, rng
        self.merchant = f"{prefix}SHOP"
        # Sent many faults later, to find out whether the graph still holds what they complete.
        self.postponed: list[Json] = []
        self._names = 0

    async def set_up(self) -> None:
        await self.bank.refer("/v1/high-risk", {"country": HIGH_RISK})
        await self.flag(self.merchant, "exempt")

    def name(self, kind: str) -> str:
        self._names += 1
        return f"{self.prefix}{kind}{self._names}"

    def accounts(self, count: int) -> list[str]:
        return [self.name("A") for _ in range(count)]

    def transfer(self, payer: str, payee: str, cents: int = 5000, micros: int | None = None) -> Json:
        transfer = {"id": self.name("T"), "payer": payer, "payee": payee, "amount": f"{cents // 100}.{cents % 100:02}"}
        if micros is not None:
            transfer["time"] = (EPOCH + timedelta(microseconds=micros)).isoformat()
        return transfer

    def chain(self, accounts: list[str], timed: bool, flaw: str = "") -> list[Json]:
        """Each leg follows the one before, often at the very edge, except for one with the flaw."""
        legs, cents, micros = [], self.rng.randrange(10_000, 10_000_000), 0
        flawed = self.rng.randrange(1, len(accounts) - 1)
        for index, (payer, payee) in enumerate(zip(accounts, accounts[1:], strict=False)):
            least, here = -(-4 * cents // 5), flaw if index == flawed else ""
            sound = self.rng.choice([least, cents, self.rng.randint(least, cents)])
            cents = {"too little": least - 1, "too much": cents + 1}.get(here, sound)
            micros += 0 if here == "same time" else self.rng.choice([1, 10**6, 10**11])
            legs.append(self.transfer(payer, payee, cents, micros if timed else None))
        return legs

    async def flag(self, subject: str, flag: str, remove: bool = False) -> bool:
        return await self.bank.refer("/v1/flags", {"subject": subject, "flag": flag, "remove": remove})

    async def deliver(self, legs: list[Json]) -> None:
        if "time" in legs[0]:
            self.rng.shuffle(legs)
        if self.rng.random() < 0.3:
            self.postponed.append(legs.pop())
        way = self.rng.choice(["in turn", "at once", "batch"])
        if way == "batch":
            await self.bank.pay(*legs)
        elif way == "at once":
            await asyncio.gather(*map(self.bank.pay, legs))
        else:
            for leg in legs:
                await self.bank.pay(leg, hang_up=self.rng.random() < 0.05)


async def ring(stage: Stage) -> None:
    accounts = stage.accounts(stage.rng.randint(3, 8))
    await stage.deliver(stage.chain(accounts + accounts[:1], timed=stage.rng.random() < 0.6))


async def near_miss(stage: Stage) -> None:
    flaw = stage.rng.choice(["too little", "too much", "same time", "two legs", "nine legs"])
    accounts = stage.accounts({"two legs": 2, "nine legs": 9}.get(flaw, stage.rng.randint(3, 8)))
    await stage.deliver(stage.chain(accounts + accounts[:1], timed=True, flaw=flaw))


async def high_risk_chain(stage: Stage) -> None:
    accounts = stage.accounts(stage.rng.choice([3, 3, 4, 6, 11]))
    legs = stage.chain(accounts, timed=stage.rng.random() < 0.5, flaw=stage.rng.choice(["", "", "too little"]))
    if stage.rng.random() < 0.5:
        legs[-1]["payee_country"] = HIGH_RISK
    else:
        await stage.bank.refer("/v1/accounts", {"account": accounts[-1], "country": HIGH_RISK})
    await stage.deliver(legs)


async def funnel(stage: Stage) -> None:
    """Several pay one account, which passes on about as much as the rule asks, in one or two parts."""
    rng, (account, payee) = stage.rng, stage.accounts(2)
    sums = [rng.randrange(20_000, 100_000) for _ in range(rng.randint(3, 8))]
    income = [stage.transfer(stage.name("A"), account, cents, at) for at, cents in enumerate(sums)]
    outgo = rng.choice([-(-4 * sum(sums) // 5), (4 * sum(sums) - 1) // 5, sum(sums)])
    parts = rng.choice([[outgo], [outgo // 2, outgo - outgo // 2]])
    await stage.bank.pay(*income[1:])
    await stage.deliver([income[0], *(stage.transfer(account, payee, cents, 10**6) for cents in parts)])


async def mule_network(stage: Stage) -> None:
    """A line of accounts from a mule, paid before, while and after the flag is taken off."""
    line, refer = stage.accounts(4), stage.bank.refer
    await asyncio.gather(*(refer("/v1/accounts", {"account": a, "customer": f"C{a}"}) for a in line))
    for near, far in zip(line, line[1:], strict=False):
        step, device = stage.rng.choice(["paid", "paid", "customer", "device", "exempt device"]), stage.name("").lower()
        if step == "paid":
            payer, payee = stage.rng.sample([near, far], 2)
            await stage.bank.pay(stage.transfer(payer, payee))
        else:
            for holder in (near, far) if "device" in step else ():
                await refer("/v1/identifiers", {"customer": f"C{holder}", "kind": "device", "value": device})
            if step == "exempt device":
                await stage.flag(f"device:{device}", "exempt")
            if step == "customer":
                line.append(stage.name("A"))
                await refer("/v1/accounts", {"account": line[-1], "customer": f"C{near}"})
                await stage.bank.pay(stage.transfer(line[-1], far))
    if stage.rng.random() < 0.2:
        await stage.flag(line[1], "exempt")

    def payments() -> list[Json]:
        return [stage.transfer(stage.name("A"), payee) for payee in line]

    sure, _ = await asyncio.gather(stage.flag(line[0], "mule"), stage.bank.pay(*payments()))
    await stage.bank.pay(stage.transfer(line[0], stage.merchant), *payments())
    if sure and stage.rng.random() < 0.5:
        await asyncio.gather(stage.flag(line[0], "mule", remove=True), *map(stage.bank.pay, payments()))
    stage.postponed.append(stage.rng.choice(payments()))


async def crowd(stage: Stage) -> None:
    """A dense random graph, with rings and chains that nobody planned."""
    accounts, rng = stage.accounts(8), stage.rng
    transfers = [
        stage.transfer(rng.choice(accounts), rng.choice(accounts), rng.randint(700, 1000), rng.randrange(30))
        for _ in range(40)
    ]
    for transfer in rng.sample(transfers, 4):
        transfer["payee_country"] = HIGH_RISK
    if rng.random() < 0.3:
        await asyncio.gather(*(stage.flag(account, "trusted") for account in accounts[:6]))
    await asyncio.gather(stage.flag(accounts[0], "mule"), *(stage.bank.pay(*transfers[i::5]) for i in range(5)))


async def rivals(stage: Stage) -> None:
    """Two contents race for one id, each through two nodes. Only one of them would be a leg of the ring."""
    accounts = stage.accounts(3)
    first, contested, last = stage.chain(accounts + accounts[:1], timed=True)
    rival = contested | {"payee": stage.name("A")}
    await stage.bank.pay(first)
    await asyncio.gather(*map(stage.bank.pay, stage.rng.sample([contested, rival] * 2, 4)))
    await stage.bank.pay(last, last, rival, stage.transfer(accounts[0], accounts[1], cents=0))
    stage.postponed.extend([first, contested])


async def shopping(stage: Stage) -> None:
    """Sent once whatever comes back, so that a refusal can be held to its word."""
    transfers = [stage.transfer(stage.name("A"), stage.merchant) for _ in range(stage.rng.choice([1, 1, 1, 10]))]
    await stage.bank.pay(*transfers, persist=False, hang_up=stage.rng.random() < 0.2)


async def sequel(stage: Stage) -> None:
    if stage.postponed:
        await stage.bank.pay(stage.postponed.pop(stage.rng.randrange(len(stage.postponed))))


WEIGHTS: dict[Callable[[Stage], Awaitable[None]], int] = {
    ring: 8,
    near_miss: 3,
    high_risk_chain: 3,
    funnel: 2,
    mule_network: 2,
    crowd: 1,
    rivals: 2,
    shopping: 6,
    sequel: 5,
}
