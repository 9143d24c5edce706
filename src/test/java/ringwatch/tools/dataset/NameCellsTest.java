package ringwatch.tools.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.EventParser;

class NameCellsTest {
    private final EventParser parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "=\"0012345\"",
                "'0012345",
                "92397884.0",
                "92397884,00",
                "92,397,884",
                "BANK:4711.0",
                "BANK:001:92397884.0",
                "BANK:1.0:92397884",
                "b'A7'",
                " \"M1\"",
                "'M1'",
                "\u201cM1\u201d",
                "'DE89370400440532013000",
                "phone:4917012345.0"
            })
    void aNameThatItsWriterChangedIsRefusedButCanBeTakenAway(String name) throws IOException {
        var text = "subject;flag;remove\n" + name + ";exempt;";

        assertThatThrownBy(() -> parser.flag(row(FileKind.FLAGS, text, Map.of())))
                .hasMessageContainingAll("subject", "alone");
        assertThat(parser.flag(row(FileKind.FLAGS, text + "true", Map.of())).remove())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"NA", "BANK:NA"})
    void whatRWritesForAMissingAccountIsNone(String name) {
        assertThatThrownBy(() -> parser.flag(row(FileKind.FLAGS, "subject;flag\n" + name + ";mule", Map.of())))
                .hasMessageContaining("a mark for none");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NA:7", "ANNA", "O'BRIEN", "'T-HOOFT", "12.34.56.700", "4711.01", "=1+1", "A.0"})
    void otherNamesStayAsTheyAre(String name) throws IOException {
        assertThat(parser.flag(row(FileKind.FLAGS, "subject;flag\n" + name + ";mule", Map.of()))
                        .subject())
                .hasToString(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\N", "N/A", "#NV", "NA", "\u00a0", "null"})
    void aJoinWithAMarkForNoneInAnyPartIsAbsent(String none) throws IOException {
        var account = row(FileKind.ACCOUNTS, "account;a;b\nA;BANK;" + none, Map.of("customer", "a+b"));
        var address =
                row(FileKind.IDENTIFIERS, "customer;kind;a;b\nc;address;" + none + ";Leeds", Map.of("value", "a+b"));

        assertThat(parser.account(account).customer()).isNull();
        assertThatThrownBy(() -> parser.identifier(address)).hasMessageContaining("value: missing");
    }

    @Test
    void aJoinedIdHasNoMarkAndNoRoundedNumber() throws IOException {
        var mapping = Map.of("id", "'june'+ref");

        assertThatThrownBy(() -> parser.transfer(row(FileKind.LIVE, "ref;payer;payee;amount\nN/A;A;B;5", mapping)))
                .hasMessageContaining("id: missing");
        assertThatThrownBy(() -> parser.transfer(row(FileKind.LIVE, "ref;payer;payee;amount\n1.2E+17;A;B;5", mapping)))
                .hasMessageContaining("rounded");
    }

    @Test
    void aTimeOrAVersionAfterAColonIsNoChangedNumber() throws IOException {
        var transfer = row(FileKind.LIVE, "id;payer;payee;amount\nX-10:15:19.000;A;B;5", Map.of());
        var device = row(FileKind.IDENTIFIERS, "customer;kind;value\nc;device;ios:17.0", Map.of());
        var exempt = row(FileKind.FLAGS, "subject;flag\ndevice:ios:17.0;exempt", Map.of());
        var joined = row(FileKind.LIVE, "ref;payer;payee;amount\n19.0;A;B;5", Map.of("id", "'june'+ref"));

        assertThat(parser.transfer(transfer).id()).hasToString("X-10:15:19.000");
        assertThat(device.get("value")).isEqualTo("ios:17.0");
        assertThat(parser.flag(exempt).subject()).hasToString("device:ios:17.0");
        assertThatThrownBy(() -> parser.transfer(joined)).hasMessageContaining("digits alone");
    }

    @ParameterizedTest
    @CsvSource({"Nat,Nat", "NAT,NAT", "Blank,Blank", "NaT,", "blank,"})
    void aPersonsNameIsNoMarkForNone(String cell, String customer) throws IOException {
        var account = parser.account(row(FileKind.ACCOUNTS, "account;customer\nA;" + cell, Map.of()));

        assertThat(Objects.toString(account.customer(), null)).isEqualTo(customer);
    }

    @ParameterizedTest
    @ValueSource(strings = {"C7   ", " C7", "C7\u00a0", "\"C7 \""})
    void aPaddedCustomerIsRefusedUnlessTheHeaderShowsThatSpacesAreLayout(String padded) throws IOException {
        var account = row(FileKind.ACCOUNTS, "account;customer\nA;" + padded, Map.of());
        var phone = row(FileKind.IDENTIFIERS, "customer;kind;value\n" + padded + ";phone;12", Map.of());

        assertThatThrownBy(() -> parser.account(account)).hasMessageContaining("no spaces around it");
        assertThatThrownBy(() -> parser.identifier(phone)).hasMessageContaining("no spaces around it");
        var read = new ArrayList<String>();
        for (var text : List.of("account; customer\nA; C7 ", "account;customer\nA;N/A  ", "account;customer\nA;  ")) {
            read.add(Objects.toString(
                    parser.account(row(FileKind.ACCOUNTS, text, Map.of())).customer()));
        }
        assertThat(read).containsExactly("C7", "null", "null");
    }

    private TableRow row(FileKind kind, String text, Map<String, String> mapping) throws IOException {
        var file = new DataFile(Files.writeString(dir.resolve("file.csv"), text));
        try (var rows = new Table(
                        file,
                        kind,
                        new ReadOptions(mapping, Optional.empty(), Optional.empty()),
                        TransferReaderTest.PARSER)
                .rows()) {
            return Objects.requireNonNull(rows.next());
        }
    }
}
