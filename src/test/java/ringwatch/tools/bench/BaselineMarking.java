package ringwatch.tools.bench;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.audit.Excerpt;
import ringwatch.tools.audit.Sample;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Part;

/**
 * Has the oracle judge a run of the baseline, on legs from the generator: every ring that it found, and a sample of the
 * transfers for which it found none. The oracle is shown only legs that are earlier in time, so the subject comes last.
 */
final class BaselineMarking {
    /** Of the sample, those are {@code exhaustive} for which every leg that could matter was gathered. */
    record Marks(long rings, long exhaustive, long wrong) {}

    private record Subject(BaselineRun.Answer answer, Leg leg, List<Walk> walks) {}

    private final BaselineRun run;
    private final List<BaselineRun.Answer> answers;

    BaselineMarking(BaselineRun run) {
        this.run = run;
        answers = run.answers().stream().filter(answer -> !answer.timedOut()).toList();
    }

    Marks mark(int sampleSize) {
        var rings = answers.stream().filter(answer -> !answer.path().isEmpty()).toList();
        long invented = rings.parallelStream()
                .filter(answer -> !isRing(answer, answer.path().stream()))
                .count();

        var sample = new Sample<BaselineRun.Answer>(sampleSize);
        answers.stream().filter(answer -> answer.path().isEmpty()).forEach(sample::offer);
        var subjects = sample.items().stream().map(this::subject).toList();
        for (int step = 1; step < Rules.MAX_LEGS; step++) {
            step(subjects);
        }
        var whole = subjects.stream()
                .filter(subject -> !narrowest(subject).isTooWide())
                .toList();
        long missed = whole.parallelStream()
                .filter(subject -> isRing(
                        subject.answer,
                        Arrays.stream(narrowest(subject).serials()).boxed()))
                .count();
        return new Marks(rings.size(), whole.size(), invented + missed);
    }

    private Subject subject(BaselineRun.Answer answer) {
        var leg = run.leg(run.id(answer.turn()));
        return new Subject(answer, leg, List.of(new Walk(leg, true), new Walk(leg, false)));
    }

    private static Walk narrowest(Subject subject) {
        return subject.walks.stream()
                .min(Comparator.comparingInt(walk -> walk.serials().length))
                .orElseThrow();
    }

    /** Offers each walk the history, and the transfers that were answered before its subject was sent. */
    private void step(List<Subject> subjects) {
        record Open(Subject subject, Walk.Opening opening) {}
        var byAccount = subjects.stream()
                .flatMap(subject -> subject.walks.stream()
                        .flatMap(walk -> walk.takeOpenings().stream())
                        .map(opening -> new Open(subject, opening)))
                .collect(Collectors.groupingBy(open -> side(open.opening.account(), open.opening.walk().forward)));
        long history = run.meridian.size(Part.HISTORY);
        LongStream.range(-answers.size(), byAccount.isEmpty() ? -answers.size() : history)
                .parallel()
                .forEach(index -> {
                    var live = index < 0 ? answers.get((int) (-1 - index)) : null;
                    long id = live == null ? index : run.id(live.turn());
                    var leg = run.leg(id);
                    for (long side : new long[] {side(leg.payer(), true), side(leg.payee(), false)}) {
                        for (var open : byAccount.getOrDefault(side, List.of())) {
                            if (leg.timeMicros() < open.subject.leg.timeMicros()
                                    && (live == null || live.answeredNanos() < open.subject.answer.sentNanos())) {
                                open.opening.offer(id, leg);
                            }
                        }
                    }
                });
    }

    private static long side(long account, boolean paying) {
        return 2 * account + (paying ? 1 : 0);
    }

    private boolean isRing(BaselineRun.Answer answer, Stream<Long> others) {
        var subject = event(run.id(answer.turn()));
        var earlier = others.map(this::event)
                .filter(other ->
                        other.transfer().timeMicros() < subject.transfer().timeMicros())
                .toList();
        return new Excerpt(Rules.DEFAULT, earlier, List.of(new Saved(1, subject)))
                .reasons(1)
                .contains(Reason.RING);
    }

    private Event.History event(long id) {
        return new Event.History(id < 0 ? run.meridian.live(-1 - id) : run.meridian.history(id));
    }
}
