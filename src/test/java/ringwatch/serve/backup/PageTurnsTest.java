package ringwatch.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.write.CopyPace;
import ringwatch.serve.query.Read;
import ringwatch.store.EdgeStore;

class PageTurnsTest {
    private static final Read<Part> MEGABYTE =
            new Read.Found<>(new Part(new EdgeStore.Page(new byte[1_000_000], new byte[0]), List.of(), 0, null));

    private final ManualLoop loop = new ManualLoop();
    private final CopyPace pace = new CopyPace(0);
    private final PageTurns turns = new PageTurns(loop, pace);

    @Test
    void anIdleNodeReadsAFewAtOnceAndGoesOnAfterAFailure() {
        afterASecondWith(0);
        var begun = new ArrayList<CompletableFuture<Read<Part>>>();
        var pages = Stream.generate(() -> turns.read(() -> {
                    begun.add(new CompletableFuture<>());
                    return begun.getLast();
                }))
                .limit(20)
                .toList();

        loop.runFor(0);
        assertThat(begun).hasSize(PageTurns.MOST_OPEN);

        begun.get(0).complete(new Read.Unavailable<>("No copy answered"));
        begun.get(1).complete(MEGABYTE);
        loop.runFor(0);
        assertThat(begun).hasSize(PageTurns.MOST_OPEN + 2);
        assertThat(pages.get(0)).isCompletedWithValue(new Read.Unavailable<>("No copy answered"));
        assertThat(pages.get(1)).isCompletedWithValue(MEGABYTE);
    }

    @Test
    void besideLiveTrafficPagesComeInOrderAtThePace() {
        afterASecondWith(1000);
        var pages = Stream.generate(() -> turns.read(() -> CompletableFuture.completedFuture(MEGABYTE)))
                .limit(20)
                .toList();

        loop.runFor(Nanos.millis(900));

        assertThat(pages.subList(0, 4)).allMatch(CompletableFuture::isDone);
        assertThat(pages.subList(4, 20)).noneMatch(CompletableFuture::isDone);
        loop.runFor(Nanos.seconds(4));
        assertThat(pages).allMatch(CompletableFuture::isDone);
    }

    private void afterASecondWith(int transfers) {
        pace.tick(0, 0, 0, true);
        loop.runFor(Nanos.seconds(1));
        pace.tick(loop.nowNanos(), 0, transfers, true);
    }
}
