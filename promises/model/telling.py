"""Tells one story on a cluster, a step in each tick, and has each step judged."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from record import Json

from . import calls, effects, lawful, memory, protections, races, second_names, standing
from .client import Answer, Client
from .money import Outcomes
from .steps import ANSWERS, REST, Step
from .story import Page, Payment, Story, Turn
from .view import look

NOTHING_SENT = Answer(0, [], "", 0, False)

Script = Callable[[Story], Iterator[Step]]


class Telling:
    """It ends with a wrong effect, since the model cannot say what should follow one."""

    def __init__(self, client: Client, prefix: str, script: Script) -> None:
        self.story = Story(client, prefix)
        self.steps: list[Step] = []
        self.answers: list[Answer] = []
        # Each kind of failure, with how many steps led to it.
        self.failures: dict[str, int] = {}
        self.over = False
        self._script = script(self.story)
        self._turn: Turn | None = None
        self._rivals_answer: Answer | None = None

    def choose(self) -> Step:
        self.steps.append(next(self._script, REST))
        self.answers.append(NOTHING_SENT)
        return self.steps[-1]

    async def act(self, tick: int, rules: Json) -> None:
        """Takes the step that was chosen last."""
        story, step = self.story, self.steps[-1]
        self.rest(tick, rules)
        subject = story.subject(step)
        request = story.request(step) if step.verb in ANSWERS else None
        if step == REST or subject is None or (step.verb in ANSWERS and not request):
            return
        path = calls.page_path(story, step, subject, request)
        if step.page in ("open", "fresh"):
            read = await story.client.call(step.who, path)
            if read.taken:
                alerts = len(story.view.alerts) if "seen" in read.body else None
                story.pages[step.who, path] = Page(tick, read.text, read.body, read.position, alerts)
            else:
                story.pages.pop((step.who, path), None)
        page = Page() if step.page == "none" else story.pages.get((step.who, path))
        if step.page == "open" or page is None:
            return
        sending = calls.send(story, step, subject, request, page, tick)
        if rival := races.rival_of(step):
            answer, self._rivals_answer = await races.run(story, rival, tick, sending)
        else:
            answer = await sending
        if "despite" in answer.body:
            overruled = standing.objections(story, story.view, subject)
            warned = replace(page, warned=tick, despite=answer.body["despite"], overruled=overruled)
            story.pages[step.who, path] = warned
            if step.how.get("anyway") and not rival:
                page, answer = warned, await calls.send(story, step, subject, request, warned, tick)
        self.answers[-1] = answer
        if answer.resent and answer.status != 200:
            # Nobody can say whether the first attempt was saved, or will be.
            self.over = True
        if step.verb == "pay" and answer.status == 200:
            how = step.how
            outcomes = Outcomes(how["amount"])
            story.payments[subject] = Payment(step.who, how["payer"], how["payee"], tick, answer.body, rules, outcomes)
        self._turn = Turn(tick, step, subject, page, answer, request, rules, story.view, story.view)

    def rest(self, tick: int, rules: Json) -> None:
        view = self.story.view
        self._turn = Turn(tick, REST, REST.on, Page(), NOTHING_SENT, None, rules, view, view)

    async def judge(self, news: str | None) -> None:
        """Reads the step's subject and all that the `news` name, or with none the whole story."""
        story, turn = self.story, self._turn
        if self.over or not turn:
            return
        sent = {story.id(turn.subject), turn.request.id if turn.request else ""} if turn.answer.taken else set()
        last = story.view
        if turn.answer.status == 202 and "approval" in turn.answer.body:
            sent = {turn.answer.body["id"]}
            last = replace(last, requests=last.requests | dict.fromkeys(sent, "waiting"))
        ids = {name: story.id(name) for name in story.payments}
        turn.after = await look(
            story.client, story.prefix, ids, last, lambda id: news is None or id in sent or f'"{id}"' in news
        )
        if rival := races.rival_of(turn.step):
            self.over = True
            for kind in races.judge(story, turn, rival, self._rivals_answer):
                self.fail(kind)
            return
        memory.note_requests(story, turn)
        for judge in (protections.judge, second_names.judge, lawful.judge, effects.judge):
            for kind in judge(story, turn):
                self.fail(kind, fatal=judge is effects.judge)
        memory.remember(story, turn)

    def fail(self, kind: str, fatal: bool = True) -> None:
        self.failures.setdefault(kind, len(self.steps))
        self.over |= fatal

    def has_clean_timeouts(self) -> bool:
        """Whether a late check must release one of its transfers."""
        story, turn = self.story, self._turn
        return (
            not self.over
            and turn is not None
            and any(
                payment.timed_out
                and lawful.is_clean(story, replace(turn, before=story.view), name)
                and not any(alert.strong for alert in story.view.alerts_of(name))
                for name, payment in story.payments.items()
            )
        )
