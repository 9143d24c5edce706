package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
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
            upgraded.admin.submit(line.replace("11:00:00", "12:00:00")).isProblem(400, "tz");
            FieldNamesTest.declare(upgraded.node, "{'ccy':'currency','tz':'time_zone'}", 0);
            upgraded.admin
                    .submit(line.replace("11:00:00", "10:00:00Z").replace("scheme", "ccy"))
                    .isProblem(400, "ccy");
        }
    }

    @Test
    void soDoesWhatFormat6StampedForItsBrokenTime() {
        var old = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 500, 1, true, null);
        try (var upgraded = Served.createdIn(6, new FakeService())) {
            var broken = ClosedSchemaTest.transferWith("'time':'#VALUE!'");
            upgraded.admin.submit(broken).isProblem(400, "time");
            upgraded.node.stored =
                    new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));

            upgraded.admin.submit(broken).ok();
        }
    }

    @Test
    void soDoesWhatFormat5TookBeforeAnyNameIsSaved() {
        var old = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 500, 1, true, null);
        try (var upgraded = Served.createdIn(5, new FakeService())) {
            upgraded.node.stored =
                    new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));

            upgraded.admin.submit(ClosedSchemaTest.transferWith("'memo':1")).ok();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {}                        | IR | 'to':'Iran'            | 200
            {'to':null}               | IR | 'to':'Iran'            | 200
            {'to':'payee_country'}    | IR | 'to':'Iran'            | 200
            {'to':'payee_country'}    |    | 'to':'IR'              | 200
            {'to':'payee_country'}    | IR | 'to':'DE'              | 409
            {'at':'time'}             |    | 'at':'2027-01-05T10:00:00Z' | 200
            {'state':{'new':null}}    |    | 'state':'queued'       | 200
            {}                        | IR | 'to':1,'payee_country':'DE' | 400
            {}                        | IR | 'metadata':{'to':'IR'} | 409
            """)
    void whatWasSavedUnderOtherNamesGetsItsRow(String names, @Nullable String country, String fields, int status) {
        var old = new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 500, 1, true, country);
        served.node.stored =
                new Read.Found<>(new StoredTransfer(1, new Event.Live(old), FakeService.approval(old.id())));
        served.node.outcome = _ -> new Outcome.Conflict(false);
        FieldNamesTest.declare(served.node, names, 0);

        var line = ClosedSchemaTest.transferWith(fields);

        assertThat(served.admin.submit(line).status()).isEqualTo(status);
        assertThat(served.admin.submit(line.replace("\"5\"", "6")).status()).isIn(400, 409);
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
