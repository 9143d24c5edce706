"""A warning and an action that are sent at once. The one at the lower position counts, and the story ends there."""

import asyncio
import random
from collections.abc import Awaitable, Iterator

from . import calls, protections
from .client import Answer
from .steps import Step
from .story import Page, Story, Turn, Warned


def rival_of(step: Step) -> Step | None:
    """A note or a report."""
    return Step(**step.how["beside"]) if "beside" in step.how else None


async def run(story: Story, rival: Step, tick: int, action: Awaitable[Answer]) -> tuple[Answer, Answer | None]:
    async def soon(call: Awaitable[Answer]) -> Answer:
        await asyncio.sleep(random.uniform(0, story.client.usual_seconds))
        return await call

    if not (subject := story.subject(rival)):
        return await action, None
    return await asyncio.gather(soon(action), soon(calls.send(story, rival, subject, None, Page(), tick)))


def judge(story: Story, turn: Turn, rival: Step, answer: Answer | None) -> Iterator[str]:
    subject, why = story.subject(rival), story.why(rival, turn.tick)
    if not subject or not answer or answer.status != 200 or answer.resent or turn.answer.status != 200:
        return
    concerns, warned_at = [subject], answer.body.get("position")
    if rival.verb == "report":
        concerns += [story.payments[subject].payee, f"@{answer.body['case']}"]
        earlier = len(turn.before.transfers[subject]["actions"])
        new = turn.after.transfers[subject]["actions"][earlier:]
        warned_at = next((action["position"] for action in new if action["why"] == why), None)
    if warned_at and warned_at < _first_effect(turn):
        before = set(protections.judge(story, turn))
        story.warnings.append(Warned(rival.verb, rival.who, turn.tick + 1, tuple(concerns), why))
        yield from (f"in a race, {kind}" for kind in protections.judge(story, turn) if kind not in before)


def _first_effect(turn: Turn) -> int:
    released = [turn.after.transfers[name]["actions"] for name in turn.resolved("release")]
    positions = [action["position"] for actions in released for action in actions if action["action"] == "release"]
    own = turn.answer.body.get("ended_position" if turn.request else "position")
    return int(min([*positions, *([own] if own else [])], default=0))
