package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.SignedChange;
import ringwatch.base.wire.Weight;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** Items that are a hundred times their usual size. */
class LargeReadsTest {
    private static final String LONGEST_REASON = "語".repeat(2000);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void aFeedsPagesEndByTheirSizeAndStillGiveEveryItemOnce() {
        writeNotes(2500);

        var pages = Stream.iterate(changesAfter(0), page -> !page.items().isEmpty(), page -> changesAfter(page.next()))
                .map(Results.Page::items)
                .toList();

        assertThat(pages)
                .allSatisfy(page -> assertThat(
                                page.stream().mapToLong(Weight::bytesOf).sum())
                        .isLessThan(24 << 20));
        assertThat(pages.stream().flatMap(List::stream).filter(change -> change.event() instanceof Event.Acted))
                .hasSize(2500)
                .extracting(SignedChange::position)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void aReadThatTheHeapHasNoRoomForIsRefusedWhileSmallOnesGoOn() {
        writeNotes(200);
        var heap = cluster.leader().machine().heap();
        long others = heap.freeBytes() - (1 << 20);
        var _ = heap.take(others);

        assertThat(read(node -> node.casework().oversight().changes(0, Results.MAX_PAGE)))
                .isInstanceOfSatisfying(
                        Read.Unavailable.class, read -> assertThat(read.cause()).contains("no memory"));
        assertThat(heap.freeBytes()).as("all is given back").isEqualTo(1 << 20);
        assertThat(read(node -> node.casework().oversight().changes(0, 1))).isInstanceOf(Read.Found.class);

        var _ = heap.take(-others);
        assertThat(changesAfter(0).items()).hasSizeGreaterThanOrEqualTo(200);
    }

    private void writeNotes(int count) {
        for (int from = 0; from < count; from += 50) {
            new Staff(cluster)
                    .save(
                            null,
                            IntStream.range(from, from + 50)
                                    .mapToObj(i -> new Event.Acted(new Action(
                                            Action.Target.ACCOUNT,
                                            Name.of("A" + i),
                                            Action.Verb.NOTE,
                                            "ana",
                                            1,
                                            LONGEST_REASON,
                                            0,
                                            0)))
                                    .toArray(Event[]::new));
        }
        cluster.runFor(ofSeconds(1));
    }

    private Results.Page<SignedChange> changesAfter(long after) {
        return cluster.ask(node -> node.casework().oversight().changes(after, Results.MAX_PAGE));
    }

    private <T> Read<T> read(Function<Service, CompletableFuture<Read<T>>> query) {
        var answers = new ArrayList<Read<T>>();
        cluster.leader().call(query, answer -> answers.add(answer.orElseThrow()));
        cluster.runUntil("it is answered", () -> !answers.isEmpty());
        return answers.getFirst();
    }
}
