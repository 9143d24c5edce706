package ringwatch.tools.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;

/** The oracle's pruned searches, against trying every sequence of legs. */
class RingsTest {
    private static final long HOUR = 3_600_000_000L;

    @Test
    void pruningLosesNoRing() {
        int[] ringsByLength = new int[9];
        for (int seed = 0; seed < 1500; seed++) {
            var random = new Random(seed);
            var oracle = new Oracle();
            var saved = new ArrayList<Transfer>();
            int accounts = 3 + random.nextInt(9);
            while (saved.size() < 40) {
                var transfer = draw(random, saved.size(), accounts, 1);
                saved.add(transfer);
                oracle.add(new Saved(saved.size(), new Event.Live(transfer)));
            }
            for (int position = 1; position <= saved.size(); position++) {
                int shortest = shortestRing(saved.subList(0, position), new ArrayList<>(), _ -> true);
                assertThat(oracle.reasons(position).contains(Reason.RING))
                        .as("seed %d, position %d", seed, position)
                        .isEqualTo(shortest <= 8);
                ringsByLength[shortest % 9]++;
            }
        }
        assertThat(List.of(3, 4, 5, 6, 7, 8)).allMatch(legs -> ringsByLength[legs] > 20);
    }

    @Test
    void twoQuietWalksFindEveryStrongRing() {
        var seen = new int[2];
        for (int seed = 0; seed < 600; seed++) {
            var random = new Random(seed);
            int limit = random.nextInt(6);
            var oracle =
                    new Oracle(Rules.ofNewCluster(Currency.getInstance("EUR")).with(Rules.Field.BUSY_LIMIT, limit));
            var saved = new ArrayList<Transfer>();
            int accounts = 3 + random.nextInt(9);
            while (saved.size() < 40) {
                saved.add(draw(random, saved.size(), accounts, HOUR / 3));
                oracle.add(new Saved(saved.size(), new Event.Live(saved.getLast())));
                if (oracle.reasons(saved.size()).contains(Reason.RING)) {
                    boolean strong = shortestRing(saved, new ArrayList<>(), ring -> isStrong(ring, saved, limit)) <= 8;
                    assertThat(oracle.isStrong(saved.size(), Reason.RING))
                            .as("seed %d, position %d", seed, saved.size())
                            .isEqualTo(strong);
                    seen[strong ? 1 : 0]++;
                }
            }
        }
        assertThat(Math.min(seen[0], seen[1])).isGreaterThan(300);
    }

    private static boolean isStrong(List<Transfer> ring, List<Transfer> saved, int limit) {
        var busyGaps = new ArrayList<Long>();
        for (int i = 0; i < ring.size(); i++) {
            var earlier = ring.get(Math.max(i - 1, 0));
            var later = i == 0 ? ring.getLast() : ring.get(i);
            var account = ring.get(i).payer();
            long others = saved.stream()
                    .filter(other -> !ring.contains(other)
                            && other.payer().equals(account) != other.payee().equals(account))
                    .filter(other -> 2 * other.amountMinor() >= later.amountMinor())
                    .filter(other ->
                            other.timeMicros() >= earlier.timeMicros() && other.timeMicros() <= later.timeMicros())
                    .count();
            if (others > limit) {
                busyGaps.add(later.timeMicros() - earlier.timeMicros());
            }
        }
        return busyGaps.isEmpty() || (busyGaps.size() == 1 && busyGaps.getFirst() <= HOUR);
    }

    /** Mostly steps round a circle, later and smaller as they go, so that long rings are common. */
    private static Transfer draw(Random random, int number, int accounts, long tickMicros) {
        int payer = random.nextInt(accounts);
        int payee = random.nextInt(5) == 0 ? random.nextInt(accounts) : (payer + 1) % accounts;
        long amount = (long) (100 * Math.pow(0.85, payer)) + random.nextInt(10);
        long time = (2L * payer + random.nextInt(6)) * tickMicros;
        return new Transfer(
                Name.of("T" + number), Name.of("A" + payer), Name.of("A" + payee), amount, time, false, null);
    }

    /** The fewest legs of a ring that starts with the chain and holds the last transfer, or 9. */
    private static int shortestRing(List<Transfer> saved, List<Transfer> chain, Predicate<List<Transfer>> counts) {
        if (chain.size() >= 3
                && chain.contains(saved.getLast())
                && chain.getLast().payee().equals(chain.getFirst().payer())) {
            return counts.test(chain) ? chain.size() : 9;
        }
        int shortest = 9;
        for (var next : saved) {
            if (chain.isEmpty() || (chain.size() < 8 && continues(chain, next))) {
                chain.add(next);
                shortest = Math.min(shortest, shortestRing(saved, chain, counts));
                chain.removeLast();
            }
        }
        return shortest;
    }

    private static boolean continues(List<Transfer> chain, Transfer next) {
        var last = chain.getLast();
        return next.payer().equals(last.payee())
                && next.timeMicros() > last.timeMicros()
                && 4 * last.amountMinor() <= 5 * next.amountMinor()
                && next.amountMinor() <= last.amountMinor()
                && chain.stream().noneMatch(leg -> leg.payer().equals(next.payer()));
    }
}
