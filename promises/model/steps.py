"""The words in which a story is told. They name nothing of a cluster, so a story can be told again."""

from dataclasses import dataclass, field
from typing import Literal

from record import Json

ANALYSTS, ADMINS, BANKS = ("ana", "ben", "cy"), ("ada", "bob"), ("north", "south", "east")
# The token in the cluster's folder.
ROOT = "root"
STAFF = (*ANALYSTS, *ADMINS, ROOT)
ACCOUNTS = ("A", "B", "C", "D")

CLOSINGS = ("confirm", "false_alarm")
BULK = {"release_all": "release", "reject_all": "reject"}
# Each action on an account, with the flag that it sets or removes.
FLAGS = {
    "flag_mule": ("mule", True),
    "unflag_mule": ("mule", False),
    "exempt": ("exempt", True),
    "unexempt": ("exempt", False),
    "trust": ("trusted", True),
    "distrust": ("trusted", False),
}
ANSWERS = ("approve", "decline")

# With `open`, the person only opens the page for the action. `kept` acts from that page, however old it is by then.
Paging = Literal["none", "fresh", "open", "kept"]


@dataclass(frozen=True)
class Step:
    """`on` is an account, a transfer such as `T2`, or a case such as `ring@T2`, which has that alert of T2."""

    who: str
    verb: str
    on: str
    page: Paging = "none"
    how: Json = field(default_factory=dict)

    @property
    def way(self) -> str:
        """Names the way in, and nothing that differs between two stories of one bug."""
        who = "a bank's " if self.who in BANKS else ""
        marks = [str(self.how[key]) for key in ("of", "outcome", "via") if key in self.how]
        return who + " ".join([self.verb, *marks, *(["with resolve"] if self.how.get("resolve") else [])])

    def __str__(self) -> str:
        how = "".join(f" {key}={value}" for key, value in self.how.items())
        if self.page == "open":
            return f"{self.who} opens the page to {self.verb} {self.on}{how}"
        source = {"none": "", "fresh": ", from a fresh page", "kept": ", from that page"}[self.page]
        return f"{self.who}: {self.verb} {self.on}{how}{source}"


REST = Step(ROOT, "rest", "A")


def sort_of(subject: str) -> str:
    return "case" if "@" in subject else "transfer" if subject.startswith("T") else "account"
