"""Calls that a client does not wait for."""

import asyncio
from collections.abc import Awaitable
from contextlib import suppress


class Tasks:
    """Starts work without waiting for it, up to a bound beyond which the caller holds back."""

    def __init__(self, bound: int) -> None:
        self._bound = bound
        self._open: set[asyncio.Future[object]] = set()

    def has_room(self) -> bool:
        return len(self._open) < self._bound

    def start(self, work: Awaitable[object]) -> None:
        task = asyncio.ensure_future(work)
        self._open.add(task)
        task.add_done_callback(self._open.discard)

    async def finish(self, seconds: float | None) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*self._open), seconds)
