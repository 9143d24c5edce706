package ringwatch.cluster.reads;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Peers.Standing;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Questions.Asks;
import ringwatch.cluster.reads.Questions.Label;
import ringwatch.cluster.reads.Questions.Replies;
import ringwatch.cluster.reads.Questions.Slots;
import ringwatch.cluster.reads.Shards.Sent;
import ringwatch.cluster.reads.Shards.Wait;

/**
 * Gets one loop's questions in one lane answered, with one message to each group for each turn of the loop.
 *
 * <p>A node that holds a batch is never sent it again. It is sent a <i>reminder</i>, an empty message of the same name, which
 * takes the same connection and queue: a reply to that which comes first proves that the batch or its answers were lost. A
 * second copy gets the batch if all that hold it are silent, or as a hedge, within a budget. Owned by its router's loop.
 */
final class Courier {
    /** Each new batch earns one credit, and a hedge costs this many. */
    private static final int HEDGE_COST = 33;

    /** Enough for what a node has been sent by the time that its stall is noticed. */
    private static final int MOST_HEDGES = 100;

    /** When all copies are slow, a hedge waits for this many of their round trips. */
    private static final int HEDGE_TRIPS = 2;

    /**
     * A check with little slack has no time for slow answers, and each of its rounds waits for the slowest of many. So its messages are
     * hedged <em>early</em>, after this part of a usual round trip. They have a budget of their own, which leaves the other for stalls.
     */
    private static final int EARLY_HEDGE_PARTS = 3;

    private static final long EARLIEST_HEDGE_NANOS = Nanos.millis(5);
    private static final int EARLY_HEDGE_COST = 25;

    private static final long FIRST_PAUSE_NANOS = Nanos.millis(10);
    private static final int MOST_DOUBLINGS = 5;

    /** One message. A ping has no batch. */
    private static final class Attempt {
        final long id;
        final @Nullable QuestionBatch batch;
        final int node;
        final long index;
        final long sentNanos;
        int reminders;
        long remindedNanos;

        Attempt(long id, @Nullable QuestionBatch batch, int node, long index, long sentNanos) {
            this.id = id;
            this.batch = batch;
            this.node = node;
            this.index = index;
            this.sentNanos = sentNanos;
            this.remindedNanos = sentNanos;
        }
    }

    private final Loop loop;
    private final Lane lane;
    private final LongFunction<Label> labels;
    private final Shards shards;
    private final Peers peers;
    private final Timings timings = new Timings();
    private final Coalescer flushing;
    private final int batchSize;
    private final long sweepNanos;
    private final long overdueNanos;

    /** No node gets a new batch while it holds this many. The rest wait here, where calling them off costs nobody. */
    private final int window;

    /** By group, the batch that still takes questions. */
    private @Nullable QuestionBatch[] filling = new QuestionBatch[0];

    /** By group, the id of the last attempt that was sent {@linkplain QuestionBatch#open open}. */
    private long[] leaving = new long[0];

    private final ArrayDeque<QuestionBatch> unsent = new ArrayDeque<>();
    private final HeldBack heldBack = new HeldBack();
    private final Long2ObjectLinkedOpenHashMap<Attempt> attempts = new Long2ObjectLinkedOpenHashMap<>();

    /** Those that all copies have handed back, or that have none to go to. */
    private final List<QuestionBatch> resting = new ArrayList<>();

    /** For this loop's own responder. They are answered after the others have left, with no further wait in the loop's queue. */
    private final ArrayDeque<Asks> own = new ArrayDeque<>();

    private boolean sweeping;
    private long sweepDueNanos;
    private long lastId;
    private int credit = MOST_HEDGES * HEDGE_COST;
    private long batchesSent;
    private final Allowance earlyHedges = new Allowance(EARLY_HEDGE_COST, MOST_HEDGES, 0);

    Courier(Loop loop, Lane lane, LongFunction<Label> labels, Shards shards) {
        this.loop = loop;
        this.lane = lane;
        this.labels = labels;
        this.shards = shards;
        this.peers = new Peers(shards.presence(), shards.routes, lane);
        this.flushing = new Coalescer(loop, 0, this::flush);
        boolean isQuick = lane == Lane.QUICK;
        this.batchSize = isQuick ? 256 : 16;
        this.window = isQuick ? 256 : 16;
        this.sweepNanos = Nanos.millis(isQuick ? 5 : 25);
        this.overdueNanos = 3 * sweepNanos;
    }

    void ask(Job job, Groups groups, int shard, Question<?> question, Consumer<?> taker) {
        var group = groups.of(shard);
        if (filling.length < groups.count()) {
            filling = new QuestionBatch[groups.count()];
            leaving = new long[groups.count()];
        }
        var batch = filling[group.number()];
        if (batch == null || batch.version != groups.version() || batch.size() == batchSize) {
            batch = new QuestionBatch(group, groups.version());
            filling[group.number()] = batch;
            unsent.add(batch);
            flushing.request();
        }
        batch.add(job, shard, shards.questions().kindOf(question), question, taker);
    }

    /** For a question whose batch found no copy that could answer it all. */
    void askAlone(Job job, int shard, Question<?> question, Consumer<?> taker) {
        var groups = shards.groups();
        var only = new BitSet();
        only.set(shard);
        var batch = new QuestionBatch(groups.of(shard).only(only), groups.version());
        batch.add(job, shard, shards.questions().kindOf(question), question, taker);
        batch.isAlone = true;
        unsent.add(batch);
        flushing.request();
    }

    void onReplies(Replies replies, long arrivedNanos) {
        var attempt = attempts.remove(replies.label().id());
        if (attempt == null) {
            return;
        }
        long now = loop.nowNanos();
        var peer = peers.get(attempt.node);
        peer.open--;
        peer.stalled = replies.behind();
        peer.repliedId = attempt.id;
        peer.repliedNanos = arrivedNanos;
        peer.queueDelayNanos = replies.queueDelayNanos();
        if (attempt.batch == null ? !replies.behind() : replies.answers().size() > 0) {
            onTimed(attempt.node, arrivedNanos - attempt.sentNanos, Nanos.micros(replies.heldMicros()), now);
        }
        var batch = attempt.batch;
        if (batch != null && lane == Lane.QUICK && attempt.node != shards.self()) {
            shards.count(replies.label().isUrgent() ? Wait.URGENT_TRIP : Wait.TRIP, arrivedNanos - attempt.sentNanos);
            shards.count(Wait.ASKER, now - arrivedNanos);
        }
        if (batch != null) {
            batch.heldBy.rem(attempt.node);
            batch.take(replies.answers(), shards.failureLog());
            if (batch.isWanted()) {
                onHandedBack(batch, attempt.node, replies.behind(), now);
            }
        }
        if (!heldBack.isEmpty()) {
            flushing.request();
        }
    }

    private void onTimed(int node, long tripNanos, long heldNanos, long now) {
        timings.onReply(tripNanos, heldNanos, now);
        if (lane == Lane.QUICK) {
            shards.routes.onReply(node, Math.max(0, tripNanos - heldNanos), now);
        }
    }

    private void flush() {
        long now = loop.nowNanos();
        // Read once, since a round gains nothing if only some of its messages are quick.
        long urgentBelowNanos = shards.urgency.slackLimitNanos(now);
        long hedgedBelowNanos = earlyHedges.slackLimitNanos(batchesSent);
        var pressed = new ArrayList<QuestionBatch>(0);
        Predicate<QuestionBatch> leaves = batch -> {
            int node = switch (lane) {
                case QUICK -> peers.steered(batch, now);
                case SLOW -> peers.best(batch);
                case QUERY -> hasCoresToSpare() ? peers.withRoom(batch, window) : peers.best(batch);
                case BACKGROUND -> peers.leastBusy(batch);
            };
            if (closeIfUnwanted(batch)) {
                return true;
            } else if (peers.get(node).open >= window) {
                return false;
            }
            close(batch);
            long slackNanos = lane == Lane.QUICK ? batch.slackNanos(now) : Long.MAX_VALUE;
            batch.isUrgent = slackNanos == Job.NO_SLACK || slackNanos < urgentBelowNanos;
            if (batch.isUrgent && slackNanos != Job.NO_SLACK && node != shards.self()) {
                shards.urgency.spend(now);
            }
            sendFirst(batch, node, now);
            if (slackNanos == Job.NO_SLACK && node != shards.self()) {
                hedgeForAll(batch);
            } else if (batch.isUrgent && slackNanos < hedgedBelowNanos) {
                pressed.add(batch);
            }
            return true;
        };
        heldBack.release(leaves);
        for (var batch = unsent.poll(); batch != null; batch = unsent.poll()) {
            if (!leaves.test(batch)) {
                heldBack.add(batch);
            }
        }
        if (!pressed.isEmpty()) {
            long hedgeNanos = earlyHedgeNanos();
            loop.after(hedgeNanos, () -> hedgeEarly(pressed, hedgeNanos));
        }
        for (var asks = own.poll(); asks != null; asks = own.poll()) {
            shards.deskFor(shards.self(), asks).answerNow(asks, replies -> onReplies(replies, loop.nowNanos()));
        }
    }

    /** Where nodes have one loop for checks, a read that kept all copies busy would take the cores that decisions need. */
    private boolean hasCoresToSpare() {
        return shards.quick().size() > 1;
    }

    private boolean closeIfUnwanted(QuestionBatch batch) {
        boolean isUnwanted = !batch.isWanted();
        if (isUnwanted) {
            close(batch);
        }
        return isUnwanted;
    }

    /** It takes no further questions. */
    private void close(QuestionBatch batch) {
        if (batch.group.number() < filling.length && batch.equals(filling[batch.group.number()])) {
            filling[batch.group.number()] = null;
        }
    }

    private void sendFirst(QuestionBatch batch, int node, long now) {
        credit = Math.min(credit + 1, MOST_HEDGES * HEDGE_COST);
        batchesSent++;
        boolean awaitsPacket = lane == Lane.QUICK && !batch.isUrgent && node != shards.self();
        if (!awaitsPacket || batch.isAlone || !batch.isBrief()) {
            send(batch, node, Sent.FIRST, now);
        } else if (joinsEarlier(batch, node)) {
            return;
        } else {
            var label = hand(batch, node, now);
            batch.open();
            leaving[batch.group.number()] = label.id();
            shards.sendOpen(node, () -> batch.asks(label));
        }
        pingUnknown(batch, now);
    }

    /** A message costs its two nodes more than its questions do, and these leave just as soon in another. One that was given up is no longer among the attempts. */
    private boolean joinsEarlier(QuestionBatch batch, int node) {
        var earlier = attempts.get(leaving[batch.group.number()]);
        return earlier != null && earlier.node == node && earlier.batch != null && earlier.batch.takeIn(batch);
    }

    private Label hand(QuestionBatch batch, int node, long now) {
        batch.heldBy.add(node);
        batch.dueNanos = now;
        return labels.apply(begin(batch, node, batch.index(), now).id);
    }

    /** A copy that gets no questions is asked whether, and how soon, it could answer them. */
    private void pingUnknown(QuestionBatch batch, long now) {
        int home = batch.group.copies()[0];
        for (int node : batch.group.copies()) {
            var peer = peers.get(node);
            boolean isUnknown = peer.stalled || (lane == Lane.QUICK && shards.routes.isStale(node, home, now));
            if (isUnknown && peer.open == 0 && mayAnswer(node)) {
                sendEmpty(begin(null, node, batch.index(), now), false);
            }
        }
    }

    /** A copy that is catching up would hold each ping, and so cast doubt on itself again and again. */
    private boolean mayAnswer(int node) {
        var presence = shards.presence();
        return peers.standing(node) != Standing.SILENT
                && (lane != Lane.QUICK || presence.isUp(node) || !presence.isUp(shards.self()));
    }

    private void send(QuestionBatch batch, int node, Sent why, long now) {
        var label = hand(batch, node, now);
        boolean isUrgent = batch.isUrgent || (lane == Lane.QUICK && why == Sent.HEDGE);
        var asks = batch.asks(isUrgent ? label.urgent() : label);
        shards.count(asks, why);
        if (why == Sent.FIRST
                && node == shards.self()
                && shards.deskFor(node, asks).isOn(loop)) {
            own.add(asks);
        } else {
            shards.send(node, asks);
        }
    }

    private void sendEmpty(Attempt attempt, boolean isReminder) {
        // Questions may have joined the batch, and its reminder must wait for the writer as long as it does.
        long index = attempt.batch == null ? attempt.index : attempt.batch.index();
        var asks = new Asks(labels.apply(attempt.id), isReminder, index, new long[0], new int[0], Slots.NONE);
        shards.count(asks, Sent.PING);
        shards.send(attempt.node, asks);
    }

    private Attempt begin(@Nullable QuestionBatch batch, int node, long index, long now) {
        var attempt = new Attempt(++lastId, batch, node, index, now);
        attempts.put(attempt.id, attempt);
        peers.get(node).open++;
        sweepBy(now + overdueNanos, now);
        return attempt;
    }

    private void onHandedBack(QuestionBatch batch, int node, boolean behind, long now) {
        for (int i = 0; i < batch.group.copies().length; i++) {
            batch.handedBack |= batch.group.copies()[i] == node ? 1 << i : 0;
        }
        batch.refused |= !behind;
        moveOn(batch, now);
    }

    /** Unless a node that is answering holds it, a batch goes to the next copy, or rests if there is none. */
    private void moveOn(QuestionBatch batch, long now) {
        if (batch.isResting
                || batch.heldBy
                        .intStream()
                        .anyMatch(node -> peers.standing(node).compareTo(Standing.STALLED) < 0)) {
            return;
        }
        int next = peers.best(batch);
        if (next != Peers.NONE && peers.standing(next) != Standing.SILENT) {
            send(batch, next, Sent.RETRY, now);
        } else {
            batch.isResting = true;
            batch.dueNanos = now + (batch.refused ? doubled(FIRST_PAUSE_NANOS, batch.rounds++) : 0);
            resting.add(batch);
            sweepBy(now + sweepNanos, now);
        }
    }

    /** Each copy may lack only some of the group's shards, or fail at one question. So a refused batch is taken apart. */
    private void beginRound(QuestionBatch batch, long now) {
        batch.isResting = false;
        if (!batch.isWanted()) {
            return;
        } else if (batch.version != shards.groups().version() || (batch.refused && !batch.isAlone)) {
            batch.scatter(this);
            return;
        }
        batch.handedBack = 0;
        batch.refused = false;
        moveOn(batch, now);
    }

    private void sweepBy(long due, long now) {
        if (!sweeping || due - sweepDueNanos < 0) {
            sweeping = true;
            sweepDueNanos = due;
            loop.after(due - now, () -> {
                if (sweeping && sweepDueNanos == due) {
                    sweep(due);
                }
            });
        }
    }

    /** It judges as of the time that it was due. If this node was paused since, the replies may be in its own queue. */
    private void sweep(long due) {
        long now = loop.nowNanos();
        credit += credit < HEDGE_COST ? 1 : 0; // So that a batch at a stuck loop gets its hedge in the end.
        long hedgeNanos = Math.max(lane.hedgeNanos, HEDGE_TRIPS * timings.usualNanos());
        var overdue = new ArrayList<Attempt>();
        for (var attempt : attempts.values()) {
            if (due - attempt.sentNanos < overdueNanos) {
                break; // All the rest were sent later still.
            }
            overdue.add(attempt);
        }
        overdue.forEach(attempt -> chase(attempt, due, hedgeNanos, now));
        var rested = List.copyOf(resting);
        resting.clear();
        for (var batch : rested) {
            if (now - batch.dueNanos >= 0) {
                beginRound(batch, now);
            } else {
                resting.add(batch);
            }
        }
        heldBack.removeIf(this::closeIfUnwanted);
        flush();
        sweeping = false;
        if (!resting.isEmpty() || !unsent.isEmpty() || !heldBack.isEmpty()) {
            sweepBy(now + sweepNanos, now);
        } else if (!attempts.isEmpty()) {
            // Until the oldest message is overdue, a sweep would only wake the loop.
            long ageNanos = now - attempts.get(attempts.firstLongKey()).sentNanos;
            sweepBy(now + Math.max(sweepNanos, overdueNanos - ageNanos), now);
        }
    }

    private void chase(Attempt attempt, long due, long hedgeNanos, long now) {
        var peer = peers.get(attempt.node);
        var batch = attempt.batch;
        boolean isWanted = batch != null && batch.isWanted();
        if (peers.standing(attempt.node) == Standing.SILENT) {
            if (batch != null && isWanted) {
                moveOn(batch, now);
            } else {
                attempts.remove(attempt.id);
                peer.open--;
            }
            return;
        }
        long quietNanos = due
                - (peer.repliedId == 0 || peer.repliedNanos - attempt.sentNanos < 0
                        ? attempt.sentNanos
                        : peer.repliedNanos);
        long distanceNanos = Math.min(shards.routes.distanceNanos(attempt.node), Lane.QUICK.hedgeNanos);
        peer.stalled |= quietNanos >= hedgeNanos + distanceNanos;
        long patienceNanos = overdueNanos + timings.usuallyHeldNanos() + distanceNanos;
        boolean isQuiet = quietNanos >= patienceNanos;
        // A node that is replying to earlier messages has merely not reached this one.
        boolean mayBeLost = isQuiet || peer.repliedId > attempt.id;
        if (mayBeLost && due - attempt.remindedNanos >= doubled(patienceNanos, attempt.reminders)) {
            attempt.reminders++;
            attempt.remindedNanos = now;
            if (isQuiet) {
                shards.presence().doubt(attempt.node);
            }
            sendEmpty(attempt, true);
        }
        if (batch != null && isWanted && due - batch.dueNanos >= hedgeNanos && credit >= HEDGE_COST) {
            credit -= hedge(batch, hedgeNanos, now) ? HEDGE_COST : 0;
        }
    }

    /** Every check waits for these few, and their loop sends too little else to earn them hedges. So they need no budget. */
    private void hedgeForAll(QuestionBatch batch) {
        long hedgeNanos = earlyHedgeNanos();
        loop.after(hedgeNanos, () -> {
            if (batch.heldBy.size() == 1 && batch.isWanted()) {
                var _ = hedge(batch, hedgeNanos, loop.nowNanos());
            }
        });
    }

    private long earlyHedgeNanos() {
        return Math.max(EARLIEST_HEDGE_NANOS, timings.usualNanos() / EARLY_HEDGE_PARTS);
    }

    private void hedgeEarly(List<QuestionBatch> batches, long hedgeNanos) {
        long now = loop.nowNanos();
        for (var batch : batches) {
            if (batch.heldBy.size() == 1
                    && batch.isWanted()
                    && batch.slackNanos(now) < earlyHedges.slackLimitNanos(batchesSent)
                    && hedge(batch, hedgeNanos, now)) {
                earlyHedges.spend(batchesSent);
            }
        }
    }

    /** Returns whether it did: not to a copy that has a long queue itself, which would only feed an overload. */
    private boolean hedge(QuestionBatch batch, long hedgeNanos, long now) {
        int next = peers.best(batch);
        if (next != Peers.NONE
                && peers.standing(next) != Standing.SILENT
                && (peers.get(next).open == 0 || peers.get(next).queueDelayNanos < hedgeNanos)) {
            send(batch, next, Sent.HEDGE, now);
            return true;
        }
        return false;
    }

    private static long doubled(long nanos, int times) {
        return nanos << Math.min(times, MOST_DOUBLINGS);
    }
}
