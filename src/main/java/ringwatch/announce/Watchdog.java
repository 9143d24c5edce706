package ringwatch.announce;

import java.util.concurrent.atomic.AtomicInteger;
import ringwatch.log.ReplicatedLog;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/**
 * Gives up the lead when the front loop stands still. The log then looks well to its followers, though nothing is appended.
 * It counts its own turns on another loop, so a pause of the whole process is not taken for that.
 */
public final class Watchdog {
    private static final long TURN_NANOS = Nanos.millis(100);
    private static final int TURNS_TO_GIVE_UP = 5;

    private final Loop loop;
    private final ReplicatedLog log;
    private final int self;
    private final AtomicInteger turns = new AtomicInteger();

    public Watchdog(Loop loop, ReplicatedLog log, int self) {
        this.loop = loop;
        this.log = log;
        this.self = self;
    }

    public void start() {
        loop.every(TURN_NANOS, () -> {
            if (turns.incrementAndGet() % TURNS_TO_GIVE_UP == 0 && log.state().leader() == self) {
                log.handOver();
            }
        });
    }

    /** On the front loop. */
    public void tick() {
        turns.set(0);
    }
}
