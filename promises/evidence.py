"""Whether what an alert cites was saved by its transfer's position, and proves its reason."""

from itertools import pairwise

from judge import MOST_LEGS, Leg, World
from passing import Passing
from record import Json
from strength import Grader


def is_sound(alert: Json, world: World) -> bool:
    return _proves_reason(alert, world) and (alert["strength"] == "weak" or _is_strong(alert, world))


def _is_strong(alert: Json, world: World) -> bool:
    grader, cited = Grader(world, world.legs[alert["transfer"]]), [world.legs[id] for id in alert["transfers"]]
    if alert["kind"] == "ring":
        return grader.is_strong_ring(cited)
    if alert["kind"] == "high_risk_flow":
        return grader.is_strong_chain(cited[-2])
    if alert["kind"] in ("from_mule", "reported", "report"):
        return True
    if alert["kind"] == "pass_through":
        return {*cited} in Passing(world, grader.judged).strong_proofs()
    ways = (steps for steps in grader.ways_along(alert["accounts"]) if {*steps} == {*cited, *alert["links"]})
    return any(grader.is_strong_path(alert["accounts"], steps) for steps in ways)


def _proves_reason(alert: Json, world: World) -> bool:
    if any(id not in world.legs for id in (alert["transfer"], *alert["transfers"])):
        return False
    judged, cited = world.legs[alert["transfer"]], [world.legs[id] for id in alert["transfers"]]
    accounts = alert["accounts"]
    if any(leg.position > judged.position for leg in cited) or len(set(accounts)) != len(accounts):
        return False
    if alert["kind"] in ("mule", "near_mule"):
        return _leads_to_mule(alert, judged, cited, world)
    if alert["kind"] == "from_mule":
        path = ([judged.payee, judged.payer], [judged]) if judged.payer != judged.payee else ([judged.payer], [])
        return (accounts, cited) == path and world.flagged(judged.payer, "mule", judged.position)
    if alert["kind"] == "report":
        return (accounts[-1], cited) == (judged.payee, [judged])
    if alert["kind"] == "reported":
        standing = {report["transfer"] for report in world.standing_reports(judged.payee, judged.position)}
        return accounts == [judged.payee] and len(cited) in (1, 2) and {*alert["transfers"]} <= standing
    if alert["kind"] == "pass_through":
        return accounts == [judged.payer, judged.payee] and any(p <= {*cited} for p in Passing(world, judged).proofs())
    if judged not in cited or len(cited) > MOST_LEGS or not all(b.follows(a) for a, b in pairwise(cited)):
        return False
    payers = [leg.payer for leg in cited]
    if alert["kind"] == "ring":
        return len(cited) >= 3 and accounts == payers and cited[-1].payee == payers[0]
    traced_back = len(cited) == MOST_LEGS or not world.extensions(cited, judged.position)
    return len(cited) >= 2 and cited[-1] == judged and accounts == [*payers, judged.payee] and traced_back


def _leads_to_mule(alert: Json, judged: Leg, cited: list[Leg], world: World) -> bool:
    accounts, links, at = alert["accounts"], set(alert["links"]), judged.position

    def is_step(near: str, far: str) -> bool:
        paid = any({leg.payer, leg.payee} == {near, far} for leg in cited)
        return paid or bool(links & world.links(near, at) & world.links(far, at))

    return (
        len(accounts) in ((1,) if alert["kind"] == "mule" else (2, 3))
        and accounts[0] == judged.payee
        and world.flagged(accounts[-1], "mule", at)
        and not any(world.flagged(account, "exempt", at) for account in accounts[:-1])
        and all(is_step(near, far) for near, far in pairwise(accounts))
    )
