package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.tools.dataset.TransferReaderTest.PARSER;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnseenLineEndsTest {
    private static final String COUNTRIES = "country,source~IR,FATF~KP,UN~";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(ints = {0x85, 0x2028, 0x2029, 0x1E, 0x15, 0x0B, 0x0C, 0})
    void aFileWithOtherLineEndsIsRefused(int end) {
        assertThatThrownBy(() -> rows(FileKind.HIGH_RISK, file(COUNTRIES.replace('~', (char) end), UTF_8)))
                .hasMessageContaining(":1: the header holds U+%04X", end);
    }

    @Test
    void soIsOneInLatin1AndOneThatPlainLinesWereAddedTo() {
        var text = COUNTRIES.replace('~', '\u0085');

        assertThatThrownBy(() -> rows(FileKind.HIGH_RISK, file(text, ISO_8859_1)))
                .hasMessageContaining("bytes that are not UTF-8");
        assertThatThrownBy(() -> rows(FileKind.HIGH_RISK, file(text + "\nMM,FATF\n", UTF_8)))
                .hasMessageContaining("U+0085");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FLAGS     | subject,flag,source~Ann,mule,desk
            FLAGS     | subject,flag,source\\nAnn,mule,desk\\n
            LIVE      | id,payer,payee,amount,memo T,Ann,Bob,5.00,rent
            ACCOUNTS  | account,customer,branch;A1,C1,North;
            HIGH_RISK | country,source,note~IR,FATF,a~KP,FATF,b~MM,FATF,c
            HIGH_RISK | country,source~IR,FATF~KP,UN~
            HIGH_RISK | country,source IR,FATF
            """)
    void rowsOnTheHeadersLineAreRefused(FileKind kind, String text) {
        assertThatThrownBy(() -> Table.alone(new DataFile(file(text + "\n", UTF_8)), kind, ReadOptions.NONE, PARSER))
                .hasMessageContaining("unknown column");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source\n",
                "source",
                "Name,Name,line 1,line 2\r\n",
                "Libellé\n",
                "source\u001A",
                "why (EN),by,why (FR)"
            })
    void aFileWithNothingToReportIsSound(String rest) throws IOException {
        assertThat(rows(FileKind.FLAGS, file("subject,flag," + rest, ISO_8859_1)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LIVE     | id,payer,payee,amount,memo~T,A,B,5,m | ~U,C,D,7,m
            LIVE     | id,payer,payee,amount,memo~T,A,B,5,m | U,C,D,7,m~
            LIVE     | id,payer,payee,amount,memo~T,A,B,5,  | ~"U","C","D","7","café"~
            FLAGS    | subject,flag,source~Ann,mule,desk    | ~Bob,mule,desk~
            ACCOUNTS | account,name~A10,Ann                 | ~A11,Bob~A12,Cy
            ACCOUNTS | account,name~ANN,Ann                 | ~BOB,Bob
            ACCOUNTS | account~ANN~                         | BOB~CY
            """)
    void aFileInUtf16ThatUtf8WasAppendedToIsRefused(FileKind kind, String text, String appended) throws IOException {
        for (var order : List.of(UTF_16LE, UTF_16BE)) {
            var file = file("\uFEFF" + text.replace('~', '\n'), order);
            Files.writeString(file, appended.replace('~', '\n'), APPEND);

            assertThatThrownBy(() -> rows(kind, file)).hasMessageContaining("rows in UTF-8");
        }
    }

    /** The bytes of these hold line feeds and commas. */
    @ParameterizedTest
    @ValueSource(strings = {"上本町", "日本", "上海本部", "山本", "ਪੰਜਾਬ", "ЬЊЬ"})
    void otherScriptsAreSound(String name) throws IOException {
        for (var order : List.of(UTF_16LE, UTF_16BE)) {
            assertThat(rows(FileKind.ACCOUNTS, file("\uFEFFaccount,name\nA10," + name + "\n", order)))
                    .singleElement()
                    .matches(TableRow::isValid);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"日本", "山本", "ЬЊЬ"})
    void soTheyAreWithNoLineEnd(String name) throws IOException {
        assertThat(rows(FileKind.ACCOUNTS, file("\uFEFFaccount,name\nA10," + name, UTF_16LE)))
                .singleElement()
                .matches(TableRow::isValid);
    }

    @ParameterizedTest
    @ValueSource(strings = {"上本町", "上海本部", "ਪੰਜਾਬ"})
    void unlessTheirBytesSpellAWholeRow(String name) throws IOException {
        var file = file("\uFEFFaccount,name\nA10," + name, UTF_16LE);

        assertThatThrownBy(() -> rows(FileKind.ACCOUNTS, file)).hasMessageContaining("end its last line");
    }

    private Path file(String text, Charset charset) throws IOException {
        return Files.writeString(dir.resolve("file.csv"), text, charset);
    }

    private static List<TableRow> rows(FileKind kind, Path file) throws IOException {
        var rows = new ArrayList<TableRow>();
        new Table(new DataFile(file), kind, ReadOptions.NONE, PARSER).passOverAll(rows::add);
        return rows;
    }
}
