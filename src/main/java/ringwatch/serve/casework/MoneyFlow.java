package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import ringwatch.serve.casework.Payments.Account;
import ringwatch.serve.casework.Payments.Detailed;
import ringwatch.serve.casework.Payments.Next;
import ringwatch.serve.casework.Payments.Paid;
import ringwatch.serve.casework.Payments.Place;
import ringwatch.serve.casework.Payments.Unread;
import ringwatch.store.Ref;

/**
 * Plays one transfer's money forward through the {@link Payments} that are known. Each payment carries as much as its payer has by
 * then, and first what came by the fewest hops.
 */
final class MoneyFlow {
    static final int MAX_LEGS = 10_000;

    /** An account in this play. */
    private static final class Holder {
        final Account account;

        /** How much came by each number of hops. */
        final long[] money;

        /** So many more unread payments are guessed to have come back, which doubles each round's reading of a run of them. */
        int doubts;

        long movableMinor;
        boolean hasPaymentDue;
        boolean isUnread;
        Trace.@Nullable End end;

        Holder(Account account, int hops) {
            this.account = account;
            this.doubts = account.cameBack();
            this.money = new long[hops + 1];
        }

        void add(int hop, long minor) {
            money[hop] += minor;
            movableMinor += hop < money.length - 1 ? minor : 0;
        }

        int fewestHops() {
            return (int) Arrays.stream(money).takeWhile(minor -> minor == 0).count();
        }

        boolean lacksNext() {
            return !hasPaymentDue && (movableMinor > 0 || money[money.length - 1] > 0);
        }

        Trace.Rest rest() {
            return new Trace.Rest(
                    account.name, Arrays.stream(money).sum(), hasPaymentDue || isUnread ? Trace.End.LIMIT : end);
        }
    }

    private final Payments payments;
    private final int hops;
    private final List<Holder> holders = new ArrayList<>();
    private final @Nullable Holder[] holdersByNumber;
    private final PriorityQueue<Paid> due = new PriorityQueue<>(Paid::byPlace);
    private final List<Unread> unread = new ArrayList<>();
    private final LongSet withoutDetails = new LongLinkedOpenHashSet();
    private final Twins carried = new Twins();
    private final List<Trace.Leg> legs = new ArrayList<>();
    private final List<Trace.Leg> waiting = new ArrayList<>();

    /** If it {@code guesses}, it goes on past what it lacks, as if that led nowhere. That finds more to read at once, but no answer. */
    MoneyFlow(TransferFile origin, Place place, int hops, Payments payments, boolean guesses) {
        var first = payments.account(origin.transfer().payee());
        this.payments = payments;
        this.hops = hops;
        this.holdersByNumber = new Holder[payments.accountsMet()];
        holder(first).add(0, origin.keptMinor());
        expect(holder(first), payments.next(first, place));
        for (int carried = 0; carried < MAX_LEGS && !due.isEmpty() && (guesses || isNextSure()); carried++) {
            carry(due.remove());
        }
    }

    /** The earliest first, as are the {@link #refsWithoutDetails}. With neither, the trace is right. */
    List<Unread> unread() {
        return unread;
    }

    LongStream refsWithoutDetails() {
        return withoutDetails.longStream();
    }

    Trace trace() {
        var all = holders.stream().map(Holder::rest).toList();
        return new Trace(legs, waiting, all, all.stream().allMatch(rest -> rest.end() == null));
    }

    private boolean isNextSure() {
        return unread.isEmpty() && due.element() instanceof Detailed;
    }

    private void carry(Paid payment) {
        var detailed = payment instanceof Detailed known ? known : null;
        var from = holder(payment.payer);
        var to = detailed == null ? new Holder(payment.payer, hops) : holder(detailed.payee);
        long amountMinor = detailed == null && from.doubts-- > 0 ? 0 : payment.amountMinor;
        long traced = 0;
        int fewest = hops;
        for (int hop = 0; hop < hops; hop++) {
            long part = Math.min(from.money[hop], amountMinor - traced);
            from.add(hop, -part);
            to.add(hop + 1, part);
            traced += part;
            fewest = part > 0 ? Math.min(fewest, hop + 1) : fewest;
        }
        if (traced < amountMinor && from.money[hops] > 0) {
            from.end = Trace.End.HOPS;
        }
        if (detailed != null && !detailed.isWaiting) {
            carried.add(detailed);
        }
        from.hasPaymentDue = false;
        if (from.lacksNext()) {
            expect(
                    from,
                    detailed == null ? payments.next(payment.payer, payment.place()) : payments.nextOfPayer(detailed));
        }
        if (detailed == null) {
            withoutDetails.add(payment.ref);
            return;
        }
        if (detailed.isWaiting) {
            long atStake = Math.min(from.movableMinor, detailed.transfer.amountMinor());
            waiting.add(new Trace.Leg(detailed.transfer, Ref.position(payment.ref), atStake, from.fewestHops() + 1));
            return;
        }
        legs.add(new Trace.Leg(detailed.transfer, Ref.position(payment.ref), traced, fewest));
        if (to.lacksNext()) {
            expect(to, payments.nextOfPayee(detailed));
        }
    }

    private void expect(Holder holder, Next first) {
        var next = first;
        while (next instanceof Detailed known
                && ((holder.movableMinor == 0 && known.isWaiting) || carried.haveTwinOf(known))) {
            next = payments.nextOfPayer(known);
        }
        if (next instanceof Paid payment && holder.movableMinor > 0) {
            holder.hasPaymentDue = true;
            due.add(payment);
        } else if (next instanceof Detailed) {
            holder.end = Trace.End.HOPS;
        } else if (next instanceof Paid payment) {
            holder.end = Trace.End.LIMIT;
            withoutDetails.add(payment.ref);
        } else if (next == Payments.None.EXEMPT) {
            holder.end = Trace.End.EXEMPT;
        } else if (next instanceof Unread more && !holder.isUnread) {
            holder.isUnread = true;
            unread.add(more);
        }
    }

    private Holder holder(Account account) {
        var holder = holdersByNumber[account.number];
        if (holder == null) {
            holder = new Holder(account, hops);
            holdersByNumber[account.number] = holder;
            holders.add(holder);
        }
        return holder;
    }
}
