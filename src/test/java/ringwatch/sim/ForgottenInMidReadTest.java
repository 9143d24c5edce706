package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Transfer;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.serve.query.Results.Page;

class ForgottenInMidReadTest {
    private static final int CASES = 5;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPageOfCasesIsWholeOrSaysThatSomeWereMissed(long seed) {
        assertWholeOrMissed(seed, node -> node.results().cases(Results.BEFORE_FIRST, Long.MAX_VALUE, 100));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soIsAPageOfStrongAlerts(long seed) {
        assertWholeOrMissed(seed, node -> node.casework().byBank().strongAlerts(Results.BEFORE_FIRST, 100));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soIsAPageOfABanksAlerts(long seed) {
        assertWholeOrMissed(seed, node -> node.casework().byBank().alerts("south", Results.BEFORE_FIRST, 100));
    }

    private static <T> void assertWholeOrMissed(long seed, Function<Service, CompletableFuture<Read<Page<T>>>> feed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var mules = IntStream.range(0, CASES).mapToObj(i -> Name.of("M" + i)).toList();
        mules.forEach(mule -> new Staff(cluster)
                .save(null, new Event.Flagged(mule, Flag.MULE, false), new Event.Account(mule, null, "south", null)));
        cluster.save(mules.stream()
                .map(mule -> new Transfer(Name.of("T" + mule), Name.of("A" + mule), mule, 100, 0, true, null))
                .toList());
        cluster.runFor(ofSeconds(1));
        var slow = cluster.followers().getFirst();
        cluster.network.setExtraNanos(slow.id, Nanos.millis(20));
        cluster.retain(new Retention(2_000_000, 2_000_000));

        var pages = new ArrayList<Page<T>>();
        for (int i = 0; i < 30_000 && pages.stream().noneMatch(Page::missed); i++) {
            slow.call(feed, answer -> {
                if (answer.orElseThrow() instanceof Read.Found<Page<T>>(var page)) {
                    pages.add(page);
                }
            });
            cluster.runFor(ofMillis(2));
        }
        cluster.runFor(ofSeconds(1));

        assertThat(pages).anyMatch(Page::missed);
        assertThat(pages.stream()
                        .filter(page -> !page.missed())
                        .map(page -> page.items().size())
                        .distinct())
                .containsExactly(CASES);
    }
}
