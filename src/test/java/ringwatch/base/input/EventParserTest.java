package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

class EventParserTest {
    private final EventParser parser = new EventParser(Currency.getInstance("EUR"), ZoneId.of("Europe/Berlin"));

    private Transfer transferWith(String field, String value) {
        var row = new HashMap<>(Map.of("id", "T1", "payer", "A", "payee", "B", "amount", "10"));
        row.put(field, value);
        return parser.transfer(row::get);
    }

    @ParameterizedTest
    @CsvSource({
        "EUR, 33.95, 33.95",
        "EUR, 10.0, 10.00",
        "EUR, 0.01, 0.01",
        "EUR, 007.50000, 7.50",
        "JPY, 1000, 1000",
        "JPY, 5.00, 5",
        "KWD, 1.234, 1.234",
        "KWD, 999999999999999.999, 999999999999999.999"
    })
    void amountsComeBackExactly(String code, String sent, String shown) {
        var currency = Currency.getInstance(code);
        assertThat(Amounts.format(Amounts.parse(sent, currency), currency)).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-05T10:00:00+02:00, 2027-01-05T08:00:00.000000Z",
        "2027-01-05t10:00:00.5z, 2027-01-05T10:00:00.500000Z",
        "2027-01-05 10:00:00.1234569999-00:30, 2027-01-05T10:30:00.123456Z",
        "2027-01-05T10:00:00, 2027-01-05T09:00:00.000000Z",
        "2027-07-05T10:00:00, 2027-07-05T08:00:00.000000Z",
        "2016-12-31T23:59:60Z, 2016-12-31T23:59:59.999999Z",
        "1970-01-01T00:00:00Z, 1970-01-01T00:00:00.000000Z",
        "2199-12-31T23:59:59.9999999Z, 2199-12-31T23:59:59.999999Z"
    })
    void timesAreCutToTheMicrosecondInTheClustersZone(String sent, String shown) {
        var transfer = transferWith("time", sent);
        assertThat(Times.format(transfer.timeMicros())).isEqualTo(shown);
        assertThat(transfer.stamped()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "amount|0",
                "amount|-1",
                "amount|1.001",
                "amount|1000000000000000",
                "amount|1e3",
                "amount|1,50",
                "amount|NaN",
                "amount|.",
                "amount|1.2.3",
                "amount|٣",
                "amount|''",
                "amount|18446744073709551617",
                "currency|USD",
                "time|2027-01-05",
                "time|2027-02-30T10:00:00Z",
                "time|2027-01-05T24:00:00Z",
                "time|1969-12-31T23:59:59.9Z",
                "time|2200-01-01T00:00:00Z",
                "time|2027-01-05T10:00:00+25:00",
                "time|1700000000",
                "id|''",
                "id|a\tb",
                "id|a\ud800",
                "payer|' '",
                "payee|a\u200bb",
                "payee_country|DEU",
                "payee_country|D1"
            })
    void aBadFieldIsNamed(String field, String value) {
        assertThatThrownBy(() -> transferWith(field, value))
                .isInstanceOf(BadInput.class)
                .hasMessageStartingWith(field + ": ")
                .hasMessageContaining("expected");
    }

    @Test
    void idsHaveUpTo64CharactersWhateverTheirBytes() {
        assertThat(transferWith("id", "😀".repeat(64)).id()).hasToString("😀".repeat(64));
        assertThatThrownBy(() -> transferWith("id", "x".repeat(65))).isInstanceOf(BadInput.class);
        var row = Map.of("id", "x".repeat(64), "payer", "A", "payee", "B", "amount", "1");
        assertThat(parser.transfer(row::get, "north:").id()).hasToString("north:" + "x".repeat(64));
    }

    @Test
    void accountsLoseCaseAndSpacesAndTransferIdsDoNot() {
        assertThat(transferWith("payer", " de89 3704\u00a00044").payer()).hasToString("DE8937040044");
        assertThat(transferWith("payer", "maß").payer()).isNotEqualTo(Name.of("MASS"));
        assertThat(transferWith("id", " t 1").id()).hasToString(" t 1");
    }

    @Test
    void emptyOptionalFieldsAreAbsent() {
        assertThat(transferWith("time", "")).isEqualTo(transferWith("currency", "eur"));
        assertThat(transferWith("payee_country", "ir").payeeCountry()).isEqualTo("IR");
        assertThat(parser.account(Map.of("account", "a", "customer", " ", "bank", "")::get))
                .isEqualTo(new Event.Account(Name.of("A"), null, null, null));
    }

    @Test
    void historyNeedsATime() {
        assertThatThrownBy(() -> parser.history(Map.of("id", "H", "payer", "A", "payee", "B", "amount", "1")::get))
                .hasMessageStartingWith("time: missing");
    }

    @ParameterizedTest
    @CsvSource({
        "Phone, '+49 (30) 12.34-56', phone:+4930123456",
        "EMAIL, ' Ann.Lee@Example.org ', email:ann.lee@example.org",
        "address, '1  Main\tSt. ', address:1 main st.",
        "address, KO\u0308LN, address:k\u00f6ln",
        "device, AB-12:7, device:ab-12:7"
    })
    void anIdentifierHasOneFormInItsRowAndInAFlag(String kind, String value, String normal) {
        assertThat(parser.identifier(Map.of("customer", "c", "kind", kind, "value", value)::get))
                .isEqualTo(new Event.Identifier(Name.of("c"), Name.of(normal), false));
        assertThat(parser.flag(Map.of("subject", kind + ":" + value, "flag", "exempt", "remove", "true")::get))
                .isEqualTo(new Event.Flagged(Name.of(normal), Flag.EXEMPT_IDENTIFIER, true));
    }

    /** A node refuses an imported chunk whose identifiers would change if they were read again. */
    @Test
    void anIdentifiersFormIsFinal() {
        for (int letter = 'A'; letter < 0x2200; letter++) {
            for (var accent : List.of("", "\u0301", "\u0307", "\u030c", "\u0345", "\u0308\u0301", "\u0345\u0301")) {
                if (Character.isLetter(letter)) {
                    var once = Names.identifier("value", "address:" + Character.toString(letter) + accent);
                    assertThat(Names.identifier("value", once))
                            .as("%x and %s", letter, accent)
                            .isEqualTo(once);
                }
            }
        }
    }

    @Test
    void anAccountMayHaveAColonAndAnIdentifierIsNoMule() {
        assertThat(parser.flag(Map.of("subject", "cobadeff:12", "flag", "exempt")::get))
                .isEqualTo(new Event.Flagged(Name.of("COBADEFF:12"), Flag.EXEMPT_ACCOUNT, false));
        assertThatThrownBy(() -> parser.flag(Map.of("subject", "phone:12", "flag", "mule")::get))
                .hasMessageStartingWith("subject: ");
    }
}
