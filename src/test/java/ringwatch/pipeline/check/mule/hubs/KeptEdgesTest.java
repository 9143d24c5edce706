package ringwatch.pipeline.check.mule.hubs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.pipeline.check.mule.filter.WantedKeys;
import ringwatch.store.Ref;

class KeptEdgesTest {
    private static final int MANY = 5_000;
    private static final int STEPS = 64;
    private static final long PROVIDER = 7;

    private final KeptEdges.Total total = new KeptEdges.Total();
    private final KeptEdges hub = new KeptEdges(1, 0, total, 10);
    private final Neighbours wanted = new Neighbours();

    @Test
    void aKeyThatLeadsNowhereCostsOneLookHoweverManyEdgesItHas() {
        wanted.keys.add(PROVIDER);
        IntStream.rangeClosed(1, MANY).forEach(position -> hub.add(PROVIDER, Ref.of(position, 0)));
        var _ = hub.leads(probe(0, MANY, 1), wanted, MANY);
        wanted.looks = 0;

        assertThat(hub.leads(probe(0, MANY, 1), wanted, STEPS).refs()).isEmpty();
        assertThat(wanted.looks).isLessThanOrEqualTo(2);
    }

    @Test
    void selectedEdgesCountUntilTheHubIsForgotten() {
        IntStream.rangeClosed(1, MANY).forEach(position -> hub.add(position, Ref.of(position, 0)));
        LongStream.rangeClosed(1, MANY).forEach(wanted.keys::add);
        long unselected = total.bytes().get();

        var _ = hub.leads(probe(0, MANY, 1), wanted, MANY);
        assertThat(total.bytes()).hasValue(unselected + MANY * EdgesByKey.EDGE_BYTES);

        hub.stopCounting();
        hub.add(PROVIDER, Ref.of(MANY + 1, 0));
        assertThat(total.bytes()).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 50})
    void selectedEdgesCountForWhatTheyTake(int edgesOfAKey) throws IllegalAccessException {
        var edges = new EdgesByKey();
        IntStream.range(0, MANY * edgesOfAKey).forEach(i -> edges.add(i % MANY, Ref.of(i + 1, 0)));

        assertThat(Footprint.of(edges)).isBetween(edges.bytes() * 3 / 4, edges.bytes());
    }

    @Test
    void aScanJudgesEachKeyOnce() {
        wanted.keys.add(PROVIDER);
        var leads = probe(0, MANY, 1).leadsTo(wanted);

        assertThat(LongStream.generate(() -> PROVIDER).limit(MANY).filter(leads))
                .isEmpty();
        assertThat(wanted.judged).isOne();
    }

    @Test
    void aScanDoesNotRememberEveryKeyOfAHub() {
        var everyKey = new Neighbours() {
            @Override
            public boolean everHas(long key) {
                return true;
            }
        };
        var leads = probe(0, MANY, 1).leadsTo(everyKey);

        assertThat(LongStream.concat(LongStream.range(0, 100_000), LongStream.of(0))
                        .filter(leads))
                .isEmpty();
        assertThat(everyKey.judged).isEqualTo(100_001);
    }

    @Test
    void theEdgesOfANewNeighbourAreTakenInSlices() {
        IntStream.rangeClosed(1, MANY).forEach(position -> hub.add(PROVIDER, Ref.of(MANY + 1 - position, 0)));
        var _ = hub.leads(probe(0, MANY, 1), wanted, MANY);
        wanted.keys.add(PROVIDER);
        wanted.leads = _ -> true;

        assertThat(hub.leads(probe(0, MANY, 1), wanted, STEPS).refs()).isNotEqualTo(new long[] {Ref.of(MANY, 0)});
        assertThat(hub.leads(probe(0, MANY, 1), wanted, MANY).refs()).containsExactly(Ref.of(MANY, 0));
    }

    @Test
    void leadsAreTheNewestInTheirRangeAmongKeysThatLead() {
        var random = new SplittableRandom(1);
        long[] others = LongStream.generate(() -> random.nextLong(1 + random.nextLong(200)))
                .limit(1_000)
                .toArray();
        IntStream.range(0, others.length)
                .map(i -> i * 387 % others.length)
                .forEach(position -> hub.add(others[position], Ref.of(position, 0)));
        LongStream.range(0, 150).forEach(wanted.keys::add);
        wanted.leads = key -> key % 3 != 0;

        for (int i = 0; i < 500; i++) {
            int through = random.nextInt(others.length);
            int after = random.nextInt(through + 1);
            int most = 1 + random.nextInt(40);
            assertThat(hub.leads(probe(after, through, most), wanted, MANY).refs())
                    .isEqualTo(IntStream.iterate(through, position -> position > after, position -> position - 1)
                            .filter(position -> others[position] < 150 && others[position] % 3 != 0)
                            .limit(most)
                            .mapToLong(position -> Ref.of(position, 0))
                            .toArray());
        }
    }

    private static Probe probe(long after, long through, int maxLeads) {
        return new Probe(
                1, null, after, through, Ref.of(through + 1, 0), new long[0], maxLeads, 0, Probe.Retry.AT_ONCE);
    }

    private static class Neighbours implements WantedKeys {
        final List<Long> keys = new ArrayList<>();
        LongPredicate leads = _ -> false;
        int looks;
        int judged;

        @Override
        public boolean everHas(long key) {
            looks++;
            return keys.contains(key);
        }

        @Override
        public boolean has(long key, long forgottenThrough, long position) {
            looks++;
            judged++;
            return leads.test(key);
        }

        @Override
        public int end() {
            return keys.size();
        }

        @Override
        public int visitArrivals(int from, int most, LongConsumer visitor) {
            int end = Math.min(keys.size(), from + most);
            keys.subList(from, end).forEach(visitor::accept);
            return end;
        }
    }
}
