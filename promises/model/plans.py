"""What holds for all the stories of a round: the rules, their changes, and what else the hub does meanwhile."""

import random
from typing import Literal, NamedTuple

from record import Json

from .steps import BANKS

TICKS = 26
# `late_check`, `expire_release` and `expire_reject` put that rule into force for a moment. `list` opens the page of
# timeouts, and `sweep` releases all clean ones from it. `churn` ends more requests than a cluster remembers.
Event = Literal["late_check", "expire_release", "expire_reject", "list", "sweep", "churn"] | Json


class Plan(NamedTuple):
    seed: int
    rules: Json
    # What happens before each tick, if anything. An object is a change of the rules.
    events: dict[int, Event]
    # The ticks in which payments time out.
    stalls: list[int]


def plan(seed: int) -> Plan:
    pick = random.Random(seed)
    approvals, hurried = seed % 2 == 0, seed % 3 == 0
    rules = {
        "second_approval_from": "5000" if approvals else None,
        "min_amounts": {"ring": "100", "near_mule": "100"},
        "release_clean_timeouts": hurried and pick.random() < 0.2,
        "hold_for": None,
        "on_expiry": None,
    } | _changeable(pick)
    events: dict[int, Event] = {pick.randrange(5, TICKS - 10): _changeable(pick)}
    if pick.random() < 0.2:
        events[pick.randrange(5, TICKS - 5)] = {"second_approval_from": pick.choice((None, "500", "5000"))}
    if hurried:
        tick = pick.randrange(6, 14)
        releases: list[Event] = ["late_check", "expire_release", "sweep"]
        events |= {tick - pick.randint(1, 3): "list"}
        events |= dict(zip((tick, tick + 5, tick + 10), pick.sample(releases, 3), strict=True))
    elif approvals and pick.random() < 0.5:
        events[pick.randrange(10, 18)] = "churn"
    if pick.random() < 0.3:
        events[pick.randrange(TICKS - 6, TICKS)] = "expire_reject"
    return Plan(seed, rules, events, [1, 2, 3, pick.randrange(4, 12)] if hurried else [])


def _changeable(pick: random.Random) -> Json:
    actions = {
        "ring": pick.choice(("hold", "hold", "hold", "review", "watch")),
        "mule": pick.choice(("hold", "hold", "review")),
        "near_mule": pick.choice(("review", "review", "watch")),
        "from_mule": pick.choice(("hold", "hold", "watch", "off")),
        "reported": pick.choice(("review", "review", "review", "hold", "off")),
        "pass_through": pick.choice(("review", "off", "off")),
    }
    own = {reason: pick.choice(("hold", "review")) for reason in ("ring", "mule")}
    return {
        "actions": actions,
        "banks": {BANKS[0]: {"actions": own}} if pick.random() < 0.4 else {},
        "banks_resolve": pick.choice((*[["review"]] * 5, *[["hold", "review"]] * 3, [])),
    }
