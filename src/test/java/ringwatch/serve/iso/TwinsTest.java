package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Pacs008ReaderTest.PARSER;
import static ringwatch.serve.iso.Pacs008ReaderTest.read;
import static ringwatch.serve.iso.Stored.stored;
import static ringwatch.serve.iso.Stored.withNoKey;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Transfer;

/** Messages whose payments have one amount and one pair of accounts, and any mix of ids and times. */
class TwinsTest {
    private static final int SEEDS = 3000;
    private static final String OWN_TIME = "<AccptncDtTm>[^<]*</AccptncDtTm>";

    /** An empty text is an element that is left out. */
    private record Payment(String uetr, String txId, String endToEnd, String ownTime) {
        static Payment any(Random random) {
            return new Payment(
                    oneOf(random, "", "", "X"),
                    oneOf(random, "", "X", "X", "Y", "M:2"),
                    oneOf(random, "E1", "E1", "NOTPROVIDED"),
                    oneOf(random, "", "", "", "00", "00.000001", "00.004", "00.009999", "00.01", "30"));
        }

        String xml() {
            var accepted = ownTime.isEmpty() ? "" : "<AccptncDtTm>2027-01-05T10:00:" + ownTime + "Z</AccptncDtTm>";
            return transaction(txId, "900")
                    .replace("NOTPROVIDED", endToEnd)
                    .replace("</PmtId>", "<UETR>" + uetr + "</UETR></PmtId>" + accepted);
        }

        boolean hasId() {
            return !uetr.isEmpty() || !txId.isEmpty();
        }
    }

    @Test
    void noSavedTransferAnswersTwoPaymentsOfAMessage() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            var payments = somePayments(random);
            var message = sent(payments);
            var candidates = Stream.concat(message.stream(), sent(somePayments(random)).stream())
                    .flatMap(it -> Stream.of(stored(it), withNoKey(it), Stored.asJson(it)));

            for (var saved : candidates.toList()) {
                assertThat(answered(payments, message, saved))
                        .as("seed %d: %s against %s", seed, payments, saved)
                        .hasSizeLessThan(2);
            }
        }
    }

    @Test
    void aSavedPaymentGetsItsRowInTheWholeMessageAndAlone() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var payments = somePayments(new Random(seed));
            var message = sent(payments);
            var ids = message.stream().map(Transfer::id).toList();

            for (int i = 0; i < message.size(); i++) {
                var it = message.get(i);
                var story = "seed " + seed + ": number " + i + " of " + payments;
                assertThat(stored(it).answers(it)).as(story).isTrue();
                if (ids.indexOf(it.id()) == i) {
                    var alone = payments.get(i).hasId() ? alone(payments.get(i)) : it;
                    assertThat(List.of(it, alone))
                            .as(story)
                            .allMatch(again ->
                                    stored(it).answers(again) && withNoKey(it).answers(again));
                }
            }
        }
    }

    @Test
    void aPaymentWithItsOwnTimeAndOneWithoutAreTwoInAnyOrderAndAlone() {
        for (var uetr : List.of("", "U")) {
            var timed = new Payment(uetr, "X", "E1", "00.004");
            var plain = new Payment(uetr, "X", "E1", "");
            var saved = stored(alone(timed));

            assertThat(sent(List.of(timed, plain))).map(it -> saved.answers(it)).containsExactly(true, false);
            assertThat(sent(List.of(plain, timed))).map(it -> saved.answers(it)).containsExactly(false, true);
            assertThat(saved.answers(alone(plain))).isFalse();
        }
    }

    @Test
    void aTransferWithNoKeyIsNotLostToAPaymentThatCannotBeIt() {
        var plain = new Payment("", "X", "E1", "");
        var saved = withNoKey(alone(plain));

        assertThat(sent(List.of(new Payment("", "X", "E1", "00.01"), plain)))
                .map(it -> saved.answers(it))
                .containsExactly(false, true);
    }

    @Test
    void aUetrMayBeSentAgainUnderANewTxIdButNotUnderTwo() {
        var first = new Payment("U", "X", "E1", "");
        var second = new Payment("U", "Y", "E1", "");
        var saved = stored(alone(first));

        assertThat(saved.answers(alone(second))).isTrue();
        assertThat(sent(List.of(first, second, first, second)))
                .map(it -> saved.answers(it))
                .containsExactly(true, false, true, false);
    }

    @Test
    void noSavedTransferAnswersTwoPaymentsOfVersion13() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            var payments = somePayments(random);
            var message = sentAs13(payments);
            var readEarlier = read(document(payments).replaceAll(OWN_TIME, ""));
            var candidates = Stream.of(message, readEarlier, sentAs13(somePayments(random)))
                    .flatMap(List::stream)
                    .flatMap(it -> Stream.of(stored(it), withNoKey(it), Stored.asJson(it)));

            for (var saved : candidates.toList()) {
                assertThat(answered(payments, message, saved))
                        .as("seed %d: %s against %s", seed, payments, saved)
                        .hasSizeLessThan(2);
            }
            var ids = message.stream().map(Transfer::id).toList();
            for (var id : ids) {
                int first = ids.indexOf(id);
                assertThat(withNoKey(readEarlier.get(first)).answers(message.get(first)))
                        .as("seed %d: number %d of %s", seed, first, payments)
                        .isTrue();
            }
        }
    }

    @Test
    void aSurveyChangesNoPayment() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var payments = somePayments(new Random(seed));
            var xml = seed % 2 == 0 ? document(payments) : as13(document(payments));
            var surveyed = new ArrayList<Transfer>();
            Pacs008Reader.read(
                    stream(xml),
                    PARSER,
                    Pacs008Reader.survey(stream(xml), PARSER),
                    it -> surveyed.add(Messages.transfer(it)));

            assertThat(surveyed).as("seed %d", seed).isEqualTo(read(xml));
        }
    }

    @Test
    void afterASurveyOnlyEqualPaymentsAreRemembered() {
        var xml = Messages.document(
                "M", transaction("A", "1"), transaction("B", "1"), transaction("A", "2"), transaction("A", "1"));
        var mayRecur = Pacs008Reader.survey(stream(xml), PARSER);
        var hashes = new ArrayList<Integer>();
        Pacs008Reader.read(stream(xml), PARSER, hashes::add, _ -> {});

        assertThat(hashes).map(mayRecur::test).containsExactly(true, false, false, true);
    }

    private static InputStream stream(String xml) {
        return new ByteArrayInputStream(xml.getBytes(UTF_8));
    }

    private static String as13(String xml) {
        return xml.replaceAll(OWN_TIME, "<AddtlDtTm>$0</AddtlDtTm>");
    }

    /** Exact copies under a UETR are one payment. */
    private static List<Object> answered(List<Payment> payments, List<Transfer> message, Stored saved) {
        return IntStream.range(0, message.size())
                .filter(i -> saved.answers(message.get(i)))
                .<Object>mapToObj(i -> payments.get(i).uetr.isEmpty() ? i : payments.get(i))
                .distinct()
                .toList();
    }

    private static List<Payment> somePayments(Random random) {
        return Stream.generate(() -> Payment.any(random))
                .limit(random.nextInt(2, 7))
                .toList();
    }

    private static List<Transfer> sent(List<Payment> payments) {
        return read(document(payments));
    }

    private static List<Transfer> sentAs13(List<Payment> payments) {
        return read(as13(document(payments)));
    }

    private static String document(List<Payment> payments) {
        return Messages.document("M", payments.stream().map(Payment::xml).toArray(String[]::new));
    }

    private static Transfer alone(Payment payment) {
        return sent(List.of(payment)).getFirst();
    }

    private static String oneOf(Random random, String... texts) {
        return texts[random.nextInt(texts.length)];
    }
}
