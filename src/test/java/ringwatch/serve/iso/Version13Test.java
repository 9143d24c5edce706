package ringwatch.serve.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Pacs008ReaderTest.read;
import static ringwatch.serve.iso.Stored.stored;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.input.Times;
import ringwatch.base.model.Transfer;

/** Version 13 has a payment's own time in {@code AddtlDtTm}, where earlier releases did not read it. */
class Version13Test {
    private static final String OTHER = transaction("T0", "1");

    @Test
    void aPaymentHasItsOwnTimeAndIsAResendInALaterMessage() {
        var saved = stored(last("10:00:00", OTHER, payment("T1", "09:00:00")));

        assertThat(Times.format(saved.transfer().timeMicros())).startsWith("2027-01-05T09:00:00");
        assertThat(saved.answers(last("12:00:00", payment("T1", "09:00:00")))).isTrue();
    }

    @Test
    void paymentsThatDifferOnlyInTheirOwnTimesAreTwo() {
        for (var uetr : List.of("", "U")) {
            var saved = stored(last("10:00:00", withUetr(uetr, payment("T1", "10:00:00"))));

            assertThat(saved.answers(last("10:00:00", withUetr(uetr, payment("T1", "09:00:00")))))
                    .isFalse();
        }
    }

    @Test
    void aMessageThatAnEarlierReleaseSavedIsAResend() {
        for (var accepted : List.of("09:00:00", "10:00:00", "11:00:00")) {
            for (var it :
                    List.of(payment("", accepted), payment("T1", accepted), withUetr("U", payment("T1", accepted)))) {
                var again = last("10:00:00", OTHER, it);

                assertThat(savedEarlier("10:00:00.000001", again).answers(again))
                        .as(it)
                        .isTrue();
                // Release 0.1.0 added nothing for the place.
                assertThat(savedEarlier("10:00:00", again).answers(again))
                        .as(it)
                        .isTrue();
            }
        }
    }

    @Test
    void whatAnEarlierReleaseSavedNeedsAUetrToBeAResendInALaterMessage() {
        var plain = last("12:00:00", payment("T1", "09:00:00"));
        var unique = last("12:00:00", withUetr("U", payment("T1", "09:00:00")));

        assertThat(savedEarlier("10:00:00", plain).answers(plain)).isFalse();
        assertThat(savedEarlier("10:00:00", unique).answers(unique)).isTrue();
    }

    @Test
    void aPaymentThatWasAcceptedAfterTheSavedMessageWasMadeIsAnother() {
        var second = last("12:00:00", withUetr("U", payment("T1", "10:00:00.000001")));

        assertThat(savedEarlier("10:00:00", second).answers(second)).isFalse();
    }

    @Test
    void whatAnEarlierReleaseSavedIsOnlyTheFirstOfEqualPayments() {
        var both = sent("10:00:00", payment("T1", "09:00:00"), payment("T1", "09:30:00"));

        assertThat(both).map(it -> savedEarlier("10:00:00", it).answers(it)).containsExactly(true, false);
        assertThat(both).map(it -> savedEarlier("09:30:00", it).answers(it)).containsExactly(false, true);
    }

    @Test
    void theMessagesTimeIsNotNeeded() {
        var it = payment("T1", "09:00:00");

        assertThat(stored(last("noon", it)))
                .usingRecursiveComparison()
                .ignoringFieldsMatchingRegexes(".*origin.createdSeconds")
                .isEqualTo(stored(last("10:00:00", it)));
    }

    private static String payment(String txId, String accepted) {
        return transaction(txId, "900")
                .replace(
                        "<DbtrAcct>",
                        "<AddtlDtTm><AccptncDtTm>2027-01-05T" + accepted + "Z</AccptncDtTm></AddtlDtTm><DbtrAcct>");
    }

    private static String withUetr(String uetr, String payment) {
        return payment.replace("</PmtId>", "<UETR>" + uetr + "</UETR></PmtId>");
    }

    private static List<Transfer> sent(String created, String... payments) {
        return read(document("M", payments)
                .replace("001.08", "001.13")
                .replace("10:00:00Z</CreDtTm>", created + "Z</CreDtTm>"));
    }

    private static Transfer last(String created, String... payments) {
        return sent(created, payments).getLast();
    }

    /** With no key, and at this time. */
    private static Stored savedEarlier(String time, Transfer it) {
        long micros = last(time, OTHER).timeMicros();
        return Stored.withNoKey(
                new Transfer(it.id(), it.payer(), it.payee(), it.amountMinor(), micros, false, it.payeeCountry()));
    }
}
