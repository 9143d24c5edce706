package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;

/** One caller's long work holds up neither the connections' threads nor other callers. */
class WorkersTest {
    private final List<String> readOn = new CopyOnWriteArrayList<>();
    private final FakeService node = new FakeService() {
        @Override
        public synchronized CompletableFuture<List<Outcome>> submit(
                String sender, List<Transfer> transfers, long nanos) {
            readOn.add(Thread.currentThread().getName());
            return super.submit(sender, transfers, nanos);
        }
    };

    @Test
    void aSmallBodyOfManyBadLinesIsReadByAWorkerAndOtherBanksStayWhereTheyWere() {
        try (var served = new Served(node, Optional.empty(), Limits.DEFAULT)) {
            var sloppy = served.admin.with(node.know("sloppy", Grant.Role.BANK));

            assertThat(sloppy.submitLines("x\n".repeat(5000) + transfer("T")).lines())
                    .hasSize(5001);
            served.admin.submit(transfer("T")).ok();

            assertThat(readOn.getFirst()).startsWith("api-worker");
            assertThat(readOn.getLast()).contains("eventloop");
        }
    }

    @Test
    void aBankThatKeepsSendingAFewBadLinesIsMovedToAWorker() {
        try (var served = new Served(node, Optional.empty(), Limits.DEFAULT)) {
            Served.await(() -> {
                served.admin.submitLines("x\nx\n" + transfer("T"));
                return readOn.getLast().startsWith("api-worker");
            });

            assertThat(readOn.getFirst()).contains("eventloop");
        }
    }

    @Test
    void aCallerWhoseTasksNeverEndLeavesAThreadToTheOthers() {
        var end = new CompletableFuture<Boolean>();
        try (var workers = new Workers(2)) {
            var stuck = IntStream.range(0, 10)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(end::join, workers.of("greedy")))
                    .toList();

            var other = CompletableFuture.supplyAsync(() -> true, workers.of("calm"));
            Served.await(other::isDone);

            assertThat(stuck).noneMatch(CompletableFuture::isDone);
            end.complete(true);
            Served.await(() -> stuck.stream().allMatch(CompletableFuture::isDone));
        }
    }
}
