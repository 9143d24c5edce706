package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.Times;
import ringwatch.base.model.Transfer;
import ringwatch.serve.iso.Messages;

/** What a node in Berlin makes of a live payment whose own fields leave its hour or its country open. */
class InferencesTest {
    private static final String FIRST = "2026-10-25T00:30:00.000000Z";
    private static final String SECOND = "2026-10-25T01:30:00.000000Z";
    private static final String LOCAL = "2026-10-25T02:30:00";
    private static final ClusterConfig IN_BERLIN = new ClusterConfig(
            Served.CONFIG.id(),
            0,
            1,
            Served.CONFIG.currency(),
            ZoneId.of("Europe/Berlin"),
            List.of(),
            "",
            Served.CONFIG.rebuildAfter());

    private volatile String now = "2026-10-25T01:30:02Z";
    private volatile int formatInForce = 5;

    @AutoClose
    private final Served served = new Served(
            IN_BERLIN,
            new FakeService() {
                @Override
                public long nowMicros() {
                    return Times.parse(now, ZoneOffset.UTC);
                }

                @Override
                public int format() {
                    return formatInForce;
                }
            },
            Optional.empty(),
            Limits.DEFAULT);

    @ParameterizedTest
    @ValueSource(strings = {FIRST, "2026-10-25T01:25:00Z", SECOND, "2026-10-26T00:00:00Z"})
    void aTimeInTheRepeatedHourIsTheEarlierInstantWheneverItComes(String comes) {
        now = comes;

        served.admin.post(
                "/v1/transfers",
                Reply.XML,
                Messages.document("M", Messages.transaction("T", "5")).replace("2027-01-05T10:00:00Z", LOCAL));
        assertThat(Times.format(served.node.transfers().getLast().timeMicros())).isEqualTo(FIRST);
        assertThat(timeOf("")).isEqualTo(FIRST);
        assertThat(timeOf("','tz':'Europe/Paris")).isEqualTo(FIRST);
        assertThat(timeOf("+01:00")).isEqualTo(SECOND);
    }

    @Test
    @KnownBug("A payment from the second of two equal hours is dated an hour early, if it has no offset")
    void oneOfTheSecondHourKeepsItsHour() {
        assertThat(timeOf("")).isEqualTo(SECOND);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'beneficiary_country':'ir'",
                "'payeeCountry':'IRN'",
                "'destination_country':'Iran'",
                "'creditor':{'country':{'code':'IR'}}",
                "'to_country':{'code':'IR'}",
                "'beneficiary_country':{'alpha2':'IR','id':7,'continent':'AS'}",
                "'creditor':{'country':{'name':'Iran'}}",
                "'to_country':{'code':'IR','name':'Persien'}",
                "'beneficiary_country':'IR','beneficiary_bank_country':'Abroad'",
                "'beneficiary_country':'DE','beneficiary_bank_country':'IR'",
                "'payee_country':'IR','recipient_country':'Persien'"
            })
    void thePayeesCountryIsReadUnderAnotherName(String fields) {
        assertThat(send(fields).payeeCountry()).isEqualTo("IR");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TR | Turkey
            TR | turkiye
            CZ | Czech Republic
            HK | Hong Kong
            MM | Myanmar
            MM | Myanmar (Burma)
            US | United States of America
            US | U.S.A.
            RU | Russian Federation (the)
            BA | Bosnia and Herzegovina
            VC | St Vincent and the Grenadines
            LC | Saint Lucia
            CI | Cote d’Ivoire
            KP | Korea (Democratic People’s Republic of)
            KR | Republic of Korea
            CD | Democratic Republic of the Congo
            CG | Republic of the Congo
            XK | Kosovo
            """)
    void aCountryHasSeveralEnglishNames(String code, String name) {
        assertThat(send("'beneficiary_country':'" + name + "'").payeeCountry()).isEqualTo(code);
        assertThat(send("'creditor':{'country':'" + name + "'}").payeeCountry()).isEqualTo(code);
    }

    @Test
    void noCountryIsTakenForAnother() {
        for (var code : Locale.getISOCountries()) {
            var place = Locale.of("", code);
            var fields = "'to_country':'%s','beneficiary_country':'%s'"
                    .formatted(place.getISO3Country(), place.getDisplayCountry(Locale.ENGLISH));
            assertThat(send(fields).payeeCountry()).isEqualTo(code);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'UAE'", "'Korea'", "'Virgin Islands'", "'Иран'", "784", "['AE']", "{'label':'x'}"})
    void anUnknownValueStopsNoPayment(String value) {
        assertThat(send("'beneficiary_country':" + value).payeeCountry()).isNull();
        assertThat(send("'creditor':{'country':" + value + "}").payeeCountry()).isNull();
    }

    @Test
    @KnownBug("A payee's country is ignored if it is under another name, and in unknown words")
    void aNameInAnotherLanguageIsRead() {
        assertThat(send("'beneficiary_country':'Persien'").payeeCountry()).isEqualTo("IR");
    }

    @Test
    void twoThatDifferAreRefusedAndOtherCountriesAreIgnored() {
        post("'beneficiary_country':'DE','destination_country':'IR'").isProblem(400, "payee_country");

        assertThat(send("'payer_country':'IR','ip_country':'IR','beneficiary_country':'N/A','target':{'country':7}")
                        .payeeCountry())
                .isNull();
    }

    @Test
    void aResendMatchesWhatWasSavedWhileThatCountryWasIgnored() {
        var fields = "'beneficiary_country':'IR','time':'" + LOCAL + "'";
        var again = send(fields);
        formatInForce = 4;
        var first = send(fields);

        assertThat(first.payeeCountry()).isNull();
        assertThat(Times.format(first.timeMicros())).isEqualTo(FIRST);
        assertThat(again.repeats(first)).isTrue();
        assertThat(again.repeats(send(fields + ",'payee_country':'DE'"))).isFalse();
    }

    @Test
    @KnownBug("In format 4, JSON's beneficiary_country is ignored")
    void thePayeesCountryIsReadInFormat4Too() {
        formatInForce = 4;

        assertThat(send("'beneficiary_country':'IR'").payeeCountry()).isEqualTo("IR");
    }

    private String timeOf(String rest) {
        return Times.format(send("'time':'" + LOCAL + rest + "'").timeMicros());
    }

    private Transfer send(String fields) {
        post(fields).ok();
        return served.node.transfers().getLast();
    }

    private Caller.Got post(String fields) {
        return served.admin.submit(transfer("T").replace("}", "," + Caller.quoted(fields) + "}"));
    }
}
