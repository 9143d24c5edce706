package ringwatch.base.model;

import static java.util.stream.Collectors.groupingBy;

import java.math.BigInteger;
import java.util.Collection;
import java.util.stream.LongStream;

/** What {@code pass_through} works out from several transfers, for its verdict and for its explanation. */
public final class Payments {
    private Payments() {}

    /** Dozens of the largest amounts do not fit a long. */
    public static BigInteger sum(LongStream amountsMinor) {
        return amountsMinor.mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    public static BigInteger sum(Collection<Transfer> transfers) {
        return sum(transfers.stream().mapToLong(Transfer::amountMinor));
    }

    /** Whether many payers, none of whom gave over half, paid an account that then paid at most half as many payees. */
    public static boolean isFunnel(Collection<Transfer> in, Collection<Transfer> out) {
        var byPayer = in.stream().collect(groupingBy(Transfer::payer)).values();
        var half = sum(in).shiftRight(1);
        return byPayer.size() >= Rules.FUNNELS_PAYERS
                && byPayer.size()
                        >= 2 * out.stream().map(Transfer::payee).distinct().count()
                && byPayer.stream().allMatch(ofOne -> sum(ofOne).compareTo(half) <= 0);
    }
}
