package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.tools.dataset.Importer.Tally;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;

/** A history that is imported more than once, with other options each time. */
class OtherReadingTest extends ImportStory {
    private static final ReadOptions DAY_FIRST =
            new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.DMY));

    @Test
    void theOptionThatARefusalAsksForSavesDatesWithDots() throws IOException {
        write(HEADER + dated("H1", "13/06/2026") + dated("H2", "06.14.2026") + dated("H3", "03.06.2026"));
        assertThat(load(ReadOptions.NONE)).isFalse();

        load(DAY_FIRST);

        assertThat(savedIds()).contains("H3");
    }

    @Test
    void aRunWithAnOptionThatIsCutShortHidesNoRowFromAPlainOne() throws IOException {
        int rows = 2 * ChunkLoader.CHUNK_EVENTS;
        write(IntStream.range(0, rows)
                .mapToObj(i -> (i % (rows - 500) == 0 ? HEADER : "") + dated("H" + i, "13/06/2026"))
                .collect(Collectors.joining()));
        loadFirstChunkOnly();
        isLost = digest -> digest.endsWith("-1");
        load(DAY_FIRST);
        isLost = _ -> false;

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds().stream().distinct().count()).isEqualTo(rows);
    }

    @Test
    void aRowThatAnOptionRefusedIsSavedByARunWithoutIt() throws IOException {
        write(HEADER
                + dated("H1", "13/06/2026").repeat(ChunkLoader.CHUNK_EVENTS)
                + dated("H2", "13/06/2026")
                + dated("H3", "06/13/2026"));
        loadFirstChunkOnly();
        assertThat(load(DAY_FIRST)).isFalse();

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).contains("H2", "H3");
    }

    @Test
    void soIsOneThatTheFirstReleaseRefusedForItsOption() throws IOException {
        var text = HEADER + dated("H1", "13/06/2026").repeat(1000) + dated("H2", "06/13/2026");
        importedEarlier("history.csv", text, HISTORY_AS_READ + " DMY");

        load(ReadOptions.NONE);

        assertThat(savedIds()).contains("H2");
    }

    @Test
    void theRestOfAnEarlierReleasesImportIsSavedOnce() throws IOException {
        var text = HEADER + row("H1", "").repeat(ChunkLoader.CHUNK_EVENTS) + row("H2", "") + row("H3", "\\N");
        importedEarlier("history.csv", text, HISTORY_AS_READ + " ");
        forgottenThrough = 1;

        assertThat(load(ReadOptions.NONE)).isTrue();
        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).containsExactly("H2", "H3");
        assertThat(tallies).containsExactly(new Tally(2, 2000, 0), new Tally(0, 2002, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"5;EUR;05/33/2026", "5;EUR;12/31/9999", "5;USD;12/31/2026", "5;USD;31/12/2026"})
    void aRefusedRowSettlesNoDate(String refused) throws IOException {
        writeWith("100;EUR;11/03/2026", refused);

        load(ReadOptions.NONE);

        assertThat(saved).isEmpty();
        load(DAY_FIRST);
        assertThat(savedIds()).containsExactly("H1");
    }

    @Test
    void norDoesOneThatIsRefusedByTheMarkOfTheOthers() throws IOException {
        writeWith("12,50;EUR;03/04/2026", "1,234;EUR;05/13/2026");

        load(ReadOptions.NONE);

        assertThat(saved).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"99.95;USD;2026-04-02", "0.0135;EUR;2026-04-02", "99,95;EUR;2026-04-31"})
    void aRefusedRowSettlesNoAmount(String refused) throws IOException {
        writeWith("10.000;EUR;2026-03-11", refused);

        load(ReadOptions.NONE);

        assertThat(saved).isEmpty();
        load(new ReadOptions(Map.of(), Optional.of(DecimalMark.COMMA), Optional.empty()));
        assertThat(savedIds()).containsExactly("H1");
    }

    @Test
    void rowsThatEachNeedTheOthersHintAreBothSaved() throws IOException {
        writeWith("10.000;EUR;13/03/2026", "0,50;EUR;01/03/2026");

        assertThat(load(ReadOptions.NONE)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "5;EUR;03/04/2026|1,234;EUR;05/13/2026",
                "10.000;EUR;2026-03-11|0,50;EUR;01/03/2026",
                "10.000;EUR;2026-03-11|0,50;EUR;02/31/2026",
                "10.000;EUR;2026-03-11|0,50;EUR;01/03/2026|5;USD;13/03/2026",
                "5;EUR;03/04/2026|1.234;EUR;13/05/2026|0,50;USD;2026-03-11"
            })
    void aRowThatIsRefusedForOneSpellingDoesNotSettleTheOther(String rows) throws IOException {
        writeWith(rows.split("\\|", -1));

        load(ReadOptions.NONE);

        assertThat(saved).isEmpty();
    }

    @Test
    void anOptionForTheDatesSavesAnAmountThatWaitedForThem() throws IOException {
        writeWith("10.000;EUR;2026-03-11", "0,50;EUR;01/03/2026", "5;USD;13/03/2026");
        load(ReadOptions.NONE);
        assertThat(saved).isEmpty();

        load(DAY_FIRST);

        assertThat(savedIds()).containsExactly("H1", "H2");
    }

    @Test
    void aRemovalThatAnEarlierReleaseRefusedIsNotCalledSaved() throws IOException {
        var text = "customer,kind,value,remove\nC1,phone,0000000,true\n";
        importedEarlier("identifiers.csv", text, "IDENTIFIERS ,[0, 1, 2, 3]  ");

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(tallies).containsExactly(new Tally(0, 0, 1));
        assertThat(load(ReadOptions.NONE, true)).isTrue();
        assertThat(saved).hasSize(1);
    }

    private void writeWith(String... rows) throws IOException {
        write(IntStream.range(0, rows.length)
                .mapToObj(i -> "H" + (i + 1) + ";A;B;" + rows[i] + " 10:00\n")
                .collect(Collectors.joining("", "id;payer;payee;amount;currency;time\n", "")));
    }

    private void write(String history) throws IOException {
        Files.writeString(dir.resolve("history.csv"), history);
    }

    private static String dated(String id, String date) {
        return id + ",A,B,5," + date + " 10:00,\n";
    }
}
