package ringwatch.cluster.feed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Transport;

/**
 * Chooses the member that streams the log to this node. Each node has its usual one, which {@link Feeders} names.
 * When that is silent, and now and then in case it lags, the others are asked only whether
 * they have more. Taking the same entries from several would multiply the traffic just when it is heaviest. A source
 * that keeps bringing entries later than another member tells of them is left too. During a large import, a
 * {@link RelayChoice} chooses instead, and a {@link CatchUp} while the node is far behind. Owned by the front loop.
 */
final class FeedSource {
    private static final long SILENCE_NANOS = Nanos.millis(15);

    /** Once another member is known to have more, the stream gets this long to bring it, and longer if it is large. */
    private static final long GRACE_NANOS = Nanos.millis(5);

    /** A mirror gives its original so much more, for the further hop. */
    private static final long RELAY_NANOS = Nanos.millis(5);

    private static final long GRACE_NANOS_PER_BYTE = 200;
    private static final int SMALL_BYTES = 128 << 10;

    /** A stream that keeps coming is compared with another member this often, and may be this much further behind. */
    private static final long COMPARE_NANOS = Nanos.millis(100);

    private static final long LAG_NANOS = Nanos.millis(15);
    private static final long RETURN_NANOS = Nanos.seconds(1);

    /** The usual member gets this long to recover, if it had to be left again as soon as this node was back. */
    private static final long SHUN_NANOS = Nanos.seconds(10);

    /** So many questions in one silence pass over the source, and over the leader, which has enough to do. */
    private static final int CHOOSY_QUESTIONS = 2;

    /** After a silence of the whole log the source gets longer, or whoever ends it would get every node to feed. */
    private static final long GRACE_AFTER_HALT_NANOS = Nanos.millis(30);

    /** An election leaves most nodes on one member, often the winner. They spread once the old leader's fate is known. */
    private static final long SPREAD_NANOS = Nanos.millis(100);

    /** A source is slow if it loses this many comparisons more than it wins, each by more than the grace. */
    private static final int LOSSES_OF_A_SLOW_SOURCE = 3;

    /** Confirming this often, or after so many bytes, keeps the stream's window open. */
    private static final long CONFIRM_NANOS = Nanos.millis(50);

    private static final int CONFIRM_BYTES = 256 << 10;

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Presence presence;
    private final Leadership leadership;
    private final LongSupplier through;
    private final BooleanSupplier isBackedUp;
    private final ReplicatedLog log;
    private final Feeders feeders;
    private @Nullable RelayChoice relayChoice;
    private @Nullable CatchUp catchUp;
    private volatile int source = ReplicatedLog.NOBODY;
    private int leader = ReplicatedLog.NOBODY;
    private long electedNanos;
    private long choices;
    private long reviewNanos;
    private long returnedNanos;
    private long askedNanos;
    private int askedInSilence;
    private long quietSinceNanos;

    /** The last source had trimmed what comes next, so there is no stream to wait for. */
    private boolean turnedAway;

    private boolean owesConfirmation;
    private boolean hadLongSpan;
    private int unconfirmedBytes;
    private long confirmedNanos;
    private int losses;
    private int turn;

    FeedSource(
            Loop loop,
            Mesh mesh,
            ReplicatedLog log,
            Ledger ledger,
            Presence presence,
            Leadership leadership,
            LongSupplier through,
            BooleanSupplier isBackedUp) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.presence = presence;
        this.leadership = leadership;
        this.isBackedUp = isBackedUp;
        this.through = through;
        this.log = log;
        this.feeders = new Feeders(mesh.self(), ledger, presence, leadership);
        this.turn = mesh.self();
        this.quietSinceNanos = loop.nowNanos();
        this.askedNanos = quietSinceNanos;
        this.confirmedNanos = quietSinceNanos - CONFIRM_NANOS;
        this.reviewNanos = quietSinceNanos;
        this.returnedNanos = quietSinceNanos - RETURN_NANOS;
        this.electedNanos = returnedNanos;
        mesh.listen(FeedServer.Ahead.class, loop, this::onAhead);
        mesh.listen(FeedServer.FarBehind.class, loop, this::onFarBehind);
        mesh.listen(FeedServer.NotKept.class, loop, (from, _) -> onTrimmed(from));
    }

    /** From any thread. */
    int current() {
        return source;
    }

    boolean isCatchingUp() {
        return catchUp != null;
    }

    /** More has come from the given node, which may be this one. */
    void onProgress(int from) {
        askedInSilence = 0;
        turnedAway = false;
        quietSinceNanos = loop.nowNanos();
        if (from == mesh.self()) {
            leaveSource();
        }
    }

    /** Part of a stream came, whether or not it was news. */
    void onStreamed(int from, int bytes) {
        if (from == source) {
            owesConfirmation = true;
            hadLongSpan |= bytes >= Compressed.LEAST_BYTES && relayChoice == null;
            unconfirmedBytes += bytes;
            confirm();
        }
    }

    /** Its entries have been taken. */
    void onPulled(int from, CatchUpServer.Pulled pulled) {
        if (catchUp != null) {
            catchUp.onPulled(from, pulled, loop.nowNanos(), through.getAsLong(), isBackedUp.getAsBoolean());
            endIfOver(catchUp);
        }
    }

    /** The word may be old, or about an index that this node has long passed by another source. */
    private void onFarBehind(int from, FeedServer.FarBehind far) {
        if (relayChoice != null || catchUp != null) {
            return;
        }
        if (far.end() - through.getAsLong() > ReplicatedLog.FAR_ENTRIES) {
            leaveSource();
            choices++;
            catchUp = new CatchUp(mesh, log, feeders, far.end());
        } else if (from == source) {
            choose(from);
        }
    }

    private void endIfOver(CatchUp running) {
        if (running.isOver(through.getAsLong())) {
            catchUp = null;
            if (!running.readsOwnSeat()) {
                feeders.usual().ifPresent(this::choose);
            }
        }
    }

    void onTrimmed(int from) {
        if (catchUp != null) {
            catchUp.passOver(from, loop.nowNanos());
        }
        turnedAway |= from == source;
        if (from == source && relayChoice != null) {
            relayChoice.onTurnedAway();
        }
    }

    /** A node that is backed up confirms nothing, which stops the stream. */
    private void confirm() {
        long now = loop.nowNanos();
        boolean isDue = unconfirmedBytes >= CONFIRM_BYTES || now - confirmedNanos >= CONFIRM_NANOS;
        if (owesConfirmation && isDue && source != ReplicatedLog.NOBODY && !isBackedUp.getAsBoolean()) {
            owesConfirmation = false;
            if (unconfirmedBytes >= CONFIRM_BYTES) {
                quietSinceNanos = now; // The stream may have waited for this.
            }
            unconfirmedBytes = 0;
            confirmedNanos = now;
            mesh.send(source, new FeedServer.Confirm(through.getAsLong()));
            if (hadLongSpan) {
                hadLongSpan = false;
                mesh.send(source, new FeedServer.MayCompress());
            }
        }
    }

    void tick(boolean isBulk) {
        long now = loop.nowNanos();
        noteLeader(now);
        confirm();
        if (isBulk) {
            catchUp = null;
            followRelays(now);
            return;
        } else if (relayChoice != null) {
            relayChoice = null;
            leaveSource();
            feeders.usual().ifPresent(this::choose);
        } else if (catchUp != null) {
            catchUp.tick(now, through.getAsLong(), isBackedUp.getAsBoolean());
            endIfOver(catchUp);
            return;
        }
        if (isBackedUp.getAsBoolean()) {
            quietSinceNanos = now;
            return;
        }
        if (now - quietSinceNanos >= SILENCE_NANOS) {
            quietSinceNanos = now;
            ask(askedInSilence++ < CHOOSY_QUESTIONS);
        } else if (now - askedNanos >= COMPARE_NANOS) {
            ask(true);
        } else if (now - reviewNanos >= 0 && source != ReplicatedLog.NOBODY) {
            reviewNanos = now + RETURN_NANOS;
            int usual = feeders.usual().orElse(source);
            if (usual != source) {
                choose(usual);
                returnedNanos = now;
            }
        }
    }

    private void followRelays(long now) {
        if (relayChoice == null) {
            relayChoice = new RelayChoice(mesh.self(), ledger, presence, leadership);
        }
        relayChoice.review(now, through.getAsLong(), isBackedUp.getAsBoolean()).ifPresent(this::choose);
    }

    private void noteLeader(long now) {
        int newest = leadership.current().node();
        if (newest != leader && leader != ReplicatedLog.NOBODY) {
            presence.doubt(leader);
            electedNanos = now;
            reviewNanos = now + SPREAD_NANOS;
        }
        leader = newest;
    }

    private void ask(boolean isChoosy) {
        askedNanos = loop.nowNanos();
        var members = new IntArrayList(
                askedInSilence > 0 ? feeders.known() : ledger.placement().seats());
        members.removeIf(node -> node == mesh.self() || (isChoosy && (node == source || node == leader)));
        mesh.send(members.getInt(Math.floorMod(turn++, members.size())), new FeedServer.Watch(through.getAsLong()));
    }

    private void onAhead(int from, FeedServer.Ahead ahead) {
        if (relayChoice != null || catchUp != null) {
            return;
        }
        long choicesBefore = choices;
        long hopNanos = source == ledger.placement().mirrors().originalOf(mesh.self()) ? RELAY_NANOS : 0;
        if (source != ReplicatedLog.NOBODY && from != source && from != leader && ahead.bytes() <= SMALL_BYTES) {
            loop.after(GRACE_NANOS + hopNanos, () -> compare(from, ahead.through(), choicesBefore));
        }
        long graceNanos = GRACE_NANOS
                + hopNanos
                + (askedInSilence > 0 ? 0 : LAG_NANOS)
                + (source != ReplicatedLog.NOBODY && askedInSilence > CHOOSY_QUESTIONS ? GRACE_AFTER_HALT_NANOS : 0)
                + Math.max(0, ahead.bytes() - SMALL_BYTES) * GRACE_NANOS_PER_BYTE;
        loop.after(turnedAway ? 0 : graceNanos, () -> {
            if (through.getAsLong() < ahead.through() && choices == choicesBefore && !isBackedUp.getAsBoolean()) {
                choose(from);
            }
        });
    }

    private void compare(int other, long othersThrough, long choicesBefore) {
        if (choices == choicesBefore && source != ReplicatedLog.NOBODY && !isBackedUp.getAsBoolean()) {
            losses = through.getAsLong() < othersThrough ? losses + 1 : Math.max(0, losses - 1);
            if (losses >= LOSSES_OF_A_SLOW_SOURCE) {
                choose(other);
                reviewNanos = loop.nowNanos() + SHUN_NANOS;
            }
        }
    }

    private void leaveSource() {
        if (source != ReplicatedLog.NOBODY) {
            mesh.send(source, new FeedServer.Stop());
            source = ReplicatedLog.NOBODY;
        }
    }

    private void choose(int member) {
        leaveSource();
        source = member;
        choices++;
        losses = 0;
        turnedAway = false;
        quietSinceNanos = loop.nowNanos();
        reviewNanos = quietSinceNanos + stayNanos(quietSinceNanos);
        mesh.send(member, new FeedServer.Fetch(through.getAsLong(), relayChoice != null), Transport.Way.AT_ONCE);
    }

    private long stayNanos(long now) {
        if (now - electedNanos < RETURN_NANOS) {
            return SPREAD_NANOS;
        }
        return now - returnedNanos < RETURN_NANOS && source != leader ? SHUN_NANOS : RETURN_NANOS;
    }
}
