"""History that travels beside the log. It does so only while no live transfer comes, so no recorded suite has any."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import disks
from burdens import write_history
from keeper import Keeper, losses
from machines import Machines

ROWS = 1_000_000


def an_import_outlives_its_keepers(machines: Machines, keeper: Keeper) -> Iterator[str]:
    """One node misses the import, so its parcels are kept. Another is killed amid it. Then two lose their parcels."""
    away, killed, flipped, emptied = 4, 3, 0, 1
    history = machines.cluster.with_name("history")
    rows = write_history(history, ROWS)

    def parcels(node: int) -> bool:
        return any(machines.data(node).glob(disks.PARCELS))

    machines.wait("decisions", 60, lambda: keeper.rows)
    machines.kill(away)
    with keeper.resting, ThreadPoolExecutor(1) as pool:
        importing = pool.submit(machines.command, "import", history)
        machines.wait(f"node {killed} to keep a parcel", 120, lambda: parcels(killed))
        machines.kill(killed)
        machines.start(killed)
        importing.result()
    machines.wait_until_ready()
    machines.kill(flipped, emptied)
    disks.corrupt(machines.data(flipped), disks.PARCELS)
    disks.delete(machines.data(emptied), disks.PARCELS)
    machines.start(away, flipped, emptied)
    machines.wait_until_ready()
    yield from losses(rows, machines.target, [away, away, killed, flipped, emptied])
