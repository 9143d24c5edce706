package ringwatch.pipeline.check.pass;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Passage;
import ringwatch.base.model.Rules;

/**
 * What an account received from some moment until just before one of its payments, and what it paid after that moment.
 *
 * @param toPayee the share of the outgo that went to that payment's payee
 */
record Span(List<Part> in, List<Part> out, BigInteger income, BigInteger toPayee) {
    static final int LEAST_PERCENT = 80;
    static final int MOST_PERCENT = 110;

    /** The payee must have got one in so many of the income. */
    static final int PAYEES_SHARE = 20;

    boolean passesMoneyOn() {
        var percent = times(Part.sum(out), 100);
        return percent.compareTo(times(income, LEAST_PERCENT)) >= 0
                && percent.compareTo(times(income, MOST_PERCENT)) <= 0
                && givesPayeeOneIn(PAYEES_SHARE);
    }

    boolean givesPayeeOneIn(int shares) {
        return times(toPayee, shares).compareTo(income) >= 0;
    }

    /** Whether many payers, none of whom gave over half, paid an account that then paid at most half as many payees. */
    boolean isFunnel() {
        var byPayer = byPayer();
        return byPayer.size() >= Math.max(Rules.FUNNELS_PAYERS, 2 * payees())
                && byPayer.stream().allMatch(ofOne -> times(Part.sum(ofOne), 2).compareTo(income) <= 0);
    }

    Passage asPassage(Passage.Shape shape) {
        return new Passage(
                Collections.min(in, Part.IN_TIME).time(),
                income.toString(),
                byPayer().size(),
                Part.sum(out).toString(),
                payees(),
                shape);
    }

    /** The latest part from the largest payer. */
    Part feed() {
        return latest(ofLargestPayer());
    }

    Stream<Part> parts() {
        return Stream.concat(in.stream(), out.stream());
    }

    private int payees() {
        return (int) out.stream().map(Part::payee).distinct().count();
    }

    private List<Part> ofLargestPayer() {
        return Collections.max(
                byPayer(),
                Comparator.<List<Part>, BigInteger>comparing(Part::sum).thenComparing(Span::latest, Part.IN_TIME));
    }

    private Collection<List<Part>> byPayer() {
        return in.stream().collect(Collectors.groupingBy(Part::payer)).values();
    }

    private static Part latest(List<Part> parts) {
        return Collections.max(parts, Part.IN_TIME);
    }

    private static BigInteger times(BigInteger sum, int factor) {
        return sum.multiply(BigInteger.valueOf(factor));
    }
}
