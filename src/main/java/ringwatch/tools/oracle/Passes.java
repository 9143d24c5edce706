package ringwatch.tools.oracle;

import static ringwatch.tools.oracle.Strength.once;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Reason;

/** The definition of {@code pass_through} for one judged transfer, by trying every span. */
record Passes(Strength strength, boolean paysHighRisk) {
    private static final int MOST_PARTS = 64;
    static final Comparator<Leg> IN_TIME =
            Comparator.<Leg>comparingLong(leg -> leg.time).thenComparingLong(leg -> leg.position);

    private record Span(Leg payment, List<Leg> in, List<Leg> out) {
        boolean passesOn() {
            return compare(out, 100, in, 80) >= 0 && compare(out, 100, in, 110) <= 0 && payeeGotOneIn(20);
        }

        boolean payeeGotOneIn(int shares) {
            return compare(where(out, leg -> leg.payee.equals(payment.payee)), shares, in, 1) >= 0;
        }

        List<Leg> from(Account payer) {
            return where(in, leg -> leg.payer.equals(payer));
        }

        List<Leg> with(List<Leg> further) {
            return Stream.of(in, out, further)
                    .flatMap(List::stream)
                    .distinct()
                    .sorted(IN_TIME)
                    .toList();
        }
    }

    /** The parts of each span that makes the finding hold, the earliest first. Those without undone transfers come before the others. */
    Stream<List<Leg>> all() {
        return Stream.concat(largeSpans(false), largeSpans(true)).map(span -> span.with(List.of()));
    }

    /** The parts of each strong span, the earliest first, with what each of its shapes uses. */
    Stream<List<Leg>> strong() {
        return largeSpans(false)
                .filter(this::isUnusual)
                .flatMap(span -> shapesOf(span).map(span::with));
    }

    private Stream<List<Leg>> shapesOf(Span span) {
        boolean isStrongAlone = span.payeeGotOneIn(5) && (paysHighRisk || isFunnel(span));
        return Stream.concat(
                isStrongAlone ? Stream.of(List.<Leg>of()) : Stream.empty(),
                span.payeeGotOneIn(2) ? Stream.concat(relays(span), gathering().stream()) : Stream.empty());
    }

    private static boolean isFunnel(Span span) {
        long payers = span.in.stream().map(leg -> leg.payer).distinct().count();
        long payees = span.out.stream().map(leg -> leg.payee).distinct().count();
        return payers >= 4
                && payers >= 2 * payees
                && span.in.stream().allMatch(leg -> compare(span.from(leg.payer), 2, span.in, 1) <= 0);
    }

    private Stream<List<Leg>> relays(Span span) {
        var feed = span.in.stream()
                .max(Comparator.<Leg, BigInteger>comparing(leg -> sum(span.from(leg.payer)))
                        .thenComparing(IN_TIME))
                .orElseThrow();
        return spans(feed, false).filter(this::isUnusual).map(before -> before.with(List.of()));
    }

    private Optional<List<Leg>> gathering() {
        var judged = strength.judged();
        var receipts = where(
                seen(judged.payee.received, Math.ceilDiv(judged.amount, 2), judged),
                leg -> judged.time - leg.time <= strength.rules().busyWindowMicros());
        if (areTooMany(receipts)) {
            return Optional.empty();
        }
        var recent = where(once(receipts), leg -> isInWindow(leg, judged) && !strength.isUndoneItself(leg));
        boolean gathers = !judged.payee.isExempt(judged.position)
                && recent.stream().map(leg -> leg.payer).distinct().count() >= 3
                && compare(recent, 1, where(once(receipts), leg -> !isInWindow(leg, judged)), 1) > 0;
        return gathers ? Optional.of(recent) : Optional.empty();
    }

    private boolean isUnusual(Span span) {
        var payment = span.payment;
        var receipts = where(
                seen(payment.payer.received, Math.ceilDiv(payment.amount, 50), payment),
                leg -> isInWindow(leg, payment)
                        || payment.time - leg.time <= strength.rules().busyWindowMicros());
        if (areTooMany(where(receipts, leg -> !isInWindow(leg, payment)))) {
            return false;
        }
        return compare(span.in, 1, where(once(receipts), leg -> !isInWindow(leg, payment)), 1) > 0;
    }

    private Stream<Span> largeSpans(boolean withUndone) {
        var judged = strength.judged();
        var least = BigInteger.valueOf(strength.rules().passMinMinor());
        return !strength.rules().checks(Reason.PASS_THROUGH, judged.id)
                        || least.signum() == 0
                        || judged.payer.equals(judged.payee)
                ? Stream.empty()
                : spans(judged, withUndone).filter(span -> sum(span.in).compareTo(least) >= 0);
    }

    private Stream<Span> spans(Leg payment, boolean withUndone) {
        long least = Math.ceilDiv(payment.amount, 50);
        var received = where(seen(payment.payer.received, least, payment), leg -> isInWindow(leg, payment));
        var paid = where(seen(payment.payer.paid, least, payment), leg -> isInWindow(leg, payment));
        if (payment.payer.isExempt(strength.judged().position)
                || areTooMany(Stream.concat(received.stream(), paid.stream()).toList())) {
            return Stream.empty();
        }
        Predicate<Leg> counts = leg -> withUndone || !strength.isUndoneItself(leg);
        var in = where(once(received), counts.and(leg -> leg.time < payment.time));
        return in.stream()
                .sorted(IN_TIME)
                .map(start -> new Span(
                        payment,
                        where(in, leg -> leg.time >= start.time),
                        where(once(paid), counts.and(leg -> leg.time > start.time))))
                .filter(Span::passesOn);
    }

    /** Those of at least an amount that are no later than a payment. */
    private List<Leg> seen(LegsByAmount legs, long least, Leg payment) {
        return where(
                legs.between(least, Long.MAX_VALUE), leg -> strength.judged().sees(leg) && leg.time <= payment.time);
    }

    private boolean isInWindow(Leg leg, Leg payment) {
        return payment.time - leg.time <= strength.rules().passWindowMicros();
    }

    private static boolean areTooMany(List<Leg> legs) {
        return legs.size() > Strength.MOST_COPIES * MOST_PARTS || once(legs).size() > MOST_PARTS;
    }

    private static List<Leg> where(List<Leg> legs, Predicate<Leg> test) {
        return legs.stream().filter(test).toList();
    }

    private static int compare(List<Leg> some, int times, List<Leg> others, int otherTimes) {
        return sum(some)
                .multiply(BigInteger.valueOf(times))
                .compareTo(sum(others).multiply(BigInteger.valueOf(otherTimes)));
    }

    private static BigInteger sum(List<Leg> legs) {
        return legs.stream().map(leg -> BigInteger.valueOf(leg.amount)).reduce(BigInteger.ZERO, BigInteger::add);
    }
}
