package ringwatch.cluster.reads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Strains;
import ringwatch.cluster.mesh.Transport;
import ringwatch.cluster.reads.Questions.Asks;
import ringwatch.cluster.reads.Questions.Replies;

/** This node's end of all reads across shards: a router and a responder on each loop that reads. */
public final class Shards {
    /** A loop with less queue than this counts as free. */
    public static final long FREE_NANOS = Nanos.micros(400);

    /** An urgent message and its answer wait for no tick, which lets links rest long for all the others. Each takes a packet. */
    private static final int URGENT_PER_SECOND = 900;

    private static final int URGENT_SAVED = 360;

    /** Why a message of questions was sent. */
    public enum Sent {
        FIRST,
        /** To a second copy, while a live one holds it. */
        HEDGE,
        /** After a copy handed it back, lost it or fell silent. */
        RETRY,
        /** With no questions: only to learn whether a copy still holds a message, or how quick it is. */
        PING
    }

    /** A time that a message of a check's questions took. An urgent one waits for no tick. */
    public enum Wait {
        /** From its leaving the asker's loop until the answer is back on the asker's node. */
        TRIP,
        URGENT_TRIP,
        /** From then until the asker's loop takes the answer. */
        ASKER,
        /** From its arrival at another node until the answer is ready there. */
        RESPONDER
    }

    /**
     * The loops that ask and answer. The front loop only asks. The first {@code answerOnly} quick ones run no checks.
     *
     * @param sockets the one that quick questions arrive on, which spares those that only answer their wake-ups
     * @param disk those that go on with a quick question which needs the disk
     */
    public record Loops(
            Loop front,
            Optional<Loop> sockets,
            List<Loop> quick,
            int answerOnly,
            Loop slow,
            Loop query,
            Loop background,
            List<Loop> disk) {
        public Loops(Loop front, List<Loop> quick, Loop slow, Loop query, Loop background) {
            this(front, Optional.empty(), quick, 0, slow, query, background, List.of(slow));
        }
    }

    private final Mesh mesh;
    private final Ledger ledger;
    private final Presence presence;
    private final Copies copies;
    private final Questions questions;
    private final int quickLoops;
    private final int answerOnly;
    private final Map<Sent, LongAdder> sent = new EnumMap<>(Sent.class);
    private final LongAdder questionsSent = new LongAdder();
    private final FailureLog failureLog;
    private final DiskReads diskReads;
    final Routes routes;
    final Allowance urgency;

    /** Those of the quick loops, then of the slow one, the query one, the front one and the background one. */
    private final List<Router> routers = new ArrayList<>();

    private final List<Responder> responders = new ArrayList<>();
    private final Optional<SocketDesk> socketDesk;
    private volatile Groups groups;
    private volatile ObjLongConsumer<Wait> waits = (_, _) -> {};

    public Shards(
            Loops loops,
            Mesh mesh,
            Ledger ledger,
            Presence presence,
            Copies copies,
            Questions questions,
            long incarnation) {
        this.mesh = mesh;
        this.ledger = ledger;
        this.presence = presence;
        this.questions = questions;
        this.failureLog = new FailureLog(loops.front::nowNanos);
        this.diskReads = new DiskReads(loops.disk);
        this.routes = new Routes(mesh.self(), presence.strains()::nanosOf);
        this.urgency = new Allowance(Nanos.seconds(1) / URGENT_PER_SECOND, URGENT_SAVED, loops.front.nowNanos());
        this.quickLoops = loops.quick.size();
        this.answerOnly = loops.answerOnly;
        this.copies = copies;
        this.groups = new Groups(ledger.placement(), mesh.self());
        Arrays.stream(Sent.values()).forEach(why -> sent.put(why, new LongAdder()));
        for (var loop : Stream.concat(
                        loops.quick.stream(), Stream.of(loops.slow, loops.query, loops.front, loops.background))
                .toList()) {
            routers.add(new Router(loop, incarnation, routers.size(), this, failureLog));
            responders.add(responderOn(loop, copies));
        }
        socketDesk = loops.sockets
                .filter(_ -> answerOnly > 0)
                .map(loop -> new SocketDesk(loop, own -> responderOn(own, copies)));
        mesh.listen(Asks.class, questions.asksCodec(), this::onAsks);
        mesh.listen(Replies.class, questions.repliesCodec(presence.strains()::ownNanos), this::onReplies);
        presence.strains().watch(this::queueDelayNanos);
    }

    /** Those that may run checks. */
    public List<Router> quick() {
        return routers.subList(answerOnly, quickLoops);
    }

    public Router slow() {
        return routers.get(quickLoops);
    }

    public Router query() {
        return routers.get(quickLoops + 1);
    }

    public Router front() {
        return routers.get(quickLoops + 2);
    }

    public Router background() {
        return routers.get(quickLoops + 3);
    }

    public Strains strains() {
        return presence.strains();
    }

    public FailureLog failureLog() {
        return failureLog;
    }

    /** From any thread: how many messages this node has sent to copies, its own included. */
    public long messagesSent(Sent why) {
        return Objects.requireNonNull(sent.get(why)).sum();
    }

    /** From any thread: how many questions were in them. */
    public long questionsSent() {
        return questionsSent.sum();
    }

    /** From any thread: how many messages of checks have waited for this node's disk. */
    public long diskWaits() {
        return diskReads.count();
    }

    /** The listener gets nanoseconds, on any thread. */
    public void onWaits(ObjLongConsumer<Wait> listener) {
        waits = listener;
    }

    void count(Wait wait, long nanos) {
        waits.accept(wait, nanos);
    }

    Questions questions() {
        return questions;
    }

    Presence presence() {
        return presence;
    }

    /** From any thread. */
    Groups groups() {
        var placement = ledger.placement();
        var known = groups;
        boolean isCold = copies.areCold();
        if (known.version() != Groups.versionOf(placement, isCold)) {
            known = new Groups(placement, mesh.self(), isCold);
            routes.setCachesPooled(known.poolsCaches());
            groups = known;
        }
        return known;
    }

    int self() {
        return mesh.self();
    }

    void count(Asks asks, Sent why) {
        Objects.requireNonNull(sent.get(why)).increment();
        questionsSent.add(asks.questions().size());
    }

    /** A message that cannot be written counts as lost. */
    void send(int node, Asks asks) {
        try {
            mesh.send(node, asks, asks.label().way());
        } catch (RuntimeException unwritable) {
            failureLog.survive(FailureLog.Work.QUESTION, unwritable);
        }
    }

    /** The same for a first message to another node, which takes in further questions until its packet leaves. */
    void sendOpen(int node, Supplier<Asks> closing) {
        mesh.sendOpenFrame(node, () -> {
            var asks = closing.get();
            count(asks, Sent.FIRST);
            try {
                return mesh.frame(asks);
            } catch (RuntimeException unwritable) {
                failureLog.survive(FailureLog.Work.QUESTION, unwritable);
                return new byte[0];
            }
        });
    }

    /** A quick loop answers its own questions to this node, with no change of thread. */
    Responder deskFor(int from, Asks asks) {
        int router = asks.label().router();
        return responders.get(
                switch (asks.label().lane()) {
                    case QUICK -> from == mesh.self() ? router % quickLoops : firstFree();
                    case SLOW -> quickLoops;
                    case QUERY -> quickLoops + 1;
                    case BACKGROUND -> quickLoops + 3;
                });
    }

    /** The mean of the loops that check and answer. */
    private long queueDelayNanos() {
        long sum = 0;
        for (int i = 0; i < quickLoops; i++) {
            sum += routers.get(i).loop().queueDelayNanos();
        }
        return sum / quickLoops;
    }

    private Responder responderOn(Loop loop, Copies copies) {
        return new Responder(loop, mesh, copies, diskReads, failureLog, nanos -> count(Wait.RESPONDER, nanos));
    }

    /**
     * The number of the first loop that is hardly held up, or else of the one that is least. So a light load stays on
     * one thread, which wakes less often than several would and finds its caches warm.
     */
    private int firstFree() {
        int best = 0;
        long least = Long.MAX_VALUE;
        for (int i = 0; i < quickLoops && least >= FREE_NANOS; i++) {
            long nanos = routers.get(i).loop().heldUpNanos();
            best = nanos < least ? i : best;
            least = Math.min(least, nanos);
        }
        return best;
    }

    /** Any quick responder may hold what a reminder is about, so it must pass them all. */
    private void onAsks(int from, Asks asks) {
        boolean isQuick = asks.label().lane() == Question.Lane.QUICK;
        if (isQuick && asks.isReminder()) {
            var desks = new ArrayList<>(responders.subList(0, quickLoops));
            socketDesk.ifPresent(desk -> desks.add(desk.responder));
            var desksLeft = new AtomicInteger(desks.size());
            desks.forEach(responder -> responder.take(from, asks, () -> desksLeft.decrementAndGet() == 0));
        } else if (!isQuick
                || from == mesh.self()
                || socketDesk.isEmpty()
                || !socketDesk.get().take(from, asks)) {
            deskFor(from, asks).take(from, asks, () -> true);
        }
    }

    private void onReplies(int from, Replies replies) {
        if (replies.label().router() < routers.size()) {
            var router = routers.get(replies.label().router());
            // Timed here, since the wait for this node's own loop says nothing of the copy.
            long arrivedNanos = router.loop().nowNanos();
            presence.strains().hear(from, replies.strainNanos(), arrivedNanos);
            Runnable taking = () -> router.onReplies(replies, arrivedNanos);
            if (replies.label().way() == Transport.Way.QUESTION && from != mesh.self()) {
                router.loop().executeSoon(taking);
            } else {
                router.loop().execute(taking);
            }
        }
    }
}
