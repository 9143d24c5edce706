package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file whose ids are its lines' numbers comes again, edited. At first its amounts were 1, 2, a bad one, and 4. */
class LineIdsTest extends ImportStory {
    @BeforeEach
    void importedOnce() {
        isStored("june%3A2", "1.00");
        isStored("june%3A3", "2.00");
        isStored("june%3A5", "4.00");
    }

    @ParameterizedTest
    @CsvSource({"1|2|4, history.csv:4, june:5", "9|1|2|3|4, history.csv:4, june:3", "1|2|3||4, history.csv:6, june:5"})
    void aPaymentThatHasMovedToAFreeIdStopsTheImport(String amounts, String place, String id) {
        assertThatThrownBy(() -> loadAmounts(amounts)).hasMessageContainingAll(place, "has this payment as " + id);

        assertThat(began).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1|2|3|4|6", "1|2||4|6", "1|2|3|4|4"})
    void rowsMayBeMendedBlankedAndAppended(String amounts) throws IOException {
        assertThat(loadAmounts(amounts)).isTrue();

        assertThat(savedIds()).contains("june:6");
    }

    @Test
    void aRowThatMovesOntoAnotherBanksLineIsFound() throws IOException {
        banks = List.of("north", "south");
        isStored("north%3Ajuly%3A2", "7.00");
        Files.writeString(dir.resolve("history.csv"), """
                payer,payee,amount,time,bank
                A,B,3,2026-01-01T10:00:00Z,south
                A,B,7,2026-01-01T10:00:00Z,north
                """);

        assertThatThrownBy(() -> load("--column=id='july'+#line")).hasMessageContaining("as north:july:2");
    }

    @Test
    void aCreditKeepsTheIdUnderWhichItWasSaved() throws IOException {
        banks = List.of("north");
        isStored("north%3Ajuly%3A2", "7.00");
        Files.writeString(dir.resolve("history.csv"), """
                payer,payee,amount,time
                B,A,7,2026-01-01T10:00:00Z
                B,A,-3,2026-01-01T10:00:00Z
                """);

        assertThat(load("--column=id='july'+#line", "--column=bank='north'", "--minus=debit"))
                .isTrue();

        assertThat(savedIds()).containsExactly("north:july:2", "north:july:3");
    }

    private boolean loadAmounts(String amounts) throws IOException {
        Files.writeString(
                dir.resolve("history.csv"),
                Stream.of(amounts.split("\\|", -1))
                        .map(amount -> amount.isEmpty() ? "\n" : "A,B," + amount + ",2026-01-01T10:00:00Z\n")
                        .collect(Collectors.joining("", "payer,payee,amount,time\n", "")));
        return load("--column=id='june'+#line");
    }
}
