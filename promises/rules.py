"""The rules that a recorded run may change, as they bear on one bank's transfers."""

from decimal import Decimal

from record import Json

# In the order in which a row lists them.
USUAL = {
    "ring": "hold",
    "mule": "hold",
    "near_mule": "review",
    "high_risk_flow": "review",
    "from_mule": "hold",
    "reported": "review",
    "pass_through": "review",
}
NEWER = ("from_mule", "reported", "pass_through")
NEW_CLUSTER: Json = {"actions": USUAL, "min_amounts": {}, "banks": {}, "large_ring": "500"}
UPGRADED: Json = NEW_CLUSTER | {"actions": USUAL | dict.fromkeys(NEWER, "off"), "large_ring": None}


class Rules:
    def __init__(self, document: Json, bank: str) -> None:
        own = document["banks"].get(bank, {})
        floors = document["min_amounts"] | own.get("min_amounts", {})
        self.actions: dict[str, str] = document["actions"] | own.get("actions", {})
        self.floors = {reason: Decimal(amount) for reason, amount in floors.items()}
        self.large_ring = Decimal(document["large_ring"] or "Infinity")

    def decision_for(self, reasons: list[str]) -> str:
        if "timeout" not in reasons and any(self.actions[reason] == "hold" for reason in reasons):
            return "hold"
        return "review" if reasons else "approve"


def say_the_same(one: Json, other: Json) -> bool:
    return all(vars(Rules(one, bank)) == vars(Rules(other, bank)) for bank in ("", *one["banks"], *other["banks"]))
