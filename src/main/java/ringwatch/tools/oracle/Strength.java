package ringwatch.tools.oracle;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Rules;

/** The definitions of a strong ring, chain and path for one judged transfer, under the graded policy. It searches for none. */
record Strength(Leg judged, Rules rules, boolean settlementsStand) {
    private static final long HOUR = TimeUnit.HOURS.toMicros(1);
    private static final int MOST_HOLDERS = 10;

    /** Takes a ring's legs in time order. */
    boolean isStrongRing(List<Leg> legs) {
        int busy = 0;
        for (int i = 0; i < legs.size(); i++) {
            var in = legs.get(i);
            var out = legs.get((i + 1) % legs.size());
            if (isBusyBetween(in, out) && (++busy > 1 || Math.abs(in.time - out.time) > HOUR)) {
                return false;
            }
        }
        return legs.stream().noneMatch(this::isUndone);
    }

    /** Of the account that gets one leg and pays the other. */
    boolean isBusyBetween(Leg in, Leg out) {
        return isBusy(
                in.payee,
                Math.min(in.time, out.time),
                Math.max(in.time, out.time),
                Math.min(in.amount, out.amount),
                List.of(in, out));
    }

    boolean isStrongChain(List<Leg> legs) {
        return legs.stream().allMatch(leg -> isRecent(leg) && !isUndone(leg))
                && legs.stream().skip(1).noneMatch(leg -> isBusyInPeriod(leg.payer, leg.amount, legs));
    }

    /** The path runs from the payee to the mule, with one step between each two of its accounts. */
    boolean isStrongPath(List<Account> path, List<Step> steps) {
        var legs = steps.stream()
                .filter(Leg.class::isInstance)
                .map(Leg.class::cast)
                .toList();
        return legs.stream().noneMatch(this::isUndone)
                && (steps.stream().allMatch(step -> isClose(step, path.getLast(), legs))
                        || (legs.size() == steps.size() && carriesMuleMoney(path, legs)));
    }

    boolean isUndone(Leg leg) {
        return leg.isUndoneBefore(judged.position, settlementsStand);
    }

    private boolean isClose(Step step, Account mule, List<Leg> legs) {
        return switch (step) {
            case Step.Link link -> link.customers() <= MOST_HOLDERS;
            case Leg leg ->
                isRecent(leg)
                        && Stream.of(leg.payer, leg.payee)
                                .noneMatch(account -> !account.equals(mule) && isBusyInPeriod(account, 0, legs));
        };
    }

    private boolean carriesMuleMoney(List<Account> path, List<Leg> legs) {
        long money = rules.muleMoneyMinor();
        return money != Rules.NO_AMOUNT
                && IntStream.range(0, legs.size())
                        .allMatch(i -> legs.get(i).payee.equals(path.get(i)))
                && legs.stream().allMatch(leg -> isInPeriod(leg) && leg.amount >= money)
                && legs.stream().noneMatch(leg -> isBusy(leg.payee, periodStart(), leg.time, money, legs));
    }

    private boolean isRecent(Leg leg) {
        return isInPeriod(leg) && Math.abs(leg.time - judged.time) <= rules.recentWindowMicros();
    }

    private boolean isInPeriod(Leg leg) {
        return Math.abs(leg.time - judged.time) <= rules.busyWindowMicros();
    }

    private long periodStart() {
        return judged.time - rules.busyWindowMicros();
    }

    private boolean isBusyInPeriod(Account account, long amount, List<Leg> underTest) {
        return isBusy(account, periodStart(), judged.time + rules.busyWindowMicros(), amount, underTest);
    }

    private boolean isBusy(Account account, long from, long to, long amount, List<Leg> underTest) {
        int count = 0;
        for (var list : List.of(account.paid, account.received)) {
            for (var leg : list.between(Math.ceilDiv(amount, 2), Long.MAX_VALUE)) {
                boolean counts = judged.sees(leg) && !leg.equals(judged) && !underTest.contains(leg);
                if (counts && leg.time >= from && leg.time <= to && ++count > rules.busyLimit()) {
                    return true;
                }
            }
        }
        return false;
    }
}
