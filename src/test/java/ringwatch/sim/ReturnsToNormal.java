package ringwatch.sim;

import static ringwatch.sim.Checker.expect;

import java.util.List;
import ringwatch.base.loop.Nanos;

/**
 * No trouble outlives its cause. Some seconds after the last fault or flood has ended, every node is ready and the leader
 * stays. Soon after that no node refuses anybody, so that {@link CalmIsPrompt} holds for whatever comes next.
 */
final class ReturnsToNormal implements Checker {
    /** It allows for a node that finds its disk damaged, and copies its shards again. */
    private static final long CALM_WITHIN_NANOS = Nanos.seconds(10);

    private static final long NORMAL_WITHIN_NANOS = Nanos.seconds(2);

    private final Scheduler scheduler;
    private final Health health;
    private final List<Host> hosts;
    private long troubledNanos;
    private long calmNanos;

    ReturnsToNormal(Scheduler scheduler, Health health, List<Host> hosts) {
        this.scheduler = scheduler;
        this.health = health;
        this.hosts = hosts;
    }

    @Override
    public void look() {
        long now = scheduler.now();
        troubledNanos = health.isTroubled() ? now : troubledNanos;
        calmNanos = health.calmSince() <= now ? now : calmNanos;
        expect(
                now - Math.max(troubledNanos, calmNanos) <= CALM_WITHIN_NANOS,
                "The cluster calms down once its trouble has ended");
        if (now - Math.max(troubledNanos, health.calmSince()) >= NORMAL_WITHIN_NANOS) {
            for (var host : hosts) {
                expect(!host.isRefusing(), "A calm cluster refuses nobody", host.id);
            }
        }
    }

    /** Each run ends with enough calm to be judged. */
    @Override
    public void atEnd() {
        scheduler.runUntil(
                () -> scheduler.now() - health.calmSince() >= NORMAL_WITHIN_NANOS
                        || hosts.stream().noneMatch(Host::isRefusing),
                Health.LOOK_NANOS,
                CALM_WITHIN_NANOS);
        expect(hosts.stream().noneMatch(Host::isRefusing), "In the end no node refuses");
    }
}
