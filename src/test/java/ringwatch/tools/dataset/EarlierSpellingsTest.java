package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.tools.dataset.Importer.Tally;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;

/** A history whose spellings an earlier run learnt in another way. Each digest is the one that the release gave. */
class EarlierSpellingsTest extends ImportStory {
    private static final String ISO = "2026-01-01";
    private static final String PLAIN = leg("H", "5", ISO);

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1250,50 | 2026-01-01 | 1,200 | 2026-01-01",
                "1250,50 | 2026-01-01 | 1.234 | 2026-01-01",
                "5       | 13/01/2026 | 5     | 01/02/2026"
            })
    void savesARowThatTheFirstReleaseRefusedForASpellingThatShowsLate(
            String hintAmount, String hintDate, String amount, String date) throws IOException {
        imported(PLAIN.repeat(1000) + leg("H1", hintAmount, hintDate) + leg("H2", amount, date), " ");

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).containsExactly("H2");
    }

    @Test
    void namesARowThatItMisreadForThat() throws IOException {
        imported(leg("H1", "1.200", ISO) + PLAIN.repeat(999) + leg("H2", "1250,50", ISO), " ");
        isStored("H1", "1.20");

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(problems).singleElement().asString().contains("history.csv:2: id: another");
    }

    @Test
    void savesARowThatOnlyASignedAmountSettles() throws IOException {
        imported(leg("H1", "+12,50", ISO) + leg("H2", "1.234", ISO), " ");

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).containsExactly("H1", "H2");
    }

    @Test
    void savesARowThatAnotherTableMadeTheSecondReleaseRefuse() throws IOException {
        imported(
                leg("H1", "12,50", ISO)
                        + leg("H2", "1.234", ISO)
                        + PLAIN.repeat(ChunkLoader.CHUNK_EVENTS)
                        + "payer,id,payee,amount,time,payee_country\n"
                        + leg("H3", "12.50", ISO),
                "COMMA ");

        load(ReadOptions.NONE);

        assertThat(savedIds()).containsExactly("H2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"01/01/2026", "02/01/2026"})
    void knowsAFileInWhichTheFirstReleaseReadOnAndDoubtsNoRow(String date) throws IOException {
        imported(leg("H", "5", date).repeat(1100) + leg("H", "5", "13/01/2026"), " DMY");
        forgottenThrough = 1;

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(tallies).containsExactly(new Tally(0, 1101, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {" ", "POINT "})
    void knowsAFileWithGroupsOfTwoDigitsFromEitherRelease(String spellings) throws IOException {
        imported(PLAIN + leg("H1", "1,00,000.00", ISO), spellings);

        load(ReadOptions.NONE);

        assertThat(savedIds()).containsExactly("H1");
    }

    @Test
    void aRepeatedHeaderWasOneOfTheFirstRows() throws IOException {
        imported(PLAIN.repeat(999) + HEADER + leg("H1", "12.50", ISO), " ");
        forgottenThrough = 1;

        load(ReadOptions.NONE);

        assertThat(saved).isEmpty();
    }

    @Test
    void rowsBetweenStrayQuotesShowedNothing() throws IOException {
        var hidden = leg("H1", "12.50", ISO).replace("\"", "").repeat(20);
        imported(PLAIN + row("H2", "\"DE") + hidden + row("H3", "DE\""), " ");
        forgottenThrough = 1;

        load(ReadOptions.NONE);

        assertThat(saved).isEmpty();
    }

    @Test
    void anOptionThatAgreesMakesNoNewFileThoughTheOtherSpellingShowsLate() throws IOException {
        write(leg("H", "12.50", "01/02/2026").repeat(1000) + leg("H", "5", "13/01/2026"));
        load(ReadOptions.NONE);
        saved.clear();
        forgottenThrough = 1;

        load(new ReadOptions(Map.of(), Optional.of(DecimalMark.POINT), Optional.empty()));

        assertThat(saved).isEmpty();
    }

    @Test
    void norDoesOneThatIsAddedToAnother() throws IOException {
        write(leg("H1", "12.50", "01/02/2026"));
        load(new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.DMY)));

        load(new ReadOptions(Map.of(), Optional.of(DecimalMark.POINT), Optional.of(DateOrder.DMY)));

        assertThat(savedIds()).containsExactly("H1");
    }

    @Test
    void anAddedOptionSavesARowWhoseHintTheFirstOptionRefused() throws IOException {
        write(PLAIN + leg("H1", "12,50", "01/13/2026") + leg("H2", "1.234", ISO));
        load(new ReadOptions(Map.of(), Optional.empty(), Optional.of(DateOrder.DMY)));

        load(new ReadOptions(Map.of(), Optional.of(DecimalMark.COMMA), Optional.of(DateOrder.DMY)));

        assertThat(savedIds()).containsExactly("H", "H2");
    }

    private void imported(String rows, String spellings) throws IOException {
        importedEarlier("history.csv", HEADER + rows, HISTORY_AS_READ + spellings);
    }

    private void write(String rows) throws IOException {
        Files.writeString(dir.resolve("history.csv"), HEADER + rows);
    }

    private static String leg(String id, String amount, String date) {
        return id + ",A,B,\"" + amount + "\"," + date + " 10:00,\n";
    }
}
