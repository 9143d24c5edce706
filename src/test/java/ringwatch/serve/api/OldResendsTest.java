package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;

class OldResendsTest {
    private static final String ROUNDED = "1.23457E+17";

    private volatile CompletableFuture<Boolean> readsMayEnd = CompletableFuture.completedFuture(true);

    @AutoClose
    private final Served served = Served.restored(new FakeService() {
        @Override
        public CompletableFuture<Read<StoredTransfer>> transfer(Name id) {
            return readsMayEnd.thenCompose(_ -> super.transfer(id));
        }
    });

    @Test
    void whatFormat4TookWithAFieldThatIsNowRefusedGetsItsRow() {
        var old = new Transfer(Name.of("old"), Name.of("A"), Name.of("B"), 500, 1, true, null);
        try (var upgraded = Served.createdIn(4, new FakeService())) {
            upgraded.node.stored =
                    new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));

            upgraded.admin
                    .submit(transfer("old", "A", "B", "5").replace("}", ",\"plan\":\"USD\"}"))
                    .ok();
        }
    }

    @Test
    void soDoAnyNumberOfThemInTheirZoneButNotInAnotherCurrency() {
        var old = new Transfer(Name.of("old"), Name.of("A"), Name.of("B"), 500, 1_799_143_200_000_000L, false, null);
        var line = transfer("old", "A", "B", "5")
                .replace("}", ",\"time\":\"2027-01-05T11:00:00\",\"tz\":\"Europe/Berlin\",\"scheme\":\"USD\"}");
        try (var upgraded = Served.createdIn(4, new FakeService())) {
            upgraded.node.stored =
                    new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));

            var got = upgraded.admin.submitLines(Collections.nCopies(250, line).toArray(String[]::new));

            assertThat(got.statuses()).hasSize(250).containsOnly(200);
            upgraded.admin
                    .submit(line.replace("11:00:00", "10:00:00Z").replace("scheme", "ccy"))
                    .isProblem(400, "ccy");
        }
    }

    @Test
    void whatIsOnlyPresumedAResendGetsNoApprovalOnceItsPayeeIsInDoubt() {
        var old = new Transfer(Name.of("old"), Name.of(ROUNDED), Name.of("B"), 500, 1_799_143_200_000_000L, true, null);
        served.node.stored =
                new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));
        var same = transfer("old", ROUNDED, "B", "5");
        var untimed = same.replace("}", ",\"resend_key\":\"INVOICE-2\"}");
        var keyed = untimed.replace("}", ",\"time\":\"2027-01-05T10:00:00Z\"}");
        served.admin.submit(untimed).isProblem(409, "possible duplicate");
        assertThat(served.admin.submitLines(same, keyed).statuses()).containsExactly(200, 200);

        served.node.doubtsPayees = true;

        assertThat(served.admin.submitLines(same, keyed).statuses()).containsExactly(200, 409);
    }

    @Test
    void aValueThatIsNowRefusedPassesOnlyInTheResendOfATransferThatStands() {
        served.admin.submit(transfer("old", "A", ROUNDED, "5")).isProblem(400, "rounded");
        var old = new Transfer(Name.of("old"), Name.of("A"), Name.of(ROUNDED), 500, 1, true, null);
        served.node.stored =
                new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));

        var got = served.admin.submitLines(
                transfer("old", "A", ROUNDED, "6"), "torn", transfer("old", "A", ROUNDED, "5"), transfer("new"));

        assertThat(got.statuses()).containsExactly(400, 400, 200, 200);
        assertThat(served.node.transfers()).map(sent -> sent.id().toString()).containsExactly("new");
    }

    @Test
    void whatMayBeAResendIsNotCalledInvalidWhileItCannotBeLookedUp() {
        served.node.stored = new Read.Unavailable<>("no copy answers");

        var got = served.admin.submitLines(transfer("old", "A", ROUNDED, "5"), "torn", transfer("new"));

        assertThat(got.statuses()).containsExactly(429, 400, 200);
        served.admin.submit(transfer("old", "A", ROUNDED, "5")).isProblem(429, "no copy answers");
    }

    @Test
    void theValidLinesOfARequestDoNotWaitForTheLookUpOfAnother() {
        readsMayEnd = new CompletableFuture<>();
        var got = CompletableFuture.supplyAsync(
                () -> served.admin.submitLines(transfer("old", "A", ROUNDED, "5"), transfer("new")));

        Served.await(() -> served.node.transfers().size() == 1);
        readsMayEnd.complete(true);

        assertThat(got.join().statuses()).containsExactly(400, 200);
    }
}
