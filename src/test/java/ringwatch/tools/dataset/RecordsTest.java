package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.tools.dataset.TransferReaderTest.PARSER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.ReadOptions.Quotes;

class RecordsTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"\t", "|", ",", ";"})
    void twoLoneQuotesFarApartCostOneRow(String separator) throws IOException {
        var text = export(100, 10, 90).replace(",", separator);

        var read = read(FileKind.LIVE, text, Optional.empty());

        assertThat(read)
                .hasSize(100)
                .filteredOn(row -> !row.startsWith("T"))
                .singleElement()
                .asString()
                .startsWith("11: ");
        assertThat(read(FileKind.LIVE, text, Optional.of(Quotes.NONE)))
                .hasSize(100)
                .allMatch(row -> row.startsWith("T"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void linesThatMayBeRowsOrOneNoteAreEachNamedUntilTheUserSaysWhich(String lineEnd) throws IOException {
        var text = export(4, 2, 3).replace("\n", lineEnd);

        assertThat(read(FileKind.LIVE, text, Optional.empty()))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo("T1"),
                        row -> assertThat(row).startsWith("3: lines 3 to 4").contains("--quotes"),
                        row -> assertThat(row).startsWith("4: lines 3 to 4"),
                        row -> assertThat(row).isEqualTo("T4"));
        assertThat(read(FileKind.LIVE, text, Optional.of(Quotes.NONE))).containsExactly("T1", "T2", "T3", "T4");
        assertThat(read(FileKind.LIVE, text, Optional.of(Quotes.CSV))).containsExactly("T1", "T2", "T4");
    }

    @Test
    void noRowHidesInAnyKindOfFileWhereverTheQuotesStand() throws IOException {
        Map.of(
                        FileKind.FLAGS, "subject,flag,why\nA,mule,\"\nB,mule,x\nC,mule,\"\n",
                        FileKind.ACCOUNTS, "account,name\nA,\"Big\nB,x\nC,Al\"\n",
                        FileKind.IDENTIFIERS, "customer,kind,value\nA,address,\"Ivy\nB,phone,1\nC,device,7\"\n",
                        FileKind.HIGH_RISK, "name,country\n\"x,IR\ny,KP\nz\",MM\n",
                        FileKind.LIVE, "a,id,payer,payee,amount,b\n\"x,T1,A,B,5,x\nx,T2,A,B,5,x\nx,T3,A,B,5,TV, 55\"\n")
                .forEach((kind, text) -> assertThat(readUnchecked(kind, text))
                        .as(text)
                        .hasSize(3)
                        .allMatch(row -> row.contains("lines 2 to 4")));
        assertThat(read(FileKind.LIVE, "id,payer,payee,amount,\"note\nT1,A,B,5,55\"\n", Optional.empty()))
                .anyMatch(row -> row.startsWith("2: lines 1 to 2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"A%d|c|%s|\n", "   2%d|c|%s\n", "A%d|  7|%s\n"})
    void noAccountHidesBehindALastSeparatorOrItsAlignment(String row) {
        var text = "account|customer|name\n" + row.formatted(1, "\"Sunrise") + row.formatted(2, "Ann")
                + row.formatted(3, "TV 55\"");

        assertThat(readUnchecked(FileKind.ACCOUNTS, text)).hasSize(3).allMatch(it -> it.contains("lines 2 to 4"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Rent, May,5.00", "Rent,"})
    void aBadRowDoesNotTakeTheNextOnesAmount(String rest) {
        var text = "id,payer,payee,memo,amount\nT1,A,B,\"" + rest + "\nT2,C,D,TV 55\",7000.00\n";

        assertThat(readUnchecked(FileKind.LIVE, text)).hasSize(2).allMatch(it -> it.contains("lines 2 to 3"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,payer,payee,memo,amount\nT1,A,B,\"Rent, May\nFlat 2, High St, Leeds, UK\",5\n",
                "id,memo,payer,payee,amount\nT1,\"Invoices\n1001,1002\",A,B,5\n",
                "memo,id,payer,payee,amount\n\"a,b,c,d,e\nthanks\",T1,A,B,5\n"
            })
    void aNoteWithSeparatorsIsStillOneCell(String text) {
        assertThat(readUnchecked(FileKind.LIVE, text)).containsExactly("T1");
    }

    @Test
    void aShortRowSwallowsNoSoundOne() {
        var text = "id,payer,payee,amount,memo,ref\nT1,A,B,5,\"Rent\nT2,C,D,7,TV 55\",r\n";

        assertThat(readUnchecked(FileKind.LIVE, text)).hasSize(2).allMatch(it -> it.contains("lines 2 to 3"));
    }

    @Test
    void aSoundRowSwallowsNoBadOne() throws IOException {
        var text = "id,payer,payee,amount,memo\nT1,A,B,5,\"Rent\nT2,C,D,TV 55\"\n";

        assertThat(read(FileKind.LIVE, text, Optional.empty())).hasSize(2);
    }

    @Test
    void norDoTwoShortRowsMakeOne() {
        var text = "id,payer,payee,memo,amount,ref\nT1,A,B,\"Rent\nT2,C,D,TV 55\",7,r\n";

        assertThat(readUnchecked(FileKind.LIVE, text)).hasSize(2).allMatch(it -> it.contains("lines 2 to 3"));
    }

    @Test
    void norOneThatLacksItsId() throws IOException {
        var text = "id,payer,payee,amount,memo\nT1,A,B,5,\"Rent\nC,D,7,TV 55\"\n";

        assertThat(read(FileKind.LIVE, text, Optional.empty())).hasSize(2).allMatch(it -> it.contains("lines 2 to 3"));
    }

    @Test
    void aListOfNumbersInANoteIsNoRow() {
        var text = "id,payer,payee,amount,memo\n1001,2001,3001,5,\"Invoices\n4001,4002,4003\"\n";

        assertThat(readUnchecked(FileKind.LIVE, text)).containsExactly("1001");
    }

    @Test
    void aTrueNoteOfSeveralLinesIsOneCell() {
        Map.of(
                        FileKind.FLAGS, "subject,flag,why\nA,mule,\"Reported\ntickets 12,13,14\"\n",
                        FileKind.ACCOUNTS, "account,customer,street\nA,c,\"12 High St\nFlat 2, Leeds, UK\"\n",
                        FileKind.IDENTIFIERS, "customer,kind,value\nA,address,\"12 High St\nFlat 2,Leeds,UK\"\n",
                        FileKind.LIVE, "note,id,payer,payee,amount\n\"two\nlines\",A,B,C,5\n")
                .forEach((kind, text) ->
                        assertThat(readUnchecked(kind, text)).as(text).containsExactly("A"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Account,(All)\n\naccount,customer\nA,c\n",
                "Account,(All)\nBranch,North\naccount,customer\nA,c\n",
                "Account\naccount;customer\nA;c\n",
                "Account,(All)\n\naccount,note\nA,c\n",
                "Account,(Multiple Items)\nBranch,North\naccount,note\nA,c\n",
                "Bank,ACME\nCountry,DE\naccount,bank\nA,Bank\n",
                "account,customer\nA,c\n\uFEFF\"account\",\"customer\"\n",
                "account,customer\nA,c\n\nAccount,Customer\n",
            })
    void neitherATitleNorASecondHeaderIsTakenForWhatItIsNot(String text) {
        assertThat(readUnchecked(FileKind.ACCOUNTS, text)).containsExactly("A");
    }

    @ParameterizedTest
    @ValueSource(ints = {0x85, 0x2028, 0x2029, 0x1e, 0x0b, 0})
    void aFileWithUnknownLineEndsIsNotTakenForAHeaderWithNoRows(int end) {
        var text = String.join(Character.toString(end), "subject,flag,source", "A,mule,desk", "B,mule,desk");

        assertThatThrownBy(() -> readUnchecked(FileKind.FLAGS, text)).hasMessageContaining("U+%04X".formatted(end));
        assertThat(readUnchecked(FileKind.FLAGS, "subject,flag,source" + Character.toString(end)))
                .isEmpty();
    }

    @Test
    void stopsAtTheHeaderOfAnotherTable() {
        assertThatThrownBy(() -> readUnchecked(FileKind.ACCOUNTS, "account,customer\nA,c\ncustomer,account\nd,B\n"))
                .hasMessageContainingAll(":3: ", "header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"account,customer,bank", "\naccount,note", "\nnote,account", "bank;customer;account"})
    void aTableWithRowsIsNoTitleOfTheNext(String second) throws IOException {
        var file = Files.writeString(dir.resolve("file.csv"), "account,type\nA,c\n" + second + "\nB,d\n");
        var options = new ReadOptions(Map.of(), Optional.empty(), Optional.empty());

        try (var rows = new Table(new DataFile(file), FileKind.ACCOUNTS, options, PARSER).rows()) {
            assertThat(rows.next()).extracting(row -> row.get("account")).isEqualTo("A");
            assertThatThrownBy(rows::next).hasMessageContaining("reading stops here");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "customer,account,region",
                "\ncustomer,account",
                "note,Account,x",
                "customer,country,x",
                "customer,iban,x",
                "note;account,,",
                "\uFEFF\"customer\",\"account\",\"x\""
            })
    void stopsAtAnotherTableHoweverFarDownItStarts(String second) {
        for (int rows : List.of(1, 60, 3000)) {
            var text = "account,customer,branch\n" + "A1,C1,x\n".repeat(rows) + second + "\nC2,A2,y\n";

            assertThatThrownBy(() -> readUnchecked(FileKind.ACCOUNTS, text)).hasMessageContaining("reading stops here");
        }
    }

    @Test
    void stopsAtAnotherTableInAnyKindOfFile() {
        Map.of(
                        FileKind.ACCOUNTS, "account\nA\naccount;note\nB;x\n",
                        FileKind.HIGH_RISK, "country,name\nIR,Iran\nid,country\nDE,KP\n",
                        FileKind.FLAGS, "subject,flag\nA,mule\nwhy,subject\nB,mule\n",
                        FileKind.IDENTIFIERS, "customer,kind,value\nA,phone,1\nvalue,kind,owner\n2,phone,B\n",
                        FileKind.LIVE, "id,payer,payee,amount\nT1,A,B,5\nref,payee,payer,sum\nT2,A,B,5\n")
                .forEach((kind, text) -> assertThatThrownBy(() -> readUnchecked(kind, text), text)
                        .hasMessageContaining(":3: reading stops here"));
    }

    @Test
    void aRowWithAnAmountIsNoHeaderAndOneNameMakesNoTableOfATitle() {
        var text = "Payer,ACME\nCurrency,EUR\nSum,,,5\nid,payer,payee,amount,memo\nT1,payer,payee,5,time\n";

        assertThat(readUnchecked(FileKind.LIVE, text)).containsExactly("T1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ACCOUNTS | account,type/A,account | 1",
                "ACCOUNTS | Account,(Alle)/Filiale,Nord//account,note/A,x | 4",
                "FLAGS | Subject,Mules/From,Police/subject,flag/A,mule | 3",
                "LIVE | T0,A,B,5/id,payer,payee,amount/A,B,C,5 | 2"
            })
    void aHeaderInDoubtIsNamedUntilTheUserSaysWhichItIs(FileKind kind, String lines, long header) throws IOException {
        var text = lines.replace('/', '\n');

        assertThatThrownBy(() -> readUnchecked(kind, text)).hasMessageContaining("--header-line file.csv=" + header);
        assertThat(read(kind, text, Optional.empty(), Map.of("file.csv", header)))
                .containsExactly("A");
    }

    /** Its bytes are also those of two rows with a lone quote each. */
    @ParameterizedTest
    @ValueSource(strings = {"Leeds,LS1,UK", "Flat 2,Leeds,UK"})
    void anAddressWithTheShapeOfARowIsNamedUntilTheUserSaysThatItIsOneCell(String line) throws IOException {
        var text = "account,customer,street\nA,c,\"12 High St\n" + line + "\"\n";

        assertThat(readUnchecked(FileKind.ACCOUNTS, text))
                .hasSize(2)
                .allMatch(row -> row.contains("one row with a cell of several lines") && row.contains("--quotes csv"));
        assertThat(read(FileKind.ACCOUNTS, text, Optional.of(Quotes.CSV))).containsExactly("A");
    }

    @Test
    void loneQuotesSwallowNoRowThoughTheFirstCellHasQuotesOfItsOwn() {
        var text = "name,subject,flag,note\n\"Smith, John\",A,mule,\"urgent\n" + "N,B,mule,\n".repeat(20)
                + "N,C,mule,TV 55\"\n";

        assertThat(readUnchecked(FileKind.FLAGS, text)).hasSize(22);
    }

    @ParameterizedTest
    @ValueSource(strings = {",C2", "NULL,C2", "NULL,NULL,x"})
    void aRowWithNoAccountBelowABlankLineIsNoHeader(String row) {
        assertThat(readUnchecked(FileKind.ACCOUNTS, "account,customer,note\nA1,C1,\n\n" + row + "\nA3,C3,\n"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\nKunde,Konto", ",\nKunde,Konto", "\nKunde;Konto", "\nZweite Tabelle", "\nKunde,Adresse 2"})
    void stopsAtWordsBelowABlankLineUntilTheUserSaysThatTheyAreARow(String second) throws IOException {
        var text = "account,customer\nA1,C1\n" + second + "\nC2,A2\n";

        assertThatThrownBy(() -> readUnchecked(FileKind.ACCOUNTS, text))
                .hasMessageContainingAll(":4: reading stops here", "--header-line file.csv=1");
        assertThat(read(FileKind.ACCOUNTS, text, Optional.empty(), Map.of("file.csv", 1L)))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "A1,C1\n\nA2,Ann",
                "ALICE,alice\n\nBOB,bob",
                "A1,C1\nCASH,house",
                "A1,\"two\nlines\"\nCASH,house",
                "A1,account\nDE89370400440532013000,account"
            })
    void rowsThatOnlyResembleASecondTableNeedNoOption(String rows) {
        assertThat(readUnchecked(FileKind.ACCOUNTS, "account,type\n" + rows + "\n"))
                .hasSize(2)
                .noneMatch(row -> row.contains(":"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "A1,C1/Kunde,Konto/C2,A2",
                "A1,C1/Kundennummer;IBAN/C2;A2",
                "1001,7/Asiakas,Tili/8,1002",
                "A1,C1/Party,Ledger/shop,SHOP/C2,A2"
            })
    void stopsAtAHeaderInWordsOfItsOwnThatFollowsAtOnce(String lines) throws IOException {
        var text = "account,customer\n" + lines.replace('/', '\n');

        assertThatThrownBy(() -> readUnchecked(FileKind.ACCOUNTS, text))
                .hasMessageContainingAll(":3: reading stops here", "--header-line file.csv=1");
        assertThat(read(FileKind.ACCOUNTS, text, Optional.empty(), Map.of("file.csv", 1L)))
                .hasSameSizeAs(lines.split("/", -1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "A1,c1/M,cm/A2,c2",
                "A1,c1/SHOP,c-shop/A2,c2",
                "A1,c1/MULE,c9/A2,c2",
                "A1,c1/A2,c2/CASH,house",
                "ANN,c1/CASH,house/A2,c2"
            })
    void aNamedAccountAmongNumberedOnesIsARow(String lines) {
        assertThat(readUnchecked(FileKind.ACCOUNTS, "account,customer\n" + lines.replace('/', '\n')))
                .hasSize(3);
    }

    @Test
    void stopsAtWordsBelowABlankLineAlsoAmongAccountsWithNoDigits() {
        var text = "account,customer\nANN,ann\nBEA,bea\n\nAsiakas,Tili\nbob,BOB\n";

        assertThatThrownBy(() -> readUnchecked(FileKind.ACCOUNTS, text)).hasMessageContaining(":5: reading stops here");
    }

    /** A second header would have the same bytes. */
    @Test
    void wordsRightBelowAccountsWithNoDigitsAreARow() {
        var text = "account,customer\nANN,ann\nBEA,bea\nAsiakas,Tili\nbob,BOB\n";

        assertThat(readUnchecked(FileKind.ACCOUNTS, text)).containsExactly("ANN", "BEA", "Asiakas", "bob");
    }

    @Test
    void loneQuotesSwallowNoAccountThatReadsAsWords() {
        var text = "account,customer,note\nA,c,\"new\nAcme Ltd,d,old\nBolt Ltd,e,TV 55\"\n";

        assertThat(readUnchecked(FileKind.ACCOUNTS, text)).isNotEqualTo(List.of("A"));
    }

    @Test
    void aTableThatLacksAColumnIsNoTitleOfTheNext() {
        var text = "id,payer,payee\nT1,A,B\nid,payer,payee,amount\nT2,A,B,5\n";

        assertThatThrownBy(() -> readUnchecked(FileKind.LIVE, text)).hasMessageContaining("amount");
    }

    private static String export(int rows, int opening, int closing) {
        var text = new StringBuilder("id,payer,payee,amount,memo\n");
        for (int i = 1; i <= rows; i++) {
            text.append("T%d,A,B,5,%s\n".formatted(i, i == opening ? "\"Invoice" : i == closing ? "TV 55\"" : "rent"));
        }
        return text.toString();
    }

    private List<String> readUnchecked(FileKind kind, String text) {
        try {
            return read(kind, text, Optional.empty());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Each row's first column, or its line and why it is refused. */
    private List<String> read(FileKind kind, String text, Optional<Quotes> quotes) throws IOException {
        return read(kind, text, quotes, Map.of());
    }

    private List<String> read(FileKind kind, String text, Optional<Quotes> quotes, Map<String, Long> headerLines)
            throws IOException {
        var options = new ReadOptions(
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                OptionalInt.empty(),
                false,
                quotes,
                false,
                headerLines,
                Meanings.NONE);
        var table = new Table(new DataFile(Files.writeString(dir.resolve("file.csv"), text)), kind, options, PARSER);
        var read = new ArrayList<String>();
        try (var rows = table.rows()) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                try {
                    read.add(row.get(kind.columns().getFirst()));
                } catch (BadInput e) {
                    read.add(row.line() + ": " + e.getMessage());
                }
            }
        }
        return read;
    }
}
