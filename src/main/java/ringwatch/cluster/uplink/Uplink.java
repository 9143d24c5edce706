package ringwatch.cluster.uplink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;

/**
 * Carries all that a node has for the leader, as one message for each entry or so. Any message may be lost, so whoever offers
 * something offers it again until the log shows it. Owned by the front loop.
 */
public final class Uplink {
    /** A writer's report: for these shards it holds everything through a position, and these above {@code from} are void. */
    public record Held(long[] shards, long from, long through, long[] voids) {}

    /** The proposals are packed, and in order. */
    @WireId(200)
    public record Message(List<byte[]> proposals, @Nullable Held held) {
        long bytes() {
            return proposals.stream().mapToLong(proposal -> proposal.length).sum();
        }
    }

    /** So that an overload, in which all is late, adds few messages to the leader's work. */
    private static final long HASTE_GAP_NANOS = Nanos.millis(15);

    private final Loop loop;
    private final Detours detours;
    private final long gapNanos;
    private final Coalescer sending;
    private final Coalescer reporting;
    private final Coalescer hastening;
    private final List<Runnable> sources = new ArrayList<>();
    private List<byte[]> proposals = new ArrayList<>();
    private @Nullable Held held;
    private boolean isGathering;
    private long sentNanos;

    /**
     * Messages are at least the gap apart. After each, all but the writer's reports wait for the patience to end, so that they can
     * leave with the next report. A node that has been quiet for that long sends at once.
     */
    public Uplink(Loop loop, Detours detours, long gapNanos, long patienceNanos) {
        this.loop = loop;
        this.detours = detours;
        this.gapNanos = gapNanos;
        this.sending = new Coalescer(loop, patienceNanos, this::send);
        this.reporting = patienceNanos > gapNanos ? new Coalescer(loop, 0, this::report) : sending;
        this.hastening = new Coalescer(loop, HASTE_GAP_NANOS, sending::requestNow);
        this.sentNanos = loop.nowNanos() - gapNanos;
    }

    /** Adds something that is called just before each message leaves, to offer what it has gathered. */
    public void addSource(Runnable source) {
        sources.add(source);
    }

    /** It holds from the next message on. */
    public void setPatience(long nanos) {
        sending.setGap(nanos);
    }

    /** From any thread: a source has something. */
    public void wake() {
        sending.request();
    }

    /** The same for something that cannot wait for company. Unless another such came just before, a message leaves at once. */
    public void wakeInHaste() {
        sending.request();
        hastening.request();
    }

    /** The same for the writer, which has a report for each entry. All checks wait for those. */
    public void wakeForReport() {
        reporting.request();
    }

    /** The same from the front loop. What a source adds for a later source leaves in the message that is being made. */
    public void wakeForOwnLoop() {
        if (!isGathering) {
            sending.request();
        }
    }

    /** Where offers go now. */
    public Route route() {
        return detours.route();
    }

    /** The log has for so long shown nothing of what was offered, so the route may be cut. */
    public void onSilence(long silenceNanos) {
        detours.onSilence(silenceNanos);
    }

    /** Only from a source, as are the other offers. */
    public void offer(byte[] proposal) {
        proposals.add(proposal);
    }

    public void offer(Held report) {
        held = report;
    }

    private void report() {
        if (loop.nowNanos() - sentNanos >= gapNanos) {
            sending.requestNow();
        } else {
            sending.request();
        }
    }

    private void send() {
        sentNanos = loop.nowNanos();
        isGathering = true;
        sources.forEach(Runnable::run);
        isGathering = false;
        if (!proposals.isEmpty() || held != null) {
            detours.send(new Message(proposals, held));
        }
        proposals = new ArrayList<>();
        held = null;
    }
}
