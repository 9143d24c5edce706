package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Undoings;
import ringwatch.serve.casework.Payments.Payment;
import ringwatch.serve.casework.Payments.Place;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.Direction;
import ringwatch.store.Edges;
import ringwatch.store.Ref;
import ringwatch.store.Transfers;

/**
 * Reads what a {@link MoneyFlow} needs. It plays the flow on what it has, reads all that this lacked in one round, and plays it again.
 * So the rounds follow the trace's depth and not its width, and of a hub's list it reads only the stretches in which the hub had the money.
 */
final class Tracer {
    private static final int FIRST_STRETCH = 8;
    private static final int LONGEST_STRETCH = 1024;
    private static final int MAX_ROUNDS = 60;

    /** What one round asks for at most, so that it keeps no query lane for long. */
    private static final int MAX_PER_ROUND = 8000;

    private static final int MAX_READ = 50_000;

    record Bounds(int hops, long withinMicros) {}

    @WireId(744)
    record PaidAfter(Name account, Place after, long untilMicros, int most, long announcedThrough, long position)
            implements Question.Query<Stretch> {}

    /** @param through null if no payment follows */
    record Stretch(
            boolean isExempt, List<Place> places, @Nullable Place through) {}

    @WireId(745)
    record LegAt(long savedAt, long position) implements Question.Query<Leg> {}

    record Leg(Transfer transfer, boolean isUndone) {}

    private final Archive archive;
    private final Edges edges;

    Tracer(Archive archive, Edges edges) {
        this.archive = archive;
        this.edges = edges;
    }

    void serve(Answers answers) {
        answers.serve(PaidAfter.class, Stretch.class, (_, ask) -> stretch(ask));
        answers.serve(LegAt.class, Leg.class, (shard, ask) -> {
            var transfer = Transfers.at(archive.facts, shard, ask.savedAt).transfer();
            return new Leg(
                    transfer, Undoings.isUndone(archive.keys, archive.facts, transfer.id(), ask.savedAt, ask.position));
        });
    }

    /** The money of an undone transfer rests with its payer. */
    void trace(Reads reads, TransferFile origin, Bounds bounds, Inquiries.Moment moment, Consumer<Trace> done) {
        var transfer = origin.transfer();
        int shard = archive.keys.shard(transfer.id());
        reads.ask(shard, new LegAt(origin.position(), moment.lastPosition()), leg -> {
            if (leg.isUndone) {
                done.accept(new Trace(
                        List.of(), List.of(new Trace.Rest(transfer.payer(), transfer.amountMinor(), null)), true));
            } else {
                var first = new Payment(new Place(transfer.timeMicros(), Ref.of(origin.position(), shard)), transfer);
                new Search(reads, first, bounds, moment, done).goOn();
            }
        });
    }

    private Stretch stretch(PaidAfter ask) {
        if (archive.reference.isExempt(ask.account, ask.position)) {
            return new Stretch(true, List.of(), null);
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
        var places = new ArrayList<Place>();
        for (int at = 0; at < slice.edges().length; at += Edges.Slice.STRIDE) {
            places.add(new Place(slice.edges()[at + 2], slice.edges()[at + 3]));
        }
        var cut = new Place(
                slice.cut().time(),
                slice.cut().ref() == Edges.Cut.ALL
                        ? Long.MAX_VALUE
                        : slice.cut().ref());
        return new Stretch(false, places, slice.remaining() == 0 ? null : cut);
    }

    private final class Search {
        private final Reads reads;
        private final Payment origin;
        private final Bounds bounds;
        private final Inquiries.Moment moment;
        private final Consumer<Trace> done;
        private final Payments payments = new Payments();
        private int rounds;
        private int read;

        Search(Reads reads, Payment origin, Bounds bounds, Inquiries.Moment moment, Consumer<Trace> done) {
            this.reads = reads;
            this.origin = origin;
            this.bounds = bounds;
            this.moment = moment;
            this.done = done;
        }

        /** At a bound it answers with what is sure, which is all up to the first payment that may be missing. */
        void goOn() {
            boolean mayRead = rounds++ < MAX_ROUNDS && read < MAX_READ;
            var flow = new MoneyFlow(origin, bounds.hops, payments, mayRead);
            if (!mayRead || flow.unread().isEmpty()) {
                done.accept(flow.trace());
                return;
            }
            var asks = new ArrayList<PaidAfter>();
            int wanted = 0;
            for (var each = flow.unread().iterator();
                    each.hasNext() && wanted < MAX_PER_ROUND;
                    wanted += asks.getLast().most) {
                asks.add(question(each.next()));
            }
            reads.<PaidAfter, Stretch>askAll(
                    asks, ask -> archive.keys.shard(ask.account), ask -> ask, stretches -> readLegs(asks, stretches));
        }

        /** Each stretch of an account is four times as long as its last. */
        private PaidAfter question(Payments.Next.Unread unread) {
            int most = Math.min(
                    LONGEST_STRETCH, FIRST_STRETCH << (2 * Math.min(payments.stretchesOf(unread.account()), 4)));
            long until = Math.min(Transfer.MAX_TIME_MICROS, origin.place().timeMicros() + bounds.withinMicros);
            return new PaidAfter(
                    unread.account(), unread.after(), until, most, moment.announcedThrough(), moment.lastPosition());
        }

        private void readLegs(List<PaidAfter> asks, List<Stretch> stretches) {
            var places = stretches.stream()
                    .flatMap(stretch -> stretch.places.stream())
                    .toList();
            read += places.size();
            reads.<Place, Leg>askAll(
                    places,
                    place -> Ref.idShard(place.ref()),
                    place -> new LegAt(Ref.position(place.ref()), moment.lastPosition()),
                    legs -> {
                        var each = legs.iterator();
                        IntStream.range(0, asks.size()).forEach(i -> add(asks.get(i), stretches.get(i), each));
                        goOn();
                    });
        }

        /** Edges are found by key, so their transfers confirm that they are this account's. */
        private void add(PaidAfter ask, Stretch stretch, Iterator<Leg> legs) {
            var moved = new ArrayList<Payment>();
            for (var place : stretch.places) {
                var leg = legs.next();
                if (!leg.isUndone && leg.transfer.payer().equals(ask.account)) {
                    moved.add(new Payment(place, leg.transfer));
                }
            }
            payments.add(ask.account, ask.after, moved, stretch.through);
            if (stretch.isExempt) {
                payments.addExempt(ask.account);
            }
        }
    }
}
