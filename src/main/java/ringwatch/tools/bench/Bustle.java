package ringwatch.tools.bench;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.tools.audit.ShownAlert;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * Gathers, in one pass over the generated transfers, those that make the accounts of some alerts busy. With them the oracle can judge
 * an alert's strength.
 *
 * <p>Other runs and clients may have sent any of the live transfers so far. Those count for a weak alert and not for a strong one, so
 * a fault is real, unless the accounts have transfers that were not generated, or an analyst has rejected a leg.
 */
final class Bustle {
    private static final long IN_HISTORY = 0;
    private static final long PERHAPS_SAVED = -1;

    private record Subject(long position, boolean weak, List<Leg> underTest) {
        boolean counts(long savedAt, Leg leg) {
            return (savedAt == PERHAPS_SAVED ? weak : savedAt < position) && !underTest.contains(leg);
        }
    }

    /** Takes an account's transfers in a span that have certain amounts, until there are enough for any limit. */
    private record Watch(Subject subject, long account, long from, long to, LongPredicate amounts, Set<Leg> seen) {
        Watch(Subject subject, long account, long from, long to, LongPredicate amounts) {
            this(subject, account, Math.min(from, to), Math.max(from, to), amounts, ConcurrentHashMap.newKeySet());
        }

        /** Of those that make it busy at an amount. */
        Watch(Subject subject, long account, long from, long to, long amount) {
            this(subject, account, from, to, other -> 2 * other >= amount);
        }

        void offer(long savedAt, Leg leg) {
            if (leg.timeMicros() >= from
                    && leg.timeMicros() <= to
                    && amounts.test(leg.amountMinor())
                    && seen.size() <= Rules.MAX_BUSY_LIMIT
                    && subject.counts(savedAt, leg)) {
                seen.add(leg);
            }
        }
    }

    private final Answers answers;
    private final Rules rules;
    private final Map<ShownAlert, List<Watch>> byAlert = new HashMap<>();
    private final Long2ObjectOpenHashMap<List<Watch>> byAccount = new Long2ObjectOpenHashMap<>();

    Bustle(Answers answers, Rules rules, List<ShownAlert> alerts) {
        this.answers = answers;
        this.rules = rules;
        // A path may also be weak by an identifier's holders, and a span by earlier receipts. Those are not gathered.
        alerts.stream()
                .filter(alert -> rules.graded()
                        && alert.kind() != Reason.PASS_THROUGH
                        && !(alert.weak() && alert.kind() == Reason.NEAR_MULE))
                .forEach(this::watch);
        if (!byAccount.isEmpty()) {
            gather();
        }
    }

    /** Empty if it is not known. Each transfer is given a payee of its own, so that together they make no further ring or path. */
    Optional<List<Event>> around(ShownAlert alert) {
        return Optional.ofNullable(byAlert.get(alert)).map(watches -> {
            var seen = watches.stream()
                    .flatMap(watch -> watch.seen.stream().map(leg -> Map.entry(watch.account, leg)))
                    .distinct()
                    .toList();
            return IntStream.range(0, seen.size())
                    .mapToObj(i -> standIn(
                            Name.of("other " + i),
                            seen.get(i).getKey(),
                            seen.get(i).getValue()))
                    .toList();
        });
    }

    private Event standIn(Name name, long account, Leg leg) {
        return new Event.History(new Transfer(
                name, answers.meridian.account(account), name, leg.amountMinor(), leg.timeMicros(), false, null));
    }

    private void watch(ShownAlert alert) {
        var meridian = answers.meridian;
        long index = meridian.liveIndexOf(Banks.idAsSent(alert.transfer())).orElseThrow();
        int turn = answers.schedule.turn(index);
        var legs = alert.transfers().stream()
                .flatMap(id -> knownLeg(Banks.idAsSent(id)).stream())
                .toList();
        if (answers.isDecided(turn) && legs.size() == alert.transfers().size()) {
            var subject = new Subject(answers.position(turn), alert.weak(), legs);
            var watches = IntStream.range(0, legs.size())
                    .boxed()
                    .flatMap(leg -> watches(
                            subject, alert.kind(), meridian.liveLeg(index).timeMicros(), leg))
                    .toList();
            byAlert.put(alert, watches);
            watches.forEach(watch -> byAccount
                    .computeIfAbsent(watch.account, _ -> new ArrayList<>())
                    .add(watch));
        }
    }

    private Stream<Watch> watches(Subject subject, Reason kind, long judgedMicros, int place) {
        var leg = subject.underTest.get(place);
        var next = subject.underTest.get((place + 1) % subject.underTest.size());
        long start = judgedMicros - rules.busyWindowMicros();
        long end = judgedMicros + rules.busyWindowMicros();
        return switch (kind) {
            case RING -> {
                long smaller = Math.min(leg.amountMinor(), next.amountMinor());
                long larger = Math.max(leg.amountMinor(), next.amountMinor());
                LongPredicate isRival = other -> 5 * other >= 4 * smaller && 4 * other <= 5 * larger;
                yield Stream.of(
                        new Watch(subject, leg.payee(), leg.timeMicros(), next.timeMicros(), smaller),
                        new Watch(subject, leg.payee(), leg.timeMicros(), next.timeMicros(), isRival));
            }
            case HIGH_RISK_FLOW -> Stream.of(new Watch(subject, leg.payer(), start, end, leg.amountMinor()));
            case NEAR_MULE ->
                Stream.of(
                        new Watch(subject, leg.payer(), start, end, 0),
                        new Watch(subject, leg.payee(), start, end, 0),
                        new Watch(subject, leg.payee(), start, leg.timeMicros(), rules.muleMoneyMinor()));
            case MULE, TIMEOUT, REPORT, FROM_MULE, REPORTED, PASS_THROUGH -> Stream.of();
        };
    }

    private Optional<Leg> knownLeg(Name id) {
        var legs = Stream.concat(
                        answers.meridian.historyIndexOf(id).stream().mapToObj(answers.meridian::historyLeg),
                        answers.meridian.liveIndexOf(id).stream()
                                .boxed()
                                .flatMap(index -> answers.possibleLegs(index).stream()))
                .toList();
        return legs.size() == 1 ? Optional.of(legs.getFirst()) : Optional.empty();
    }

    private void gather() {
        var meridian = answers.meridian;
        LongStream.range(0, meridian.size(Part.HISTORY))
                .parallel()
                .forEach(index -> offer(IN_HISTORY, meridian.historyLeg(index)));
        LongStream.range(0, answers.schedule.endBlock() * Meridian.BLOCK)
                .parallel()
                .filter(index -> meridian.firstSending(index) == index)
                .forEach(index -> {
                    int turn = answers.schedule.turn(index);
                    long savedAt = answers.isDecided(turn) ? answers.position(turn) : PERHAPS_SAVED;
                    answers.possibleLegs(index).forEach(leg -> offer(savedAt, leg));
                });
    }

    private void offer(long savedAt, Leg leg) {
        byAccount.getOrDefault(leg.payer(), List.of()).forEach(watch -> watch.offer(savedAt, leg));
        byAccount.getOrDefault(leg.payee(), List.of()).forEach(watch -> watch.offer(savedAt, leg));
    }
}
