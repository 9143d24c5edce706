package ringwatch.tools.oracle;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Rules;

/** The definitions of a strong ring, chain and path for one judged transfer, under the graded policy. It searches for none. */
record Strength(Leg judged, Rules rules, boolean settlementsStand) {
    private static final long HOUR = TimeUnit.HOURS.toMicros(1);
    private static final int MOST_HOLDERS = 10;

    /** Of one payment: the hub's, and one for each of two banks that claim it. It keeps a hub's count short. */
    static final int MOST_COPIES = 3;

    /** Takes a ring's legs in time order. */
    boolean isStrongRing(List<Leg> legs) {
        return legs.stream().noneMatch(this::isUndone)
                && !legs.stream().allMatch(leg -> leg.payer.isTrusted(judged.position))
                && (hasOneAtMost(legs, this::isBusyBetween, HOUR)
                        || (isLarge() && hasOneAtMost(legs, this::isCrowdedBetween, Long.MAX_VALUE)));
    }

    boolean isLarge() {
        return rules.largeRingMinor() != Rules.NO_AMOUNT && judged.amount >= rules.largeRingMinor();
    }

    /** Of the account that gets one leg and pays the other. */
    boolean isCrowdedBetween(Leg in, Leg out) {
        var account = in.payee;
        return account.isExempt(judged.position)
                || areMoreThan(
                        rules.rivalLimit(),
                        List.of(in, out),
                        Stream.of(account.paid, account.received)
                                .flatMap(list ->
                                        list.between(Math.min(in.amount, out.amount) * 4 / 5, Long.MAX_VALUE).stream())
                                .filter(leg -> 5 * leg.amount >= 4 * Math.min(in.amount, out.amount))
                                .filter(leg -> 4 * leg.amount <= 5 * Math.max(in.amount, out.amount))
                                .filter(leg -> leg.time >= Math.min(in.time, out.time)
                                        && leg.time <= Math.max(in.time, out.time)));
    }

    private static boolean hasOneAtMost(List<Leg> ring, BiPredicate<Leg, Leg> isLoaded, long longestRest) {
        int loaded = 0;
        for (int i = 0; i < ring.size(); i++) {
            var in = ring.get(i);
            var out = ring.get((i + 1) % ring.size());
            if (isLoaded.test(in, out) && (++loaded > 1 || Math.abs(in.time - out.time) > longestRest)) {
                return false;
            }
        }
        return true;
    }

    /** Without each that gives way to a twin among them. */
    static List<Leg> once(List<Leg> legs) {
        return legs.stream()
                .filter(leg ->
                        !leg.twin.isImported() || legs.stream().noneMatch(other -> leg.twin.givesWayTo(other.twin)))
                .toList();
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
        return isUndoneItself(leg)
                || (leg.twin.isImported()
                        && leg.payer.paid.between(leg.amount, leg.amount).stream()
                                .anyMatch(other -> judged.sees(other)
                                        && leg.twin.givesWayTo(other.twin)
                                        && isUndoneItself(other)));
    }

    boolean isUndoneItself(Leg leg) {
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

    /** Among equal amounts the latest come first, since a span mostly ends at the judged transfer. */
    private boolean isBusy(Account account, long from, long to, long amount, List<Leg> underTest) {
        return areMoreThan(
                rules.busyLimit(),
                underTest,
                Stream.of(account.paid, account.received)
                        .flatMap(list -> list.between(Math.ceilDiv(amount, 2), Long.MAX_VALUE).reversed().stream())
                        .filter(leg -> leg.time >= from && leg.time <= to));
    }

    /** Counts payments, without the judged one and those under test. An account has three of those at most. */
    private boolean areMoreThan(int limit, List<Leg> underTest, Stream<Leg> legs) {
        var seen = legs.filter(judged::sees).limit(MOST_COPIES * (limit + 4L)).toList();
        var uncounted = seen.stream()
                .filter(leg -> leg.equals(judged) || underTest.contains(leg))
                .toList();
        return once(seen).size() - once(uncounted).size() > limit;
    }
}
