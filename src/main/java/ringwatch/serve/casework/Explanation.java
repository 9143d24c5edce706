package ringwatch.serve.casework;

import static ringwatch.serve.casework.Sentence.count;
import static ringwatch.serve.casework.Sentence.money;
import static ringwatch.serve.casework.Sentence.span;

import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.CaseFile.Exhibit;
import ringwatch.serve.casework.Gradings.Suspicion;
import ringwatch.serve.casework.Gradings.Times;

/** All that casework knows of one reason: what it tells an analyst of an alert, and what that alert rests on. */
sealed interface Explanation {
    String OF_HALF_THAT_SIZE = " of half that size or more";

    static Explanation of(Reason reason) {
        return switch (reason) {
            case RING -> new Ring();
            case MULE -> new Mule();
            case NEAR_MULE -> new NearMule();
            case HIGH_RISK_FLOW -> new HighRiskFlow();
            case REPORT -> new Report();
            case PASS_THROUGH -> new PassExplanation();
            case FROM_MULE -> new FromMule();
            case REPORTED -> new Reported();
            case TIMEOUT -> throw new IllegalStateException("A timeout raises no alert");
        };
    }

    static Explanation of(Exhibit exhibit) {
        return of(exhibit.alert().evidence().kind());
    }

    /** One sentence on why the alert was raised. All of its legs are kept. */
    String summary(Exhibit exhibit, Currency currency);

    /** What follows "Strong, because" under the graded policy. */
    String strength(Exhibit exhibit, Rules rules, Currency currency);

    /** Whether the alert rests on the high-risk listing of its payee's countries. */
    default boolean restsOnCountries() {
        return false;
    }

    /** Of a reason whose findings can be weak. */
    non-sealed interface Graded extends Explanation {
        /** What may have made the finding weak, besides its legs. */
        Stream<Suspicion> suspicions(Exhibit exhibit, Rules rules);

        /** Which transfers of its busy accounts were counted. Empty if those accounts do not explain why it is weak. */
        Optional<String> busyWith(Exhibit exhibit, Rules rules);

        /** What is left to say of a weak finding whose transfers and accounts show no cause. */
        default String lack(Rules rules) {
            return "no strong evidence was found, for a cause that the records no longer show";
        }

        /** The legs that its strength rests on. */
        default List<TransferFile> gradedLegs(Exhibit exhibit, Rules rules) {
            return exhibit.legs();
        }

        /** Whether those must be close in time to its transfer. */
        default boolean needsRecentLegs() {
            return true;
        }
    }

    private static List<Transfer> transfersIn(List<TransferFile> files) {
        return files.stream().map(TransferFile::transfer).toList();
    }

    private static String paid(Exhibit exhibit, Currency currency) {
        return money(exhibit.subject().transfer(), currency);
    }

    private static List<Name> accountsIn(Exhibit exhibit) {
        return exhibit.alert().evidence().accounts();
    }

    private static String unlessSmall(Exhibit exhibit, Rules rules, Currency currency) {
        long floor = rules.floorMinor(
                exhibit.alert().evidence().kind(), exhibit.alert().transfer());
        return floor == Rules.NO_AMOUNT ? "" : ", from " + money(floor, currency) + " on";
    }

    private static String others(Rules rules) {
        return count(rules.busyLimit(), "other transfer");
    }

    /** The period around its transfer in which an account's transfers make it busy. */
    private static Times busyPeriod(Exhibit exhibit, Rules rules) {
        long now = exhibit.subject().transfer().timeMicros();
        long window = Math.min(rules.busyWindowMicros(), Transfer.MAX_TIME_MICROS);
        return new Times(Math.max(0, now - window), Math.min(Transfer.MAX_TIME_MICROS, now + window));
    }

    record Ring() implements Graded {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            var legs = transfersIn(exhibit.legs());
            return "%s left an account and %s came back through %s in %s."
                    .formatted(
                            money(legs.getFirst(), currency),
                            money(legs.getLast(), currency),
                            count(legs.size() - 1, "other account"),
                            span(legs));
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            var calm =
                    "no account was busy between its two legs, or only one, which passed the money on within an hour. Busy means more than %s%s"
                            .formatted(others(rules), OF_HALF_THAT_SIZE);
            return rules.isLargeRing(exhibit.alert().amountMinor())
                    ? "it is of %s or more, and at most one account was exempt or had over %s of about that size between its two legs, or because %s"
                            .formatted(
                                    money(rules.largeRingMinor(), currency),
                                    count(rules.rivalLimit(), "other transfer"),
                                    calm)
                    : calm;
        }

        @Override
        public Stream<Suspicion> suspicions(Exhibit exhibit, Rules rules) {
            var legs = transfersIn(exhibit.legs());
            return IntStream.range(0, legs.size()).mapToObj(i -> {
                var later = i == 0 ? legs.getLast() : legs.get(i);
                return Gradings.isBusy(exhibit, rules, legs.get(i).payer(), betweenLegs(legs, i), later.amountMinor());
            });
        }

        /** A strong ring may have one busy account. A retention can leave just that one, of several that made a ring weak. */
        @Override
        public Optional<String> busyWith(Exhibit exhibit, Rules rules) {
            var counted = OF_HALF_THAT_SIZE + " between its two legs";
            var busy = exhibit.grading().busy();
            if (busy.size() > 1) {
                return Optional.of(counted);
            }
            var ring = transfersIn(exhibit.legs());
            var between = betweenLegs(
                    ring, ring.stream().map(Transfer::payer).toList().indexOf(busy.getFirst()));
            return Optional.of(counted + ", which are over an hour apart")
                    .filter(_ -> between.toMicros() - between.fromMicros() > Rules.BUSY_SPAN_MICROS);
        }

        @Override
        public boolean needsRecentLegs() {
            return false;
        }

        /** For the payer of one of the legs. */
        private static Times betweenLegs(List<Transfer> ring, int leg) {
            return new Times(
                    ring.get(Math.max(0, leg - 1)).timeMicros(),
                    (leg == 0 ? ring.getLast() : ring.get(leg)).timeMicros());
        }
    }

    record Mule() implements Explanation {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            return "%s was sent to %s, which was flagged as a mule."
                    .formatted(paid(exhibit, currency), accountsIn(exhibit).getFirst());
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            return "a payment to a flagged mule always is" + unlessSmall(exhibit, rules, currency);
        }
    }

    record FromMule() implements Explanation {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            return "%s was sent by %s, which was flagged as a mule."
                    .formatted(paid(exhibit, currency), accountsIn(exhibit).getLast());
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            return "a payment from a flagged mule always is" + unlessSmall(exhibit, rules, currency);
        }
    }

    /** It cites the reported payments that are enough, as far as they were kept. */
    record Reported() implements Explanation {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            var earlier = exhibit.legs().stream()
                    .map(leg -> money(leg.transfer(), currency))
                    .toList();
            return "%s was sent to %s, after %s to it had been reported as fraud."
                    .formatted(
                            paid(exhibit, currency),
                            accountsIn(exhibit).getFirst(),
                            earlier.isEmpty()
                                    ? "a payment"
                                    : (earlier.size() == 1 ? "a payment of " : "payments of ")
                                            + String.join(" and ", earlier));
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            return "it always is when an analyst, the payee's bank or two banks have reported the payee, or a report is confirmed"
                    + unlessSmall(exhibit, rules, currency);
        }
    }

    /** Its accounts run from the payee to the mule. */
    record NearMule() implements Graded {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            var accounts = accountsIn(exhibit);
            return "%s was sent to an account %s from the mule %s."
                    .formatted(paid(exhibit, currency), count(accounts.size() - 1, "step"), accounts.getLast());
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            var evidence = exhibit.alert().evidence();
            var link = "a shared customer, or an identifier that at most " + Rules.MAX_HOLDERS + " customers hold";
            var transfer = "a transfer within %s of this one, whose accounts, the mule apart, had at most %s within %s"
                    .formatted(
                            span(StrengthSentence.recentMicros(rules)), others(rules), span(rules.busyWindowMicros()));
            if (carriesMuleMoney(exhibit, rules)) {
                return "at least %s went from the mule to the payee, and no account that got it was busy with such sums before"
                        .formatted(money(rules.muleMoneyMinor(), currency));
            } else if (!exhibit.isWhole()) {
                return "of a path whose transfers are no longer all kept";
            } else if (evidence.transfers().isEmpty() || evidence.links().isEmpty()) {
                return "each step is " + (evidence.links().isEmpty() ? transfer : link);
            }
            return "one step is " + link + ", and the other " + transfer;
        }

        @Override
        public Stream<Suspicion> suspicions(Exhibit exhibit, Rules rules) {
            return Stream.concat(
                    transfersIn(exhibit.legs()).stream()
                            .flatMap(leg -> Stream.of(leg.payer(), leg.payee()))
                            .filter(account ->
                                    !account.equals(accountsIn(exhibit).getLast()))
                            .distinct()
                            .map(account -> Gradings.isBusy(exhibit, rules, account, busyPeriod(exhibit, rules), 0)),
                    exhibit.alert().evidence().links().stream()
                            .filter(link -> !link.startsWith("customer:"))
                            .distinct()
                            .map(link -> new Gradings.IsWidelyHeld(
                                    Name.of(link), exhibit.alert().position())));
        }

        @Override
        public Optional<String> busyWith(Exhibit exhibit, Rules rules) {
            return Optional.of(" within " + span(rules.busyWindowMicros()));
        }

        private static boolean carriesMuleMoney(Exhibit exhibit, Rules rules) {
            var accounts = accountsIn(exhibit);
            return rules.muleMoneyMinor() != Rules.NO_AMOUNT
                    && IntStream.range(1, accounts.size())
                            .allMatch(i -> transfersIn(exhibit.legs()).stream()
                                    .anyMatch(step -> step.payer().equals(accounts.get(i))
                                            && step.payee().equals(accounts.get(i - 1))
                                            && step.amountMinor() >= rules.muleMoneyMinor()));
        }
    }

    record HighRiskFlow() implements Graded {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            var legs = transfersIn(exhibit.legs());
            return "%s left an account and %s reached a high-risk country through %s in %s."
                    .formatted(
                            money(legs.getFirst(), currency),
                            paid(exhibit, currency),
                            count(legs.size() - 1, "other account"),
                            span(legs));
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            return "its last %d legs are within %s of this transfer, and no account between them had more than %s%s within %s"
                    .formatted(
                            rules.flowMinLegs(),
                            span(StrengthSentence.recentMicros(rules)),
                            others(rules),
                            OF_HALF_THAT_SIZE,
                            span(rules.busyWindowMicros()));
        }

        @Override
        public boolean restsOnCountries() {
            return true;
        }

        @Override
        public Stream<Suspicion> suspicions(Exhibit exhibit, Rules rules) {
            var period = busyPeriod(exhibit, rules);
            return transfersIn(gradedLegs(exhibit, rules)).stream()
                    .skip(1)
                    .map(leg -> Gradings.isBusy(exhibit, rules, leg.payer(), period, leg.amountMinor()));
        }

        @Override
        public Optional<String> busyWith(Exhibit exhibit, Rules rules) {
            return Optional.of(OF_HALF_THAT_SIZE + " within " + span(rules.busyWindowMicros()));
        }

        /** A chain is strong if its shortest end is, however far back it was traced. */
        @Override
        public List<TransferFile> gradedLegs(Exhibit exhibit, Rules rules) {
            var legs = exhibit.legs();
            return legs.subList(Math.max(0, legs.size() - rules.flowMinLegs()), legs.size());
        }
    }

    record Report() implements Explanation {
        @Override
        public String summary(Exhibit exhibit, Currency currency) {
            return "%s was sent to %s, and has been reported as fraud."
                    .formatted(paid(exhibit, currency), accountsIn(exhibit).getLast());
        }

        @Override
        public String strength(Exhibit exhibit, Rules rules, Currency currency) {
            return "a report of fraud always is";
        }
    }
}
