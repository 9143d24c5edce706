"""Finds the shortest story that still fails in the same way, by telling it again with steps left out."""

from collections.abc import Awaitable, Callable, Collection

from .failures import Failure, failures_of
from .plans import TICKS, Plan
from .steps import REST
from .telling import Script, Telling

PASSES = 2
COPIES_OF_A_RACE = 100

Play = Callable[[Plan, list[Script], int], Awaitable[list[Telling]]]


async def tell_again(trials: list[Failure], play: Play) -> list[Failure | None]:
    """They are of one round. Gives each as it failed this time, if it did so in the same way."""
    plan = trials[0].plan
    ticks = min(TICKS, 1 + max(len(trial.steps) for trial in trials))
    copies = [trial for trial in trials for _ in range(COPIES_OF_A_RACE // len(trials) + 1 if trial.is_a_race else 1)]
    tellings = await play(plan, [copy.script for copy in copies], ticks)
    found = {
        id(copy): again._replace(repeated=True)
        for copy, telling in zip(copies, tellings, strict=True)
        for again in failures_of(plan, telling)
        if again.kind == copy.kind
    }
    return [found.get(id(trial)) for trial in trials]


async def shrink(failures: list[Failure], play: Play) -> list[Failure]:
    """A pass leaves out each step alone, and then more and more of those that were needless."""
    best = {failure.kind: failure for failure in failures}

    async def attempt(trials: list[Failure]) -> list[Failure | None]:
        results = await tell_again(trials, play)
        for again in filter(None, results):
            if again.length <= best[again.kind].length:
                best[again.kind] = again
        return results

    for _ in range(PASSES):
        alone = [(f, tick) for f in failures for tick, step in enumerate(f.steps) if step != REST]
        results = await attempt([_without(failure, [tick]) for failure, tick in alone] + failures)
        needless = {
            f.kind: [t for (g, t), again in zip(alone, results, strict=False) if again and g is f] for f in failures
        }
        trials = [_without(f, needless[f.kind][n:]) for f in failures for n in range(len(needless[f.kind]))]
        if not trials:
            break
        await attempt(trials)
        failures = [best[f.kind] for f in failures if best[f.kind].length > f.length - len(needless[f.kind])]
        if not failures:
            break
    return list(best.values())


def _without(failure: Failure, ticks: Collection[int]) -> Failure:
    return failure._replace(steps=[REST if tick in ticks else step for tick, step in enumerate(failure.steps)])
