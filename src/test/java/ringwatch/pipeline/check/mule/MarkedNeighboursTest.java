package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.MemoryDisk;

/** The filter is full from its first entry on. These are cases that the random worlds miss. */
class MarkedNeighboursTest extends MuleStory {
    private static final Thresholds NO_ROOM = new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 10, 1, 2, 10, 1 << 30);

    private final MemoryDisk disk = new MemoryDisk();

    @Override
    Keys newKeys() {
        return new Keys(1, 8, 14);
    }

    @BeforeEach
    void flagAMule() {
        restart();
        flag("M", Flag.MULE);
        graph.settle();
    }

    @Test
    void aStrangerWithTheSameKeyHidesNoNeighbour() {
        long key = graph.keys().key(Name.of("NEAR"));
        var twin = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "TWIN" + i)
                .filter(name -> graph.keys().key(Name.of(name)) == key)
                .findFirst()
                .orElseThrow();
        pay("NEAR", "M");
        List.of(twin, "NEAR", twin).forEach(payer -> pay(payer, "PAYEE"));

        assertThat(judge(pay("A", "PAYEE")).map(Evidence::accounts)).contains(names("PAYEE", "NEAR", "M"));
    }

    @Test
    void linksThatWereUnreadWhenItWasStoredAreReadAfterARestart() {
        share("NEAR", "phone:1");
        share("KIN", "phone:1");
        pay("NEAR", "M");
        graph.announce();
        check.save();

        restart();

        assertThat(judge(pay("A", "KIN")).map(Evidence::accounts)).contains(names("KIN", "NEAR", "M"));
    }

    private void restart() {
        graph.stop(check);
        var files = Optional.of(new FilterFiles(disk, "cluster"));
        check = graph.restart(
                MuleChecks.alone(graph.keys(), graph.edges(), graph.facts(), holdings, NO_ROOM, files, Turns.UNCOUNTED),
                List.of());
    }
}
