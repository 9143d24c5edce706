package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Question;
import ringwatch.graph.Ref;
import ringwatch.graph.reference.AccountState;
import ringwatch.graph.reference.FlagState;
import ringwatch.graph.reference.Names;
import ringwatch.graph.reference.ReferenceData.Width;
import ringwatch.graph.reference.Span;
import ringwatch.loop.Nanos;
import ringwatch.model.Name;
import ringwatch.model.Transfer;
import ringwatch.wire.WireId;

/** The questions of searches and filters, and their answers. */
final class Ask {
    private Ask() {}

    /**
     * An account's standing, and its transfers that may reach the goal, newest first.
     *
     * @param beforeRef only transfers with a lower {@link Ref} are wanted
     * @param retries how often the answer was unsure. A retry pays for a step of the work that would make it sure
     * @param patient the last answer said to wait
     */
    @WireId(500)
    record Probe(Name account, Goal goal, long position, long beforeRef, int retries, boolean patient)
            implements Question<Probed> {
        private static final int QUICK_RETRIES = 16;

        /** The first lead is nearly always good, so the first answer is short. */
        private static final int FIRST_LEADS = 4;

        private static final int LATER_LEADS = 256;

        static Probe first(Name account, Goal goal, long position) {
            return new Probe(account, goal, position, Ref.of(position + 1, 0), 0, false);
        }

        int maxLeads() {
            return beforeRef == Ref.of(position + 1, 0) && retries == 0 ? FIRST_LEADS : LATER_LEADS;
        }

        /** A transfer with a mule itself goes first, because one step is better evidence than two. */
        Leads leads(LongList toMule, LongList newestFirst, boolean sure, Retry retry) {
            long rest = newestFirst.size() < maxLeads() ? 0 : newestFirst.getLong(newestFirst.size() - 1);
            var refs = new LongArrayList(toMule);
            refs.addAll(newestFirst);
            return new Leads(refs.toLongArray(), sure ? rest : beforeRef, retry);
        }

        Probe after(Leads leads) {
            int tries = switch (leads.retry()) {
                case SOON -> leads.beforeRef() == beforeRef ? retries + 1 : 0;
                case PATIENTLY -> 1;
                case SLOWLY -> QUICK_RETRIES + 1;
            };
            return new Probe(account, goal, position, leads.beforeRef(), tries, leads.retry() == Retry.PATIENTLY);
        }

        @Override
        public Lane lane() {
            return retries > QUICK_RETRIES ? Lane.SLOW : Lane.QUICK;
        }

        @Override
        public long delayNanos() {
            return patient ? Nanos.millis(15) : retries > 0 ? Nanos.micros(300) : 0;
        }
    }

    record Probed(boolean mule, @Nullable Name customer, Leads leads) {
        /** The account is no mule, and is exempt or has no step that could lead to one. */
        static final Probed DEAD_END = new Probed(false, null, Leads.NONE);
    }

    /**
     * Transfers worth reading.
     *
     * @param beforeRef where to go on: 0 if no lead is left, and unmoved if the node is unsure that it knows of all
     */
    record Leads(long[] refs, long beforeRef, Retry retry) {
        static final Leads NONE = new Leads(new long[0], 0, Retry.SOON);

        boolean isNone() {
            return refs.length == 0 && beforeRef == 0;
        }
    }

    /** How to ask for more leads. */
    enum Retry {
        SOON,
        /** The node is unsure until a hub's sketch comes. Most checks then wait, so they must not poll fast. */
        PATIENTLY,
        /** In the slow lane, since it takes a scan. */
        SLOWLY
    }

    @WireId(501)
    record TransferAt(long position, Lane lane) implements Question<Leg> {}

    /** As much of a transfer as makes a step. */
    record Leg(Name id, Name payer, Name payee, long position) {
        static Leg of(Transfer transfer, long position) {
            return new Leg(transfer.id(), transfer.payer(), transfer.payee(), position);
        }

        /** The far end, or null if the account only shares its key with an end. */
        @Nullable
        Name otherThan(Name account) {
            if (payer.equals(account)) {
                return payee;
            }
            return payee.equals(account) ? payer : null;
        }
    }

    @WireId(503)
    record AccountsOf(Name customer, @Nullable Name from, long position, Lane lane) implements Question<Names> {}

    @WireId(504)
    record IdentifiersOf(Name customer, @Nullable Name from, Span span, Lane lane) implements Question<Names> {}

    @WireId(505)
    record HoldersOf(Name identifier, @Nullable Name from, Span span, Lane lane) implements Question<Holders> {}

    /** None is listed if the identifier was exempt all through the span. */
    record Holders(FlagState exempt, Names page) {}

    @WireId(506)
    record Holds(Name identifier, Name customer, long position) implements Question<Holding> {}

    enum Holding {
        HELD,
        NOT_HELD,
        EXEMPT
    }

    /** Lets a round go by. */
    @WireId(507)
    record Pause() implements Question<Boolean> {
        @Override
        public long delayNanos() {
            return Nanos.millis(1);
        }
    }

    /** A question that only filters ask. */
    interface Background<A> extends Question<A> {
        @Override
        default Lane lane() {
            return Lane.SLOW;
        }
    }

    @WireId(502)
    record AnyTransferAt(long position) implements Background<AnyLeg> {}

    /** It has none if the transfer is erased, and then no check can use it as a step. */
    record AnyLeg(@Nullable Leg leg) {}

    @WireId(508)
    record MulesOf(@Nullable Name from, Span span) implements Background<Names> {}

    @WireId(509)
    record StateOf(Name account, Span span) implements Background<AccountState> {}

    @WireId(510)
    record EdgesOf(long account, EdgePage.Cursor from, long position) implements Background<Refs> {}

    /** A hub's are not listed. */
    record Refs(boolean isHub, long[] refs, EdgePage.@Nullable Cursor next) {}

    /** With no {@code parts}, the answer chooses how many there are. Unless it is awaited, it keeps out of the checks' way. */
    @WireId(511)
    record SketchOf(long hub, int parts, int part, long position, boolean awaited) implements Question<Sketch.Part> {
        @Override
        public Lane lane() {
            return awaited ? Lane.SLOW : Lane.QUERY;
        }

        @Override
        public long delayNanos() {
            return awaited ? 0 : Nanos.millis(100);
        }
    }

    @WireId(512)
    record CrowdsOf(long position) implements Question.Query<Found> {}

    /** A shard's hubs and wide identifiers, as far as it can tell cheaply. */
    record Found(List<Busy> hubs, List<Width> identifiers) {}

    record Busy(long key, long edges, boolean exempt) {}
}
