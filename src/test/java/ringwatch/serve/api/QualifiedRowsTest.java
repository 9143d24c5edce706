package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Currency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Times;

/** JSON with fields that are none of a row's own, and change its meaning. */
class QualifiedRowsTest {
    private final EventParser parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ccy':'JPY'",
                "'Currency':'JPY'",
                "'CURRENCY_CODE':392",
                "'Payment Currency':'Yen'",
                "'txnCcy':'$'",
                "'Währung':'CHF'",
                "'Ccy':'JPY','currency':'EUR'",
                "'source_currency':'USD'",
                "'Currency':{'code':'JPY'}",
                "'Valuta':'SEK'",
                "'WAERS':'USD'",
                "'asset':'BTC'",
                "'unit':'usd'",
                "'amount_unit':'cents'",
                "'payment_result':'NOT_SETTLED'",
                "'outcome':'expired'",
                "'type':'declined'",
                "'settled':'failed'",
                "'reject_reason':'AC04'",
                "'error_code':51",
                "'state':'failed','city':'Austin'",
                "'zone':'Pacific'",
                "'payer_timezone':'America/New_York'",
                "'State':'REVERTED'",
                "'status':'unknown'",
                "'TxSts':'RJCT'",
                "'payment_status':3",
                "'result':'Declined'",
                "'gateway_status':'failed'",
                "'reversed':true",
                "'isSettled':false",
                "'cancelled_at':'2026-06-14'",
                "'TimeZone':'IST'",
                "'tz':'CET'",
                "'utc_offset':120",
                "'zone':'Mars/Olympus'"
            })
    void whatCannotBeReadAsItIsMeantIsRefusedByItsNameButCanStillBeAnOldTransfersResend(String fields) {
        var row = transferWith(fields);

        assertThatThrownBy(() -> parser.transfer(row)).hasMessageStartingWith(fields.split("'", -1)[1] + ": got ");
        assertThat(parser.transferWithAnyNames(row, "")).contains(parser.transfer(transferWith("'note':null")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'ccy':'eur'",
                "'currency':'Euro'",
                "'currency':978",
                "'currency':'€'",
                "'Ccy':null",
                "'currency':'EUR','fee_currency':'USD'",
                "'Payment Currency':'Euro','Receiving Currency':'Yen'",
                "'Valuta':'13.06.2026'",
                "'currency_rate':1",
                "'fee_currency':'USD'",
                "'Original Currency':'USD'",
                "'concurrency':128",
                "'cross_currency':false",
                "'unit':'retail'",
                "'type':'TRANSFER'",
                "'kyc_status':'failed'",
                "'card_status':'expired'",
                "'state':'TX','city':'Austin'",
                "'status':'active'",
                "'error_code':'OK'",
                "'is_pending':true",
                "'zone':'SEPA'",
                "'device_timezone':'America/New_York'",
                "'payer_timezone':'UTC'",
                "'State':'COMPLETED'",
                "'status':'pending'",
                "'payer_state':'CA'",
                "'statement':'failed'",
                "'reversed':false",
                "'cancelled_at':null",
                "'tz':'UTC'",
                "'offset':812",
                "'risk_zone':'red'",
                "'memo':{'a':1.5}"
            })
    void whatChangesNothingIsTaken(String fields) {
        assertThat(parser.transfer(transferWith(fields))).isEqualTo(parser.transfer(transferWith("'note':null")));
    }

    @ParameterizedTest
    @CsvSource({
        "TimeZone, CEST, 08:00",
        "tz, pdt, 17:00",
        "time_zone, Europe/London, 09:00",
        "utcOffset, -03:30, 13:30",
        "offset, +0200, 08:00",
        "zone, GMT+2, 08:00"
    })
    void aTimeIsInItsRowsZoneUnlessItHasAnOffset(String field, String zone, String utc) {
        var named = "'" + field + "':'" + zone + "'";
        var withOffset = row("'id':'T','payer':'A','payee':'B','amount':1,'time':'2026-06-13T10:00:00Z'," + named);

        assertThat(Times.format(parser.transfer(transferWith(named)).timeMicros()))
                .startsWith("2026-06-13T" + utc);
        assertThat(Times.format(parser.transfer(withOffset).timeMicros())).startsWith("2026-06-13T10:00");
    }

    @Test
    void historyMustHaveSettled() {
        assertThatThrownBy(() -> parser.history(transferWith("'status':'pending'")))
                .hasMessageContaining("money has moved");
        assertThatThrownBy(() -> parser.history(transferWith("'is_pending':true")))
                .hasMessageStartingWith("is_pending");
        assertThatThrownBy(() -> parser.history(transferWith("'result':'pending'")))
                .hasMessageStartingWith("result");
    }

    @Test
    void aRegionBehindAnOffsetAddsNothingAndOneAloneIsRefused() {
        var time = "'id':'T','payer':'A','payee':'B','amount':1,'time':'2026-06-13T12:00:00";

        assertThat(parser.transfer(row(time + "+02:00[Europe/Berlin]'")))
                .isEqualTo(parser.transfer(transferWith("'note':null")));
        assertThatThrownBy(() -> parser.transfer(row(time + "[Europe/Berlin]'")))
                .hasMessageStartingWith("time");
    }

    @Test
    void aFlagThatHasEndedIsNotSetButCanBeRemoved() {
        var flag = "'subject':'M','flag':'mule',";

        assertThatThrownBy(() -> parser.flag(row(flag + "'status':'cleared'"))).hasMessageStartingWith("status");
        assertThatThrownBy(() -> parser.flag(row(flag + "'Remove':true"))).hasMessageStartingWith("Remove");
        assertThat(parser.flag(row(flag + "'status':'active'")).remove()).isFalse();
        assertThat(parser.flag(row(flag + "'status':'cleared','remove':true")).remove())
                .isTrue();
    }

    private static Fields transferWith(String fields) {
        return row("'id':'T','payer':'A','payee':'B','amount':1,'time':'2026-06-13T10:00:00'," + fields);
    }

    private static Fields row(String fields) {
        var json = ("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8);
        return new JsonRow().read(json, 0, json.length);
    }
}
