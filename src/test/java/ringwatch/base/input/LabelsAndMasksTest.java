package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Currency;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

class LabelsAndMasksTest {
    private static final String IBAN = "DE89370400440532013000";

    private final EventParser parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "IBAN %s",
                "iban%s",
                "/%s",
                "%sEUR",
                "%s (eur)",
                "USD %s",
                "%s:EUR",
                "%s €",
                "IBAN-Nr. %s",
                "Account No. %s",
                "A/C %s",
                "COBADEFFXXX/%s",
                "%s GENODEF1M04",
                "IBAN: %s, BIC: COBADEFF",
                "37040044 %s",
                "%s BLZ 37040044",
                ":59:/%s",
                "BANK7:/%s",
                "DE89_3704_0044_0532_0130_00",
                "DE89/3704/0044/0532/0130/00",
                "[%s]",
                "DE89+3704+0044+0532+0130+00",
                "DE89%203704%200044%200532%200130%2000",
                "D\u041589370400440532013000",
                "d\u03b589 3704 0044 0532 0130 00",
                "DE89,3704,0044,0532,0130,00",
                "DE89\u00b73704\u00b70044\u00b70532\u00b70130\u00b700",
                "\uff24\uff25\uff18\uff19370400440532013000",
                "\uff44\uff45\uff18\uff19\u3000370400440532013000",
                "DE89\u0663\u06670400440532013000",
                "IBAN DE89-3704-0044-0532-0130-00"
            })
    void anIbanBesideLabelsIsThatIbanAndSoIsOneThatWasStoredWithThem(String form) {
        var text = form.replace("%s", IBAN);

        assertThat(Names.account("payee", text)).isEqualTo(IBAN);
        assertThat(Accounts.isIban(text)).isTrue();
        assertThat(afterUpgrade(text)).isEqualTo(IBAN);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GB29NWBK60161331926819",
                "NO9386011117947",
                "MT84MALT011000012345MTLCAST001S",
                "MU17BOMM0101101030300200000MUR",
                "IR062960000000100324200001",
                "FR1420041010050500013M02606"
            })
    void thatHoldsInAnyCountry(String iban) {
        assertThat(Names.account("payee", "IBAN " + iban + " EUR")).isEqualTo(iban);
    }

    @ParameterizedTest
    @CsvSource({
        "Sparkasse %s, true",
        "%s (Ann Lee), true",
        "%s/001, false",
        "2-%s, false",
        "%s GB29NWBK60161331926819, false"
    })
    void oneBesideOtherTextIsRefusedAndAStoredOneStaysApartOnlyForANumber(String form, boolean isJoined) {
        var text = form.replace("%s", IBAN);

        assertThatThrownBy(() -> Names.account("payee", text)).hasMessageContainingAll("payee", "the IBAN alone");
        assertThat(afterUpgrade(text).equals(IBAN)).isEqualTo(isJoined);
        assertThat(Names.anyAccount("payee", text)).isEqualTo(afterUpgrade(text));
    }

    @Test
    void aSlashBeforeABanksNumberIsNoPartOfIt() {
        assertThat(Names.account("payee", "COBADEFFXXX:/12345")).isEqualTo("COBADEFF:12345");
        assertThat(afterUpgrade("COBADEFF:/12345")).isEqualTo("COBADEFF:12345");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COBADEFF:/U849800",
                "123456:/SHOP",
                "COBADEFF:/+4479460",
                "COBADEFF:/SB/12",
                "COBADEFF:/7:12",
                "7:12:/\u00c41"
            })
    void norIsItBeforeANumberThatStartsWithNoDigit(String text) {
        var plain = text.replace(":/", ":");

        assertThat(Names.account("payee", text)).isEqualTo(plain);
        assertThat(afterUpgrade(text)).isEqualTo(plain);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COBADEFF://849800", "123456://SC849800", "COBADEFF:/C/849800", "WALLET:/U8", "COBADEFF:/"})
    void slashesThatMayBeMoreThanThatAreRefusedAndAStoredNameStays(String text) {
        assertThatThrownBy(() -> Names.account("payee", text)).hasMessageContainingAll("payee", "the number alone");
        assertThat(afterUpgrade(text)).isEqualTo(text);
        assertThat(Names.anyAccount("payee", text)).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"COBADEFF:U/849800", "COBADEFF:C/849800", "HTTPS://PAY.EXAMPLE/ANN", "/U849800"})
    void anyOtherSlashIsPartOfTheName(String text) {
        assertThat(Names.account("payee", text)).isEqualTo(text);
        assertThat(afterUpgrade(text)).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "****4417",
                "*4417",
                "**17",
                "DE89**************3000",
                "********",
                "\u2022\u2022\u2022\u2022 4417",
                "...4417",
                "DE89\u20263000",
                "DE89*3000",
                "DE89..3000",
                "####4417",
                "____4417",
                "xxxx-xxxx-xxxx-4417",
                "XXX4417",
                "xx4417",
                "DE89 XXXX XXXX XXXX XX30 00",
                "411111XXXXXX1111",
                "Visa xxxx4417",
                "COBADEFF:****4417",
                "COBADEFF:XXXX17",
                "ending in 4417",
                "[REDACTED]",
                "<hidden>"
            })
    void aMaskedIdNamesNobody(String id) {
        assertNamesNobody(id, "masked");
    }

    @Test
    void theCurrenciesOfOneIbanAreOneAccount() {
        assertThat(Names.account("payee", IBAN + "EUR"))
                .isEqualTo(IBAN)
                .isEqualTo(Names.account("payee", IBAN + "USD"));
    }

    @Test
    void underscoresBeforeAWholeNumberAreOnlyPadding() {
        assertThat(Names.account("payee", "M9____0000000000000696")).isEqualTo("M9____0000000000000696");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0000000000",
                "BANK:0000-0000",
                "9999999999",
                "DE00000000000000000000",
                "00000000-0000-0000-0000-000000000000",
                "NONREF",
                "-1",
                "BANK:-999",
                "Unknown account",
                "{{payee}}",
                "[object Object]",
                "d41d8cd98f00b204e9800998ecf8427e"
            })
    void norDoesAFiller(String id) {
        assertNamesNobody(id, "filler");
    }

    private void assertNamesNobody(String id, String cause) {
        Fields transfer = Map.of("id", "T", "payer", "A", "payee", id, "amount", "1")::get;
        var nobodys = new Event.Account(Name.of("A"), null, null, null);

        assertThatThrownBy(() -> parser.transfer(transfer)).hasMessageContainingAll("payee", cause);
        assertThat(parser.transferWithAnyNames(transfer, "")).isPresent();
        assertThat(parser.account(Map.of("account", "A", "customer", id)::get)).isEqualTo(nobodys);
        assertThat(OldNames.respell(new Event.Account(Name.of("A"), Name.of(id), null, null)))
                .isEqualTo(nobodys);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0",
                "000",
                "9999",
                "0000000001",
                "44444444444",
                "X",
                "XXX",
                "X4417",
                "XY1234",
                "A*B",
                "2*3",
                "#4417",
                "EXXON",
                "HIDDEN",
                "NWBKGB2XXXX",
                "DABADKKXXXX-12345678",
                "0000:17",
                "ACC0000",
                "LENDINGIN2026",
                "DE893704004405320130001",
                "C__1"
            })
    void anOrdinaryIdStays(String id) {
        assertThat(Names.account("payee", id)).isEqualTo(id);
        assertThat(Names.customer("customer", id)).isEqualTo(id);
    }

    @ParameterizedTest
    @CsvSource({"10, 12", "16, 24", "16, 64", "36, 26"})
    void soDoRandomOnes(int radix, int length) {
        var random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            var id = new StringBuilder();
            random.ints(length, 0, radix)
                    .forEach(digit -> id.append(Character.toUpperCase(Character.forDigit(digit, radix))));
            assertThat(Names.account("payee", id.toString())).isEqualTo(id.toString());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "phone:9999999999",
                "phone:1",
                "phone:+1 (555) 555-5555",
                "phone:0123456789",
                "phone:123-456-7890",
                "phone:9876543210",
                "phone:******1234",
                "phone:+49 171 XXXX567",
                "phone:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
                "email:noemail@example.com",
                "email:No.Reply@bank.de",
                "email:na@na.com",
                "email:test@test.com",
                "email:j***@gmail.com",
                "email:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
                "email:47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=",
                "email:md5:37a6259cc0c1dae299a7866489dff0bd",
                "device:02:00:00:00:00:00",
                "device:02-00-00-00-00-00",
                "device:FF:FF:FF:FF:FF:FF",
                "device:9774d56d682e549c",
                "device:127.0.0.1",
                "address:[object Object]",
                "address:[object Object], [object Object]",
                "address:No fixed abode",
                "address:{{address}}",
                "address:REDACTED",
                "address:*** Main Street"
            })
    void aMaskedOrFillerIdentifierIsRefusedAndAStoredOneLinksNobody(String identifier) {
        var stored = Name.of(Names.anyIdentifier("value", identifier));

        assertThatThrownBy(() -> Names.identifier("value", identifier))
                .hasMessageMatching("value: .*(masked|filler).*");
        assertThat(OldNames.respell(new Event.Identifier(Name.of("c"), stored, false)))
                .isEqualTo(new Event.Identifier(Name.of("c"), stored, true));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "phone:+49305550100",
                "phone:5550100",
                "phone:+49301111111",
                "phone:+12025550100x12",
                "email:zoe@example.org",
                "email:na@li.cn",
                "email:noemi@mail.it",
                "email:maxx@web.de",
                "device:7",
                "device:123456",
                "device:111111",
                "email:email@mueller.de",
                "device:d-1",
                "device:02:00:00:00:00:01",
                "address:1 test road, flat #2"
            })
    void anOrdinaryIdentifierLinks(String identifier) {
        assertThat(Names.identifier("value", identifier)).isEqualTo(identifier);
    }

    @ParameterizedTest
    @ValueSource(strings = {"email:alexxxx@gmail.com", "email:noone@tcd.ie"})
    void soDoesOneThatAnUpgradeDropsAlikeInEveryRelease(String identifier) {
        var stored = Name.of(Names.identifier("value", identifier));

        assertThat(OldNames.respell(new Event.Identifier(Name.of("c"), stored, false)))
                .isEqualTo(new Event.Identifier(Name.of("c"), stored, true));
    }

    @Test
    void aNumberOfOneDigitIsAFillerInEveryCountry() {
        assertThat(Names.links("phone:+96522222222")).isFalse();
        assertThat(Names.links("phone:+96522222223")).isTrue();
    }

    private static String afterUpgrade(String given) {
        return OldNames.account(Name.of(Names.upperCaseWithoutSpaces(given))).toString();
    }
}
