package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Currency;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Times;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.serve.casework.OutcomeRules;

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
                "'multiplier':1000",
                "'amount_divisor':100",
                "'currency_exponent':2",
                "'scale':'thousands'",
                "'in_cents':true",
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
                "'cancelled_at':'2026-06-14'",
                "'TimeZone':'IST'",
                "'tz':'CET'",
                "'status':'NOT_ACCEPTED'",
                "'status':'return_pending'",
                "'status':'PendingCancellation'",
                "'status_code':'RJCT','status':'pending'",
                "'status_id':2",
                "'success':false",
                "'errors':['AC04']",
                "'action':'cancel'",
                "'currency_id':1",
                "'local_currency':'PLN'",
                "'sourcecurrency':'JPY'",
                "'currency_sent':'US Dollar'",
                "'utc_offset':-300",
                "'utc_offset':'+120'",
                "'utc_offset':-1800",
                "'timezoneOffset':-120",
                "'tz_offset_min':-120",
                "'timezone_offset_minutes':-5",
                "'offset_minutes':120",
                "'utc_offset_minutes':'-0300'",
                "'utc_offset_minutes':2",
                "'utc_offset_hours':5.30",
                "'utc_offset_hours':120",
                "'utc_offset':120",
                "'para_birimi':'JPY'",
                "'para_birimi':'usd'",
                "'saat_dilimi':'Asia/Tokyo'",
                "'fuso':'+09:00'",
                "'success':'FALSO'",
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
                "'status':'pending','is_settled':false",
                "'status':'pending','status_description':'With the fraud desk'",
                "'status':'pending','status_id':2",
                "'status':'PENDING_REVIEW'",
                "'status':'awaiting approval'",
                "'status':'AcceptedSettlementInProcess'",
                "'status':'ACWC'",
                "'status':'unsettled'",
                "'errors':[]",
                "'error':{ }",
                "'currency':'EUR','local_currency':'PLN','local_amount':'43'",
                "'currency':'EUR','order_currency':'PLN'",
                "'currency':'EUR','currency_id':1",
                "'currency_exponent':0",
                "'multiplier':1.0",
                "'risk_multiplier':3",
                "'value':0",
                "'valid_to':'2026-07-01'",
                "'currency_type':'fiat'",
                "'recurrency':'monthly'",
                "'type':'irreversible'",
                "'type':'cancellable'",
                "'result':'no_error'",
                "'sanctions_status':'no_errors'",
                "'vop_status':'error'",
                "'cancelled_at':'0001-01-01T00:00:00Z'",
                "'enabled':false",
                "'cleared':true",
                "'operation':'D'",
                "'timezoneOffset':0",
                "'risk_zone':'red'",
                "'para_birimi':'EUR'",
                "'currency':'EUR','first_name':'BOB'",
                "'first_name':'Bob'",
                "'first_name':'BOB'",
                "'scheme':'CUP'",
                "'region':'WEST'",
                "'payer_iso3':'EST'",
                "'fuso':'UTC'",
                "'dial':'+44'",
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
        "utc_offset_minutes, -300, 15:00",
        "utc_offset_minutes, +120, 08:00",
        "UTCOffsetMins, 60, 09:00",
        "utc_offset_minutes, +02:00, 08:00",
        "gmt_offset_seconds, 7200, 08:00",
        "utc_offset_hours, 5.5, 04:30",
        "tz_offset_hours, -5, 15:00",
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
    void anExponentThatOnlyDescribesTheAmountIsTaken() {
        var row = row("'id':'T','payer':'A','payee':'B','amount':'10.50','currency_exponent':2");

        assertThat(parser.transfer(row).amountMinor()).isEqualTo(1050);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            exempt | 'exempt':false          | false
            exempt | 'exempt':'ONWAAR'       | false
            exempt | 'durum':'revoked'       | false
            exempt | 'isExempt':'N'          | false
            exempt | 'value':false           | false
            exempt | 'effective':0           | false
            exempt | 'action':'unexempt'     | false
            exempt | 'valid_to':'2026-01-31' | false
            mule   | 'is_mule':false         | false
            mule   | 'flagged':'no'          | false
            mule   | 'op':'not_mule'         | false
            mule   | 'expires_at':1780000000 | false
            mule   | 'exempt':false          | true
            exempt | 'mule':false            | true
            mule   | 'high_risk':false       | true
            mule   | 'effective':'2026-01-01'| true
            mule   | 'value':1200            | true
            mule   | 'valid_to':'9999-12-31' | true
            mule   | 'action':'unchanged'    | true
            """)
    void aFlagIsRefusedByAFieldThatDeniesOrEndsIt(String flag, String field, boolean isTaken) {
        var row = row("'subject':'A','flag':'" + flag + "'," + field);

        if (isTaken) {
            assertThat(parser.flag(row)).isEqualTo(parser.flag(row("'subject':'A','flag':'" + flag + "'")));
        } else {
            assertThatThrownBy(() -> parser.flag(row)).hasMessageStartingWith(field.split("'", -1)[1] + ": got ");
        }
    }

    @Test
    void soIsACountry() {
        assertThatThrownBy(() -> parser.highRisk(row("'country':'DE','high_risk':false")))
                .hasMessageStartingWith("high_risk");
    }

    @ParameterizedTest
    @ValueSource(strings = {"['AM05']", "{'value':'AM05'}", "'sent twice'"})
    void aReasonThatIsNoCodeRefusesARejection(String value) {
        assertThatThrownBy(() -> parser.amountIfAny(row("'reject_reason':" + value), PaymentOutcome.Kind.REJECTED))
                .hasMessageStartingWith("reject_reason");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'status_reason':'AM05'",
                "'rejection':{'code':'DUPL'}",
                "'is_duplicate':true",
                "'AddtlInf':'Duplicate payment'"
            })
    void aDuplicatesCodeCountsUnderAnotherNameThanReason(String fields) {
        assertThat(undoing(fields).duplicate().filter(OutcomeRules::meansDuplicate))
                .isPresent();
    }

    @Test
    void aNameOrAnIdTellsOfNoDuplicate() {
        assertThat(undoing("'id':'DU01','reject_reason':'AC04','memo':'Duplo','is_duplicate':false")
                        .duplicate())
                .isEmpty();
    }

    @Test
    void aRejectedPartIsNotTakenForTheWhole() {
        var euro = Currency.getInstance("EUR");

        assertThat(undoing("'rejected_amount':'10.00'").rejectedMinor(0, euro)).isEqualTo(1000);
        assertThat(undoing("'amountRejected':10").rejectedMinor(5000, euro)).isEqualTo(1000);
        assertThat(undoing("'rejected_amount':{'value':'10.00'}").rejectedMinor(0, euro))
                .isEqualTo(1000);
        assertThat(undoing("'attempt':1").rejectedMinor(0, euro)).isZero();
    }

    @Test
    void aPayerInAnObjectIsNotPassedOver() {
        assertThatCode(() -> OutcomeRoutes.account(row("'payer':{'iban':'DE89370400440532013000'}"), "payer"))
                .hasMessageContaining("payer");
    }

    @Test
    @KnownBug("A duplicate's code in an array is ignored")
    void aDuplicatesCodeCountsInAnArray() {
        assertThat(undoing("'reason_codes':['AM05']").duplicate()).isPresent();
    }

    @Test
    @KnownBug("An outcome gets 400 for another thing's state, if that could be a stage of its own")
    void aMandatesStateLeavesASettlementFinal() {
        assertThatCode(() -> parser.amountIfAny(row("'mandate_status':'active'"), PaymentOutcome.Kind.SETTLED))
                .doesNotThrowAnyException();
    }

    private static UndoingFields undoing(String fields) {
        return new UndoingFields((JsonRow) row(fields));
    }

    @Test
    @KnownBug("a state is ignored if neither its name nor its value is known")
    void aStateInUnknownWordsUnderAnUnknownNameIsRefused() {
        assertThatThrownBy(() -> parser.history(transferWith("'durum':'reddedildi'")))
                .hasMessageStartingWith("durum");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            details.currency     | 'details':{'currency':'JPY'}
            data.payment.status  | 'data':{'payment':{'status':'declined'}}
            transaction.reversed | 'transaction':{'reversed':true}
            meta.timezone        | 'meta':{'timezone':'Asia/Tokyo'}
            """)
    void aNestedFieldThatPlainlyChangesTheMeaningIsRefused(String path, String fields) {
        assertThatThrownBy(() -> parser.transfer(transferWith(fields))).hasMessageStartingWith(path);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'three_ds':{'status':'failed'}",
                "'3ds':{'status':'failed','result':'failed'}",
                "'threeDSecure':{'transStatus':'rejected'}"
            })
    void theStateOfACheckRefusesNoLivePayment(String fields) {
        assertThat(parser.transfer(transferWith(fields))).isEqualTo(parser.transfer(transferWith("'note':null")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"credit_transfer", "bankTransfer", "sepa_payment", "cardPayment", "last_payment"})
    void theStateOfWhatMayBeThisPaymentRefusesIt(String name) {
        assertThatThrownBy(() -> parser.transfer(transferWith("'" + name + "':{'status':'declined'}")))
                .hasMessageStartingWith(name + ".status");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reason", "Reason", "flagReason", "REASON_CODE"})
    void aFlagsReasonSaysWhyItHolds(String name) {
        assertThat(parser.flag(row("'subject':'M','flag':'mule','" + name + "':'Suspended'"))
                        .remove())
                .isFalse();
    }

    @Test
    void anyOtherNestedFieldIsIgnored() {
        var fields =
                "'fee':{'currency':'JPY'},'order':{'status':'shipped','currency':'EUR'},'device':{'tz':'Asia/Tokyo'},"
                        + "'holder':{'name':'BOB','address':{'state':'TX','zone':'B'}},'kyc':{'status':'failed'},'meta':{'tz':7}";

        assertThat(parser.transfer(transferWith(fields))).isEqualTo(parser.transfer(transferWith("'note':null")));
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

    @ParameterizedTest
    @CsvSource({
        "enabled, true, false",
        "isEnabled, on, off",
        "active, ja, nee",
        "active_flag, Y, N",
        "ACTIVE_YN, Y, N",
        "inactive, false, true",
        "is_disabled, 0, 1",
        "soft_deleted, false, true",
        "del_flag, N, Y",
        "expired, no, yes",
        "deactivated_at, 0000-00-00 00:00:00, 2026-06-13",
        "action, add, delete",
        "op, c, d",
        "change_type, INSERT, REMOVE",
        "event, flag.created, flag.deleted",
        "exemption_status, granted, disabled"
    })
    void aRowThatAFieldMarksAsEndedIsRefused(String field, String holds, String ended) {
        var start = "'subject':'M','flag':'exempt','country':'IR','customer':'c','kind':'device','value':'d7','" + field
                + "':'";
        var bad = row(start + ended + "'");

        assertThat(parser.flag(row(start + holds + "'")).remove()).isFalse();
        assertThatThrownBy(() -> parser.flag(bad)).hasMessageStartingWith(field);
        assertThatThrownBy(() -> parser.highRisk(bad)).hasMessageStartingWith(field);
        assertThatThrownBy(() -> parser.identifier(bad)).hasMessageStartingWith(field);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'isSettled':false",
                "'stage':'unsettled'",
                "'acme_status':'failed'",
                "'status':'ACWC'",
                "'durum':'Declined'",
                "'settled':'ONWAAR'"
            })
    void whatALivePaymentMaySayIsStillRefusedInHistory(String fields) {
        assertThatThrownBy(() -> parser.history(transferWith(fields))).hasMessageStartingWith(fields.split("'", -1)[1]);
    }

    private static Fields transferWith(String fields) {
        return row("'id':'T','payer':'A','payee':'B','amount':1,'time':'2026-06-13T10:00:00'," + fields);
    }

    private static Fields row(String fields) {
        var json = ("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8);
        return new JsonRow().read(json, 0, json.length);
    }
}
