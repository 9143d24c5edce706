package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.serve.casework.Payments.Next;
import ringwatch.serve.casework.Payments.Payment;
import ringwatch.serve.casework.Payments.Place;
import ringwatch.store.Ref;

/**
 * Plays one transfer's money forward through the {@link Payments} that are known. Each payment carries as much as its payer has by
 * then, and first what came by the fewest hops.
 */
final class MoneyFlow {
    static final int MAX_LEGS = 10_000;

    private final Payments payments;
    private final int hops;

    /** For each account, how much came by each number of hops. */
    private final Map<Name, long[]> money = new LinkedHashMap<>();

    private final PriorityQueue<Payment> due = new PriorityQueue<>(Comparator.comparing(Payment::place));
    private final Set<Name> withPaymentDue = new HashSet<>();
    private final Map<Name, Next.Unread> unread = new LinkedHashMap<>();
    private final Map<Name, Trace.End> ends = new HashMap<>();
    private final List<Trace.Leg> legs = new ArrayList<>();

    /** If it {@code guesses}, it goes on past what is unread, as if nothing were there. That finds more to read at once, but no answer. */
    MoneyFlow(Payment origin, int hops, Payments payments, boolean guesses) {
        this.payments = payments;
        this.hops = hops;
        moneyOf(origin.transfer().payee())[0] = origin.transfer().amountMinor();
        lookAhead(origin.transfer().payee(), origin.place());
        while (!due.isEmpty() && legs.size() < MAX_LEGS && (guesses || unread.isEmpty())) {
            carry(due.remove());
        }
    }

    /** The earliest first. With none, the trace is right. */
    Collection<Next.Unread> unread() {
        return unread.values();
    }

    Trace trace() {
        Stream.concat(withPaymentDue.stream(), unread.keySet().stream())
                .forEach(account -> ends.put(account, Trace.End.LIMIT));
        var resting = money.entrySet().stream()
                .map(each -> new Trace.Rest(
                        each.getKey(), Arrays.stream(each.getValue()).sum(), ends.get(each.getKey())))
                .filter(rest -> rest.amountMinor() > 0)
                .sorted(Comparator.comparingLong(Trace.Rest::amountMinor).reversed())
                .toList();
        return new Trace(legs, resting, ends.values().stream().allMatch(Trace.End.EXEMPT::equals));
    }

    private void carry(Payment payment) {
        var transfer = payment.transfer();
        long[] from = moneyOf(transfer.payer());
        long[] to = moneyOf(transfer.payee());
        long traced = 0;
        int fewest = hops;
        for (int hop = 0; hop < hops; hop++) {
            long part = Math.min(from[hop], transfer.amountMinor() - traced);
            from[hop] -= part;
            to[hop + 1] += part;
            traced += part;
            fewest = part > 0 ? Math.min(fewest, hop + 1) : fewest;
        }
        if (traced < transfer.amountMinor() && from[hops] > 0) {
            ends.put(transfer.payer(), Trace.End.HOPS);
        }
        legs.add(new Trace.Leg(transfer, Ref.position(payment.place().ref()), traced, fewest));
        withPaymentDue.remove(transfer.payer());
        lookAhead(transfer.payer(), payment.place());
        lookAhead(transfer.payee(), payment.place());
    }

    private void lookAhead(Name account, Place after) {
        long[] held = moneyOf(account);
        boolean canMove = Arrays.stream(held, 0, hops).anyMatch(part -> part > 0);
        if (withPaymentDue.contains(account) || (!canMove && held[hops] == 0)) {
            return;
        }
        switch (payments.next(account, after)) {
            case Next.Paid(var payment)
            when canMove -> {
                withPaymentDue.add(account);
                due.add(payment);
            }
            case Next.Paid _ -> ends.put(account, Trace.End.HOPS);
            case Next.Exempt _ -> ends.put(account, Trace.End.EXEMPT);
            case Next.Unread more -> unread.putIfAbsent(account, more);
            case Next.Nothing _ -> {}
        }
    }

    private long[] moneyOf(Name account) {
        return money.computeIfAbsent(account, _ -> new long[hops + 1]);
    }
}
