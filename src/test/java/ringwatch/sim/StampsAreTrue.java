package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.pipeline.ingest.Outcome;

/**
 * Each stamp is a time that three clocks showed a moment ago. And none is refused while three members with right clocks are up,
 * unless an earlier stamp stands ahead.
 */
final class StampsAreTrue implements Checker {
    /** Clocks may differ by half of it, and stamps stand ahead by the other half. */
    private static final long SLACK_MICROS = 1_000_000;

    /** A reading that was slow to arrive is as uncertain as it is old. */
    private static final long READING_MICROS = 2_000_000;

    private record Clock(int node, long skewMicros) {}

    private final Scheduler scheduler;
    private final Witness witness;
    private final Health health;
    private final List<Host> hosts;
    private final Map<Clock, Long> lastShownNanos = new HashMap<>();
    private final Map<Name, Long> firstSentNanos = new HashMap<>();
    private long stampingSince = Health.NEVER;
    private long lastStampMicros;
    private int checked;

    StampsAreTrue(Scheduler scheduler, Witness witness, Health health, List<Host> hosts) {
        this.scheduler = scheduler;
        this.witness = witness;
        this.health = health;
        this.hosts = hosts;
    }

    static boolean isRefusalOfAStamp(Outcome outcome) {
        return Arrays.stream(Stamps.Refusal.values())
                .anyMatch(refusal -> outcome.equals(new Outcome.Refused(refusal.cause())));
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.Taken taken) {
            taken.transfers().stream()
                    .filter(Transfer::stamped)
                    .forEach(transfer -> firstSentNanos.putIfAbsent(transfer.id(), scheduler.now()));
        } else if (seen instanceof Seen.Answered answered && isRefusalOfAStamp(answered.outcome())) {
            require(answered.transfer().stamped(), "A transfer with a time needs no clock", answered);
            require(
                    answered.sentNanos() < stampingSince + Nanos.millis(500),
                    "Three right clocks are enough",
                    answered);
            require(
                    witness.first(answered.transfer().id())
                            .filter(first -> first.savedAtNanos() < answered.sentNanos() && !witness.isForgotten(first))
                            .isEmpty(),
                    "A resend needs no stamp",
                    answered);
        }
    }

    @Override
    public void look() {
        hosts.forEach(host -> lastShownNanos.put(new Clock(host.id, host.wallSkewMicros), scheduler.now()));
        for (; checked < witness.saved.size(); checked++) {
            if (witness.saved.get(checked).event() instanceof Event.Live(var transfer) && transfer.stamped()) {
                lastStampMicros = transfer.timeMicros();
                check(transfer);
            }
        }
        long right = witness.placement().seats().stream()
                .filter(node -> health.upSince(node) != Health.NEVER && hosts.get(node).wallSkewMicros == 0)
                .count();
        boolean mustStamp = right >= 3
                && health.servingSince() != Health.NEVER
                && lastStampMicros <= micros(scheduler.now()) + SLACK_MICROS / 2;
        stampingSince = mustStamp ? Math.min(stampingSince, scheduler.now()) : Health.NEVER;
    }

    /** It was stamped at some time since it was first sent. One that was never sent came with a backup. */
    private void check(Transfer transfer) {
        var sentNanos = firstSentNanos.get(transfer.id());
        if (sentNanos == null) {
            return;
        }
        long slack = SLACK_MICROS + (health.servingSince() <= sentNanos ? 0 : READING_MICROS);
        long witnesses = lastShownNanos.entrySet().stream()
                .filter(shown -> micros(shown.getValue()) >= micros(sentNanos) - READING_MICROS)
                .map(Map.Entry::getKey)
                .filter(clock -> transfer.timeMicros() - clock.skewMicros >= micros(sentNanos) - slack
                        && transfer.timeMicros() - clock.skewMicros <= micros(scheduler.now()) + slack)
                .map(Clock::node)
                .distinct()
                .count();
        require(witnesses >= 3, "A stamp rests on three clocks", transfer);
    }

    private static long micros(long nanos) {
        return Host.EPOCH_MICROS + nanos / 1000;
    }
}
