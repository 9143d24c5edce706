"""What a retention promises. The cluster forgets the record's transfers, so this comes after the last reads."""

import time
from collections.abc import Iterator
from urllib.parse import quote

from keeper import ring
from machines import Machines
from record import Json

KEPT_SECONDS = 10
PATIENCE_SECONDS = 60


def forgets_in_time_and_on_every_node(machines: Machines) -> Iterator[str]:
    """The last node is down while the others forget."""
    cursor = machines.settled(0, "/v1/decisions?limit=1")[1]["next"]
    position = machines.settled(0, "/v1/committed")[1]["announced_through"]
    machines.settled(0, "/v1/retention", {"records": f"PT{KEPT_SECONDS}S", "confirm": True}, position)
    old, began = ring("OLD"), time.monotonic()
    rows = [_pay(machines, leg) for leg in old[:2]]
    machines.kill(machines.nodes[-1])
    lookup = f"/v1/transfers/{old[0]['id']}"
    machines.wait("a transfer to be forgotten", PATIENCE_SECONDS, lambda: machines.call(0, lookup)[0] == 404)
    if (age := time.monotonic() - began) < KEPT_SECONDS:
        yield f"a transfer was forgotten after {age:.1f} s of {KEPT_SECONDS}"
    machines.start(machines.nodes[-1])
    for node in reversed(machines.nodes):
        for path, status in ((lookup, 404), (f"/v1/decisions?after={quote(cursor)}", 410)):
            if (answer := machines.settled(node, path))[0] != status:
                yield f"node {node} answered {path} with {answer}, not {status}"
    if "ring" in (row := _pay(machines, old[2]))["reasons"]:
        yield f"{row} has a ring whose first leg is forgotten"
    if (row := _pay(machines, old[0]))["position"] <= rows[1]["position"]:
        yield f"a forgotten transfer, sent again, got {row}"
    if not {"ring", "timeout"} & {*(row := [_pay(machines, leg) for leg in ring("NEW")][-1])["reasons"]}:
        yield f"{row} closes a ring of legs that are kept"


def _pay(machines: Machines, transfer: Json) -> Json:
    return machines.settled(0, "/v1/transfers", transfer)[1]
