package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.tools.dataset.Importer.Tally;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import tools.jackson.databind.json.JsonMapper;

/** A file is its bytes, and the cluster has the dialect of each import of it that this release began. */
class StoredDialectTest extends ImportStory {
    private static final ReadOptions MONTH_FIRST =
            new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.MDY));

    @Test
    void aResumedImportReadsItsDialectBackAndPrintsIt() throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                "id;from;payee;amount;time\n" + "H1;A;B;0,50;01/02/2026 10:00\n".repeat(ChunkLoader.CHUNK_EVENTS)
                        + "H2;A;B;1.200;01/02/2026 10:00\n");
        lastChunkKept = 0;
        load(new ReadOptions(Map.of("payer", "from"), Optional.empty(), Optional.of(DateOrder.MDY)));
        lastChunkKept = Integer.MAX_VALUE;

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(tallies.getLast()).isEqualTo(new Tally(1, ChunkLoader.CHUNK_EVENTS, 0));
        assertThat(printedDialects)
                .hasSize(2)
                .containsOnly("separated by ';', decimal comma, month/day/year, --column payer=from");
    }

    @Test
    void aUserCanWithdrawAnOptionAndWhatWasSavedIsNotSavedAgain() throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                HEADER.replace("payee_country", "state") + row("H1", "paid") + row("H2", "done"));
        load("--skip-state=state=done", "--keep-state=state=paid");
        load(ReadOptions.NONE);
        assertThat(savedIds()).containsExactly("H1");

        load(new Importer.Request(dir, options("--ignore-column=state"), false, true));

        assertThat(savedIds()).containsExactly("H1", "H2");
    }

    @Test
    void oneFileCanGiveOtherRowsUnderOtherColumns() throws IOException {
        Files.writeString(dir.resolve("identifiers.csv"), "customer,Tel,Mail\nc,+49305550100,c@example.org\n");

        load("--column=kind='phone'", "--column=value=Tel", "--ignore-other-columns");
        load("--column=kind='email'", "--column=value=Mail", "--ignore-other-columns");
        load(MONTH_FIRST);

        assertThat(saved).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void aDialectThatIsStoredCanBeRead() {
        var dialect = Dialect.fromJson("""
                {"stated":{"columns":{"payer":"from"},"decimalMark":"COMMA","dateOrder":null,"timeUnit":"MS","roundTo":2,
                "exactExponents":true,"quotes":"NONE","hasThreeDecimals":false,"headerLines":{"history.csv":3},
                "meanings":{"zones":{"":"UTC"},"keptStates":["a"],"skippedStates":["b"],"ignoredColumns":["c"],"bankDigits":3}},
                "separator":"\\t","headerLine":3,"surplusCells":1,"currencyPlaces":[5],
                "conventions":{"mark":"COMMA","isPointUsual":false,"order":"MDY","dottedOrder":"DMY"}}""");

        assertThat(dialect.traits())
                .containsExactly(
                        "separated by tabs",
                        "header on line 3",
                        "every row ends in a separator",
                        "decimal comma",
                        "month/day/year",
                        "day.month.year",
                        "--bank-digits 3",
                        "--column payer=from",
                        "--exact-exponents",
                        "--ignore-column c",
                        "--keep-state a",
                        "--quotes none",
                        "--round-amounts",
                        "--skip-state b",
                        "--time-unit ms",
                        "--zone UTC");
        assertThat(Dialect.fromJson(dialect.toJson())).isEqualTo(dialect);
    }

    @ParameterizedTest
    @ValueSource(strings = {" ", " MDY", " MDY falsetrue-1false"})
    void aDottedDateThatAnEarlierReleaseReadDayFirstIsNamedHoweverLongTheFileIs(String spellings) throws IOException {
        importedEarlier("history.csv", HEADER + "H1,A,B,5,01.02.2026 10:00,\n", HISTORY_AS_READ + spellings);
        chunks.values().forEach(numbers -> numbers.add(10_000));
        readable.put("/v1/transfers/H1", transfer("5.00").replace("01-01", "02-01"));

        assertThat(load(MONTH_FIRST)).isFalse();

        assertThat(problems).singleElement().asString().contains("history.csv:2: id: another");
    }

    @Test
    void whatTheThirdReleaseRefusedIsSavedAndWhatItTookIsNotDoubted() throws IOException {
        var text = HEADER + row("H1", "\\N") + "H2,A,B,5,2026-06-13 10:00 CEST,\n";
        importedByThirdRelease("history.csv", text, HISTORY_AS_READ + " ");

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).containsExactly("H2");
    }

    @Test
    void anImportThatItBeganGoesOnFromItsBeginning() throws IOException {
        saved.add(mule("BEFORE", false));
        var text = "subject,flag,remove\n" + "X,mule,\n".repeat(ChunkLoader.CHUNK_EVENTS)
                + "BEFORE,mule,true\nSINCE,mule,true\n";
        began.put(importedByThirdRelease("flags.csv", text, "FLAGS ,[0, 1, 2]  "), 1);
        saved.add(mule("X", false));
        saved.add(mule("SINCE", false));

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved).hasSize(4).endsWith(mule("BEFORE", true));
    }

    @Test
    void anImportThatRelease030LeftUnfinishedGoesOnWithNoOption() throws IOException {
        var digest = beganByRelease030(
                FileKind.HISTORY, HEADER + row("H1", "").repeat(ChunkLoader.CHUNK_EVENTS) + row("H2", ""));

        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("H2");
        assertThat(began).containsOnlyKeys(digest);
    }

    @Test
    void aFileThatItSavedWholeIsAskedNothing() throws IOException {
        beganByRelease030(FileKind.HISTORY, HEADER.replace("payee_country", "memo") + row("H1", "rent"));
        beganByRelease030(FileKind.FLAGS, "subject,flag,why\nM,mule,police\n");
        saved.addAll(List.of(mule("M", false), history("H1")));

        assertThat(load()).isTrue();

        assertThat(saved).hasSize(2);
        assertThat(tallies).containsOnly(new Tally(0, 1, 0));
    }

    @Test
    void aRowThatItRefusedForAnotherColumnIsSavedOnlyOnceTheUserSaysSo() throws IOException {
        beganByRelease030(
                FileKind.HISTORY,
                HEADER.replace("payee_country", "status") + row("H1", "paid") + row("H2", "failed") + row("H3", "S7"));
        saved.add(history("H1"));

        assertThatThrownBy(this::load).hasMessageContaining("unknown column status");
        assertThat(load("--skip-state=status=failed", "--keep-state=status=*")).isTrue();
        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("H1", "H3");
    }

    @Test
    void soIsAFlagAndOneThatWasClearedSinceStaysSo() throws IOException {
        beganByRelease030(FileKind.FLAGS, "subject,flag,status\nA,mule,active\nB,mule,S7\nC,mule,active\n");
        saved.addAll(List.of(mule("A", false), mule("C", false), mule("C", true)));

        assertThatThrownBy(this::load).hasMessageContaining("unknown column status");
        load("--ignore-other-columns");

        assertThat(saved).hasSize(4).endsWith(mule("C", true), mule("B", false));
    }

    @Test
    void aHistorysBankThatItIgnoredStaysIgnored() throws IOException {
        beganByRelease030(
                FileKind.HISTORY,
                HEADER.replace("payee_country", "bank")
                        + row("H1", "north").repeat(ChunkLoader.CHUNK_EVENTS)
                        + row("H2", "north"));

        assertThat(load()).isTrue();

        assertThat(savedIds()).containsExactly("H2");
    }

    private static Event history(String id) {
        var cells = Map.of("id", id, "payer", "A", "payee", "B", "amount", "5", "time", "2026-01-01T10:00:00Z");
        return TransferReaderTest.PARSER.history(cells::get);
    }

    /** With its first chunk saved. */
    private String beganByRelease030(FileKind kind, String text) throws IOException {
        var file = new DataFile(Files.writeString(dir.resolve(kind.fileName()), text));
        var digest = "3-" + file.sha256After(kind + "\n") + "-0";
        looksUpTransfers = text.length() < 1000;
        began.put(digest, 0);
        chunksOf(digest).add(0);
        dialects.put(digest, JsonMapper.shared().valueToTree("""
                {"stated":{"columns":{},"decimalMark":null,"dateOrder":null,"timeUnit":null,"roundTo":null,
                "exactExponents":false,"quotes":null,"hasThreeDecimals":false,"headerLines":{},
                "meanings":{"zones":{},"keptStates":[],"skippedStates":[],"ignoredColumns":[],"bankDigits":null}},
                "separator":",","headerLine":1,"surplusCells":0,"currencyPlaces":[],
                "conventions":{"mark":null,"isPointUsual":false,"order":null,"dottedOrder":null}}"""));
        return digest;
    }

    private String importedByThirdRelease(String name, String text, String reading) throws IOException {
        importedEarlier(name, text, reading);
        var plain = chunks.keySet().iterator().next();
        chunks.put("2-" + plain, chunks.remove(plain));
        return "2-" + plain;
    }
}
