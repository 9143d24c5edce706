"""A story that failed, as it is printed, and as a file from which it can be told again."""

import json
import re
from dataclasses import asdict
from pathlib import Path
from typing import NamedTuple

from .client import Answer
from .plans import Plan
from .steps import REST, Step
from .telling import Script, Telling


class Failure(NamedTuple):
    kind: str
    plan: Plan
    steps: list[Step]
    answers: list[Answer]
    repeated: bool = False

    @property
    def length(self) -> int:
        return sum(step != REST for step in self.steps)

    @property
    def is_a_race(self) -> bool:
        return any("beside" in step.how for step in self.steps)

    @property
    def script(self) -> Script:
        return lambda _: iter(self.steps)

    def __str__(self) -> str:
        lines = [f"FAIL {self.kind}", f"  seed {self.plan.seed}, rules {json.dumps(self.plan.rules)}"]
        for tick, (step, answer) in enumerate(zip(self.steps, self.answers, strict=True)):
            lines += [f"  {tick:2} {step}{_told(answer)}"] if step != REST else []
            lines += [f"     the hub: {self.plan.events[tick + 1]}"] if tick + 1 in self.plan.events else []
        return "\n".join(lines + ([] if self.repeated else ["  It was not seen to repeat."]))

    def save(self, folder: Path) -> Path:
        file = folder / f"{re.sub('[^a-z0-9]+', '-', self.kind)}.json"
        plan = self.plan._replace(events={t: e for t, e in self.plan.events.items() if t <= len(self.steps)})
        steps = ",\n".join(json.dumps(None if step == REST else asdict(step)) for step in self.steps)
        file.write_text(f'{{"kind": "{self.kind}",\n"plan": {json.dumps(plan._asdict())},\n"steps": [\n{steps}\n]}}\n')
        return file


def load(file: Path) -> Failure:
    saved = json.loads(file.read_text())
    events = {int(tick): event for tick, event in saved["plan"]["events"].items()}
    steps = [Step(**step) if step else REST for step in saved["steps"]]
    return Failure(saved["kind"], Plan(**saved["plan"] | {"events": events}), steps, [])


def failures_of(plan: Plan, telling: Telling) -> list[Failure]:
    return [Failure(kind, plan, telling.steps[:end], telling.answers[:end]) for kind, end in telling.failures.items()]


def _told(answer: Answer) -> str:
    said = answer.body.get("detail") or " ".join([answer.body.get("decision", ""), *answer.body.get("reasons", [])])
    return f" -> {answer.status}{' after a resend' * answer.resent} {said}".rstrip() if answer.status else ""
