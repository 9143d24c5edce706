package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Movement;
import ringwatch.serve.casework.Payments.Place;
import ringwatch.serve.casework.Payments.Stretch;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;

/**
 * Reads what a {@link MoneyFlow} needs. It plays the flow on what it has, reads all that this lacked in one round, and plays it again.
 * So the rounds follow the trace's depth and not its width, and of a hub's list it reads only the stretches in which the hub had the money.
 * A transfer costs far more to read than an edge, so it is read only once its edge has carried some.
 */
record Tracer(Archive archive, Edges edges) {
    private static final int FIRST_STRETCH = 8;
    private static final int MOST_GROWTHS = 3;
    private static final int MAX_ROUNDS = 120;

    /** What one round asks for at most, so that it keeps no query lane for long. */
    private static final int TRANSFERS_PER_ROUND = 4000;

    private static final int EDGES_PER_ROUND = 48_000;
    private static final int MAX_TRANSFERS = 50_000;
    private static final int MAX_EDGES = 500_000;

    record Bounds(int hops, long withinMicros) {}

    @WireId(744)
    record PaidAfter(Name account, Place after, long untilMicros, int most, long announcedThrough, long position)
            implements Question.Query<Stretch> {}

    void serve(Answers answers) {
        answers.serve(PaidAfter.class, Stretch.class, (_, ask) -> stretch(ask));
    }

    /** What waits, or was rejected or returned, rests with its payer. */
    void trace(Reads reads, TransferFile origin, Bounds bounds, Inquiries.Moment moment, Consumer<Trace> done) {
        var transfer = origin.transfer();
        Consumer<Trace> then =
                trace -> done.accept(trace.withReturn(transfer.payer(), transfer.amountMinor() - origin.keptMinor()));
        if (origin.movement() != Movement.PAID) {
            var itself = new Trace.Leg(transfer, origin.position(), transfer.amountMinor(), 0);
            then.accept(new Trace(
                    List.of(), origin.movement() == Movement.WAITING ? List.of(itself) : List.of(), List.of(), true));
        } else if (origin.position() <= moment.cutoff().edges()) {
            var rest = new Trace.Rest(transfer.payee(), origin.keptMinor(), Trace.End.FORGOTTEN);
            then.accept(new Trace(List.of(), List.of(), List.of(rest), false));
        } else {
            var start = new Place(transfer.timeMicros(), Ref.of(origin.position(), archive.keys.shard(transfer.id())));
            new Search(reads, origin, start, bounds, moment, then).goOn();
        }
    }

    /** Whether a payment that belongs in a trace may have left the graph. */
    static boolean mayHaveForgotten(Ledger ledger, TransferFile origin, Trace trace, long withinMicros) {
        long forgotten = ledger.policy().cutoff().edges();
        long fromMicros = origin.transfer().timeMicros();
        var reached = Stream.concat(
                        Stream.of(origin.transfer()), trace.legs().stream().map(Trace.Leg::transfer))
                .map(Transfer::payee);
        return origin.position() <= forgotten
                || ledger.aging()
                        .mayHavePaid(
                                reached,
                                forgotten,
                                fromMicros,
                                fromMicros + withinMicros,
                                ledger.stamps().standing().timeMicros());
    }

    private Stretch stretch(PaidAfter ask) {
        if (archive.reference.isExempt(ask.account, ask.position)) {
            return new Stretch(true, new long[0], null);
        }
        var band = new Edges.Band(
                archive.keys.key(ask.account),
                Direction.OUT,
                1,
                Transfer.MAX_AMOUNT_MINOR,
                ask.after.timeMicros(),
                ask.untilMicros,
                ask.after.ref());
        var slice = edges.slice(band, ask.most, ask.announcedThrough);
        var cut = new Place(
                slice.cut().time(),
                slice.cut().ref() == Edges.Cut.ALL
                        ? Long.MAX_VALUE
                        : slice.cut().ref());
        return new Stretch(false, slice.edges(), slice.remaining() == 0 ? null : cut);
    }

    private final class Search {
        private final Reads reads;
        private final TransferFile origin;
        private final Place start;
        private final Bounds bounds;
        private final Inquiries.Moment moment;
        private final Consumer<Trace> done;
        private final Payments payments = new Payments();
        private int rounds;
        private int edgesRead;
        private int awaited;

        Search(
                Reads reads,
                TransferFile origin,
                Place start,
                Bounds bounds,
                Inquiries.Moment moment,
                Consumer<Trace> done) {
            this.reads = reads;
            this.origin = origin;
            this.start = start;
            this.bounds = bounds;
            this.moment = moment;
            this.done = done;
        }

        /** At a bound it answers with what is sure, which is all up to the first payment that may be missing. */
        void goOn() {
            boolean mayRead =
                    rounds++ < MAX_ROUNDS && edgesRead < MAX_EDGES && payments.transfersRead() < MAX_TRANSFERS;
            var flow = new MoneyFlow(origin, start, bounds.hops, payments, mayRead);
            var refs =
                    flow.refsWithoutDetails().limit(TRANSFERS_PER_ROUND).boxed().toList();
            if (!mayRead || (flow.unread().isEmpty() && refs.isEmpty())) {
                done.accept(flow.trace());
                return;
            }
            awaited = 2;
            readStretches(flow.unread());
            reads.<Long, TransferFile>askAll(
                    refs, Ref::idShard, ref -> new Archive.TransferAt(Ref.position(ref)), files -> {
                        IntStream.range(0, refs.size()).forEach(i -> payments.add(refs.get(i), files.get(i)));
                        onRead();
                    });
        }

        private void readStretches(List<Payments.Unread> unread) {
            var asks = new ArrayList<PaidAfter>();
            for (int wanted = 0;
                    asks.size() < unread.size() && wanted < EDGES_PER_ROUND;
                    wanted += asks.getLast().most) {
                asks.add(question(unread.get(asks.size())));
            }
            reads.<PaidAfter, Stretch>askAll(asks, ask -> archive.keys.shard(ask.account), ask -> ask, stretches -> {
                for (int i = 0; i < asks.size(); i++) {
                    unread.get(i).account().add(asks.get(i).after, stretches.get(i));
                    edgesRead += stretches.get(i).size();
                }
                onRead();
            });
        }

        /** Each stretch of an account is eight times as long as its last. */
        private PaidAfter question(Payments.Unread unread) {
            int most = FIRST_STRETCH << (3 * Math.min(unread.account().stretchesRead(), MOST_GROWTHS));
            long until = Math.min(Transfer.MAX_TIME_MICROS, start.timeMicros() + bounds.withinMicros);
            return new PaidAfter(
                    unread.account().name,
                    unread.after(),
                    until,
                    most,
                    moment.announcedThrough(),
                    moment.lastPosition());
        }

        private void onRead() {
            if (--awaited == 0) {
                goOn();
            }
        }
    }
}
