"""Stalls that make timeouts, and kills and pauses under which every answer is judged as without them."""

import asyncio
import random
import signal
from collections.abc import Coroutine

from machines import Machines

from .client import Client

# The model takes each decision as given, so a timeout that a slow machine causes is one more story.
DEADLINE_SECONDS = 1


class Faults:
    """One at a time."""

    def __init__(self, machines: Machines) -> None:
        self._machines, self._turn = machines, asyncio.Lock()

    async def stall(self, client: Client, payments: list[Coroutine[None, None, None]]) -> None:
        """Makes them while the log has no majority, for longer than the deadline."""
        nodes = self._machines.nodes
        async with self._turn:
            client.nodes = nodes[:2]
            made = asyncio.gather(*payments)
            await self._pause(DEADLINE_SECONDS + 0.4, *nodes[2:])
            client.nodes = nodes
            await made

    async def strike(self, seed: int) -> None:
        """Goes on until it is cancelled."""
        pick, machines = random.Random(seed), self._machines
        while True:
            await asyncio.sleep(pick.uniform(1, 4))
            async with self._turn:
                node = pick.choice(machines.nodes)
                if pick.random() < 0.3:
                    machines.kill(node)
                    machines.start(node)
                else:
                    await self._pause(pick.uniform(0.3, 4), node)
                await asyncio.to_thread(machines.wait_until_ready)

    async def _pause(self, seconds: float, *nodes: int) -> None:
        self._machines.signal(signal.SIGSTOP, *nodes)
        try:
            await asyncio.sleep(seconds)
        finally:
            self._machines.signal(signal.SIGCONT, *nodes)
