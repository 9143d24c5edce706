package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

class NamesTest {
    private final EventParser parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    private static Fields row(String... pairs) {
        var row = new HashMap<>(Map.of("id", "T", "payer", "A", "payee", "B", "amount", "1", "account", "A"));
        row.putAll(Map.of("customer", "c", "kind", "email", "value", "a@b", "flag", "mule"));
        for (int i = 0; i < pairs.length; i += 2) {
            row.put(pairs[i], pairs[i + 1]);
        }
        return row::get;
    }

    @ParameterizedTest
    @CsvSource({
        "DE23-1000-0000-0000-0000-99, DE23100000000000000099",
        "de23.1000.0000 0000\u20130000.99, DE23100000000000000099",
        "BBBBDEFF:DE29100000000000000088, DE29100000000000000088",
        "33333333:de29-1000-0000-0000-0000-88, DE29100000000000000088",
        "lllldeffxxx:72, LLLLDEFF:72"
    })
    void anAccountHasOneSpelling(String written, String normal) {
        assertThat(Names.account("payee", written)).isEqualTo(normal);
        assertThat(Names.account("payee", normal)).isEqualTo(normal);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DE24-1000-0000-0000-0000-99",
                "LLLLDEFF100:72",
                "12345678XXX:72",
                "LLLLDEFFXXX",
                "BANK:DE36",
                "12-34.56",
                "8A00E20",
                "8000E12",
                "NA",
                "NULL1"
            })
    void otherAccountsStayAsTheyAre(String id) {
        assertThat(Names.account("payee", id)).isEqualTo(id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\N", "N/A", "n/a", "#N/A", "NOTPROVIDED", "Not Provided", "NULL", "None", "nan", "-"})
    void aMarkForNoneIsAbsentOrRefused(String none) {
        assertThat(parser.account(row("customer", none, "bank", none, "country", none, "remove", none)))
                .isEqualTo(new Event.Account(Name.of("A"), null, null, null));
        assertThat(parser.transfer(row("time", none, "currency", none, "payee_country", none)))
                .isEqualTo(parser.transfer(row()));
        assertNamesNothing(none, "a mark for none");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.23457E+17", "4,61394E+18", "1E+17", "1.23457e17", "4.91701E+12"})
    void aRoundedNumberIsRefused(String rounded) {
        assertThatThrownBy(() -> parser.account(row("customer", rounded))).hasMessageContaining("rounded");
        assertThatThrownBy(() -> parser.identifier(row("kind", "phone", "value", rounded)))
                .hasMessageContaining("rounded");
        assertNamesNothing(rounded, "rounded");
    }

    private void assertNamesNothing(String text, String cause) {
        for (var field : List.of("payer", "payee")) {
            assertThatThrownBy(() -> parser.transfer(row(field, text))).hasMessageContainingAll(field, cause);
        }
        for (var field : List.of("customer", "value")) {
            assertThatThrownBy(() -> parser.identifier(row(field, text))).hasMessageContainingAll(field, cause);
        }
        for (var subject : List.of(text, "BANK:" + text, text + ":72", "device:" + text)) {
            assertThatThrownBy(() -> parser.flag(row("subject", subject, "flag", "exempt")))
                    .hasMessageContainingAll("subject", cause);
        }
    }

    @Test
    void aTransfersIdMayBeAPlainWordButNoMarkAndNotRounded() {
        assertThat(parser.transfer(row("id", "unknown")).id()).hasToString("unknown");
        assertThatThrownBy(() -> parser.transfer(row("id", "\\N"))).hasMessageContaining("a mark for none");
        assertThatThrownBy(() -> parser.transfer(row("id", "1.2E+17"))).hasMessageContaining("rounded");
    }

    @Test
    void aBareNaIsNoCustomerButIsNamibia() {
        assertThat(parser.account(row("customer", "NA", "country", "NA")))
                .isEqualTo(new Event.Account(Name.of("A"), null, null, "NA"));
    }

    @Test
    void aCountryIsOneThatAnIbanOrABicCanCarry() {
        assertThat(parser.highRisk(row("country", "xk")).country()).isEqualTo("XK");
        assertThatThrownBy(() -> parser.highRisk(row("country", "UK"))).hasMessageContaining("expected GB");
        assertThatThrownBy(() -> parser.account(row("country", "EL"))).hasMessageContaining("expected GR");
        assertThatThrownBy(() -> parser.transfer(row("payee_country", "ZZ"))).hasMessageContaining("ISO 3166");
    }

    @Test
    void whatIsNowRefusedCanStillBeTakenAway() {
        assertThat(parser.highRisk(row("country", "UK", "remove", "true"))).isEqualTo(new Event.HighRisk("UK", true));
        assertThat(parser.flag(row("subject", "4.61394E+18", "remove", "true")).subject())
                .hasToString("4.61394E+18");
    }

    @Test
    void aPhonesLeadingZerosAreItsPlusAndOneWithNoPrefixIsAnother() {
        assertThat(Names.identifier("id", "phone:00 258-84 000 0001"))
                .isEqualTo(Names.identifier("id", "phone:+258 84 000 0001"))
                .isNotEqualTo(Names.identifier("id", "phone:258840000001"));
        assertThat(Names.identifier("id", "device:00258")).isEqualTo("device:00258");
    }
}
