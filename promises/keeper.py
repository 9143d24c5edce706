"""A light load that keeps every row it is given, to ask for them all again."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from machines import Stuck, call
from record import Json
from wire import Target

PAUSE_SECONDS = 0.05
PATIENCE_SECONDS = 120
READERS = 8


def lone_transfer(number: int) -> Json:
    return {"id": f"K{number}", "payer": f"KA{number}", "payee": f"KB{number}", "amount": 10}


def ring(name: str) -> list[Json]:
    return [{"id": f"{name}{i}", "payer": f"{name}{i}", "payee": f"{name}{(i + 1) % 3}", "amount": 9} for i in range(3)]


class Keeper:
    """Pays through each node in turn, in a thread of its own, until the block ends."""

    def __init__(self, target: Target, transfer: Callable[[int], Json] = lone_transfer) -> None:
        self.rows: list[Json] = []
        # It pays nothing while another holds this.
        self.resting = threading.Lock()
        self._target, self._transfer = target, transfer
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._pay)

    def __enter__(self) -> "Keeper":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._over.set()
        self._thread.join()

    def _pay(self) -> None:
        for number in itertools.count():
            if self._over.wait(PAUSE_SECONDS):
                return
            with self.resting:
                node = number % len(self._target.addresses)
                status, row = call(self._target, node, "/v1/transfers", self._transfer(number))
            if status == 200:
                self.rows.append(row)


def losses(rows: list[Json], target: Target, nodes: Sequence[int]) -> Iterator[str]:
    """Asks one of the nodes for each row."""

    def read(row: Json, node: int) -> tuple[int, Json]:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (answer := call(target, node, f"/v1/transfers/{row['id']}"))[0] not in (200, 404):
            if time.monotonic() > deadline:
                pool.shutdown(wait=False, cancel_futures=True)
                raise Stuck(f"node {node} still answers {answer[0]} for {row['id']}")
            time.sleep(0.5)
        return answer

    if not rows:
        yield "no transfer was decided"
    with ThreadPoolExecutor(READERS) as pool:
        for row, (status, found) in zip(rows, pool.map(read, rows, itertools.cycle(nodes)), strict=True):
            if not row.items() <= found.items():
                yield f"{row} was acknowledged, and is now {status} {found}"
