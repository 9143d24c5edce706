package ringwatch.sim;

import static ringwatch.sim.Checker.expect;

import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Outcome;

/**
 * While nothing is wrong but one stalled writer, every transfer is decided within 150 ms, with no timeout or refusal.
 */
final class CalmIsPrompt implements Checker {
    private static final long DEADLINE_NANOS = Nanos.millis(150);

    private final Scheduler scheduler;
    private final Witness witness;
    private final Health health;

    CalmIsPrompt(Scheduler scheduler, Witness witness, Health health) {
        this.scheduler = scheduler;
        this.witness = witness;
        this.health = health;
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.Answered answered && answered.requestSize() <= Intake.MAX_UNPACED) {
            health.look();
            if (health.calmSince() <= answered.sentNanos()) {
                long took = scheduler.now() - answered.sentNanos();
                expect(
                        took <= DEADLINE_NANOS && isDecided(answered),
                        "A calm cluster decides in time",
                        answered,
                        took + " ns");
            }
        }
    }

    /**
     * A resend gets the first one's row, which may be a timeout from rougher times. It is told to try again only if
     * the first was forgotten while the resend was under way.
     */
    private boolean isDecided(Seen.Answered answered) {
        return switch (answered.outcome()) {
            case Outcome.Decided(var row, boolean _) -> !row.timedOut() || savedAtNanos(row) < health.calmSince();
            case Outcome.Conflict _, Outcome.PossibleDuplicate _, Outcome.NameTaken _, Outcome.BankUnknown _ -> true;
            case Outcome.Unknown _ ->
                witness.usesSince(answered.sentNanos(), answered.transfer().id())
                        .anyMatch(witness::isForgotten);
            case Outcome.Refused refused -> StampsAreTrue.isRefusalOfAStamp(refused); // That checker judges it.
            case Outcome.Undecided _ -> false;
        };
    }

    private long savedAtNanos(Row row) {
        return witness.at(row.position(), row.id()).orElseThrow().savedAtNanos();
    }
}
