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
                "AAAAINBB:SB4709748453205",
                "SB47-0974-8453-205",
                "BANK:DE5137040044053201300",
                "#ABC",
                "MISSING",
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
    @ValueSource(
            strings = {
                "\\N",
                "N/A",
                "n/a",
                "NOTPROVIDED",
                "Not Provided",
                "NULL",
                "None",
                "-",
                "N/A                                ",
                "\u00a0UNKNOWN\u00a0",
                "(Leer)",
                ".",
                "NOTAVAIL"
            })
    void aMarkForNoneIsAbsentOrRefused(String none) {
        assertThat(parser.account(row("customer", none, "bank", none, "country", none, "remove", none)))
                .isEqualTo(new Event.Account(Name.of("A"), null, null, null));
        assertThat(parser.transfer(row("time", none, "currency", none, "payee_country", none)))
                .isEqualTo(parser.transfer(row()));
        assertNamesNothing(none, "a mark for none");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"#N/A", "nan", "#NV", "#WERT!", "#N/D", "########", " #VALUE! ", "[object Object]", "undefined"})
    void aBrokenValueIsRefusedWhereItsAbsenceWouldMeanSomething(String broken) {
        for (var field : List.of("time", "amount", "currency", "payee_country", "resend_key")) {
            assertThatThrownBy(() -> parser.transfer(row(field, broken))).hasMessageStartingWith(field + ": got");
        }
        assertThatThrownBy(() -> parser.transfer(row("time", "2027-01-05 10:00", "time_zone", broken)))
                .hasMessageStartingWith("time_zone: got");
        assertThatThrownBy(() -> parser.account(row("remove", broken))).hasMessageStartingWith("remove: got");
        assertThat(parser.account(row("customer", broken, "bank", broken, "country", broken)))
                .isEqualTo(new Event.Account(Name.of("A"), null, null, null));
        assertThat(parser.transferWithAnyNames(row("time", broken, "currency", broken), ""))
                .as("to find the row of one that an earlier release saved")
                .contains(parser.transfer(row()));
        assertNamesNothing(broken, "a mark for none");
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

    @ParameterizedTest
    @ValueSource(strings = {"\u00a0", "BANK:\\N", "BANK:", ":7", "N/A :7", "unbekannt", "k.A.", "***", "...."})
    void whatStandsForNoCustomerIsNone(String none) {
        assertThat(parser.account(row("customer", none)).customer()).isNull();
        assertThatThrownBy(() -> parser.identifier(row("customer", none))).hasMessageContaining("a mark for none");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "phone:(blank)",
                "phone:(vide)",
                "phone:n.d.",
                "phone:000-000-0000",
                "phone:0",
                "phone:+00 000",
                "device:00000000-0000-0000-0000-000000000000",
                "address:keine Angabe",
                "address:, ,",
                "address:nan, nan nan",
                "address:N/A, N/A",
                "address:None-None",
                "address:(not set)",
                "device:[]",
                "device:''",
                "phone:+49",
                "phone:+1 000-000-0000"
            })
    void anIdentifierThatIsOnlyAFillerIsRefusedButCanBeTakenAway(String filler) {
        var parts = filler.split(":", 2);

        assertThatThrownBy(() -> Names.identifier("id", filler)).hasMessageContaining("a mark for none");
        assertThat(parser.identifier(row("kind", parts[0], "value", parts[1], "remove", "true"))
                        .remove())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "address:nan, Leeds",
                "address:Na Kampe",
                "address:nan 7",
                "email:nan@null.org",
                "phone:+491000000",
                "phone:+18000000000"
            })
    void oneThatHasAPartOfItsOwnLinks(String identifier) {
        assertThat(Names.identifier("id", identifier)).isEqualToIgnoringCase(identifier);
    }

    @ParameterizedTest
    @ValueSource(strings = {"+", "!", "(+)"})
    void aSignThatMayMeanYesIsNotTakenForAnEmptyRemove(String sign) {
        assertThatThrownBy(() -> parser.highRisk(row("country", "IR", "remove", sign)))
                .hasMessageContaining("true or false");
    }

    @Test
    void anAccountWithAnEmptySideIsRefused() {
        assertThatThrownBy(() -> Names.account("payee", "COBADEFF:")).hasMessageContaining("a mark for none");
        assertThatThrownBy(() -> Names.account("payee", ":4711")).hasMessageContaining("a mark for none");
    }

    @Test
    void theUpgradeFromTheFirstReleaseJoinsNoLocalNumbers() {
        assertThat(OldNames.account(Name.of("AAAAINBB:SB4709748453205"))).hasToString("AAAAINBB:SB4709748453205");
    }

    @Test
    void anAccountIsOneInBothUnicodeForms() {
        assertThat(Names.account("payee", "ZO\u00cb")).isEqualTo(Names.account("payee", "ZOE\u0308"));
    }

    @Test
    void everyAccountThatWasStoredIsRespeltAsItsInputIsSpeltAndOnlyOnce() {
        for (int c = '!'; c < 0x30000; c++) {
            for (var accent : List.of("", "\u0308", "\u0345\u0301")) {
                var text = "A" + Character.toString(c) + accent;
                if (Names.isPrintable(c)) {
                    var name = Names.anyAccount("payee", text);
                    var stored = Name.of(Names.upperCaseWithoutSpaces(text));
                    assertThat(List.of(
                                    Names.anyAccount("payee", name),
                                    OldNames.account(stored).toString()))
                            .containsOnly(name);
                }
            }
        }
    }

    @Test
    void aCustomerInJsonIsExactlyAsItIsWritten() {
        assertThat(parser.account(row("customer", "C7   ")).customer()).hasToString("C7   ");
    }

    @Test
    void aTrunkPrefixInBracketsIsNoPartOfAPhone() {
        assertThat(Names.identifier("id", "phone:+44 (0)20 7946 0018"))
                .isEqualTo(Names.identifier("id", "phone:+44 20 7946 0018"))
                .isEqualTo(Names.identifier("id", "phone:0044 020 7946 0018"));
        assertThat(Names.identifier("id", "phone:+39 (0)6 6988")).isEqualTo("phone:+39066988");
        assertThat(Names.identifier("id", "phone:+225 07 0102")).isEqualTo("phone:+225070102");
    }
}
