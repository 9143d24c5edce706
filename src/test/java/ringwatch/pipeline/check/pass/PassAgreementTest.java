package ringwatch.pipeline.check.pass;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules.Field;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Graded;

/** Compares the check with the oracle on every transfer of seeded small worlds, with and without a head start. */
final class PassAgreementTest {
    private static final int WORLDS = Integer.getInteger("graphs", 1500);

    private final Map<String, Long> seen = new ConcurrentSkipListMap<>();

    @Test
    void findsTheSameSpanAsTheOracle() {
        IntStream.range(0, WORLDS).parallel().forEach(seed -> new World(seed, new Keys(seed, 4), true).run());

        System.out.println("Compared with the oracle: " + seen);
        assertThat(seen).containsKeys("nothing", "weak", "strong", "strong through others", "after a head start");
        assertThat(seen.values()).allMatch(count -> count > WORLDS / 10);
    }

    @Test
    void aHeadStartCountsNoVoidPart() {
        IntStream.range(0, WORLDS / 3)
                .parallel()
                .forEach(seed ->
                        new World(seed, new Keys(seed, 4), true).withVoids().run());

        assertThat(seen).containsKey("after a head start");
    }

    @Test
    void countsTwinsAsTheOracleDoes() {
        IntStream.range(0, WORLDS / 3)
                .parallel()
                .forEach(seed ->
                        new World(seed, new Keys(seed, 4), true).withTwins().run());

        assertThat(seen).containsKeys("nothing", "weak", "strong", "strong through others");
    }

    /** Accounts that share a key seem to have more parts and receipts, so a finding may be missed or pass for weak. */
    @Test
    void strongEvidenceIsTrueWhenAccountsShareKeys() {
        IntStream.range(0, WORLDS / 3).parallel().forEach(seed -> new World(seed, new Keys(seed, 4, 3), false).run());

        assertThat(seen).containsKeys("strong", "strong through others");
    }

    private final class World {
        private final int seed;
        private final boolean isExact;
        private final SplittableRandom random;
        private final Books books;
        private final List<Subject> paid = new ArrayList<>();
        private final int accounts;
        private final int span;
        private final long unit;
        private boolean withTwins;
        private boolean withVoids;

        World(int seed, Keys keys, boolean isExact) {
            this.seed = seed;
            this.isExact = isExact;
            random = new SplittableRandom(seed);
            books = new Books(keys);
            accounts = random.nextInt(3, 16);
            span = random.nextBoolean() ? 12 : 500;
            // Sums of the largest amounts overflow a long.
            unit = random.nextInt(8) == 0 ? 4_000_000_000_000_000L : random.nextInt(1, 4);
        }

        World withVoids() {
            withVoids = true;
            return this;
        }

        World withTwins() {
            withTwins = true;
            return this;
        }

        void run() {
            changeRules();
            for (int left = random.nextInt(8) == 0 ? 60 : 12; left > 0; left--) {
                books.graph.announce();
                long base = books.position;
                var bunch = IntStream.range(0, random.nextInt(1, 8))
                        .mapToObj(_ -> pay())
                        .toList();
                if (books.tail.reaches(base)) {
                    bunch.forEach(subject -> compare(subject, afterHeadStart(subject, base)));
                }
            }
            paid.forEach(subject -> compare(subject, books.judge(subject)));
        }

        private Subject pay() {
            if (random.nextInt(15) == 0) {
                changeTheWorld();
            }
            if (withVoids && random.nextInt(3) == 0) {
                books.resend(account(), account(), unit * 10 * random.nextInt(4, 12), random.nextInt(span));
            }
            long time = random.nextInt(span);
            long amount = unit * (random.nextInt(4) == 0 ? random.nextInt(1, 250) : 10 * random.nextInt(4, 12));
            var subject = withTwins && random.nextInt(4) == 0
                    ? books.payTwice(account(), account(), amount, time)
                    : books.pay(account(), account(), amount, time);
            if (withTwins && random.nextInt(4) == 0) {
                var other = new Transfer(
                        Name.of("C" + paid.size()), Name.of(account()), Name.of(account()), amount, time, false, null);
                Graded.anyCopies(random, other, random.nextInt(span)).forEach(books::save);
            }
            if (withTwins && random.nextInt(6) == 0) {
                books.imports("south:" + subject.transfer().id(), subject.transfer());
            }
            paid.add(subject);
            if (random.nextInt(3 + seed % 20) == 0) {
                books.save(Graded.anyAction(random, paid.get(random.nextInt(paid.size()))));
            }
            return subject;
        }

        private String account() {
            return "A" + random.nextInt(random.nextInt(3) == 0 ? 2 : accounts);
        }

        private void changeRules() {
            books.save(Graded.change(Graded.anyRules(random, span, 70 * unit)
                    .with(Field.PASS_MIN, unit * random.nextInt(random.nextBoolean() ? 100 : 250))
                    .with(Field.PASS_WINDOW, 1 + random.nextLong(span))));
        }

        private void changeTheWorld() {
            var account = Name.of(account());
            switch (random.nextInt(5)) {
                case 0 -> changeRules();
                case 1 -> books.save(new Event.Flagged(account, Flag.EXEMPT_ACCOUNT, random.nextBoolean()));
                case 2 ->
                    books.save(new Event.Forgot(new Cutoff(books.position + 1, books.position / 4, 0, 0, 0, 0, 0)));
                default ->
                    books.save(new Event.Account(account, null, null, random.nextBoolean() ? Books.RISKY : "DE"));
            }
        }

        private Optional<Evidence> afterHeadStart(Subject subject, long base) {
            var reads = books.graph.reads();
            var start = books.check.headStart(new Subject(base, subject.transfer(), subject.policy()), reads);
            if (start == null) {
                return Optional.empty();
            }
            var verdicts = new ArrayList<Optional<Evidence>>();
            start.onSaved(subject.position(), books.tail.above(base), reads);
            books.graph.announce();
            books.tail.onAnnounced(books.voids.toLongArray());
            if (random.nextBoolean()) {
                reads.runRound();
            }
            start.judge(subject, reads, verdicts::add);
            while (reads.runRound()) {
                books.graph.background().runRound();
            }
            assertThat(verdicts).hasSize(1);
            verdicts.getFirst().ifPresent(_ -> seen.merge("after a head start", 1L, Long::sum));
            return verdicts.getFirst();
        }

        private void compare(Subject subject, Optional<Evidence> found) {
            long position = subject.position();
            if (isExact) {
                assertThat(found.map(Evidence::transfers))
                        .as("seed %s, %s", seed, subject)
                        .isEqualTo(books.oracle.earliestPass(position));
                assertThat(found.isPresent())
                        .isEqualTo(books.oracle.reasons(position).contains(Reason.PASS_THROUGH));
            }
            found.filter(evidence -> isExact
                            || (!evidence.weak() && subject.policy().rules().graded()))
                    .ifPresent(evidence -> assertThat(books.oracle.fault(position, evidence))
                            .as("seed %s, %s: %s", seed, subject, evidence)
                            .isEmpty());
            seen.merge(found.map(evidence -> kindOf(subject, evidence)).orElse("nothing"), 1L, Long::sum);
        }

        private String kindOf(Subject subject, Evidence evidence) {
            var payer = subject.transfer().payer();
            boolean citesOthers = paid.stream()
                    .map(Subject::transfer)
                    .filter(leg -> evidence.transfers().contains(leg.id()))
                    .anyMatch(leg -> !leg.payer().equals(payer) && !leg.payee().equals(payer));
            return evidence.strength() + (citesOthers ? " through others" : "");
        }
    }
}
