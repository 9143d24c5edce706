package ringwatch.serve.iso;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.Sought;

/** Public messages, each against the payment that it is about, or that it only resembles. */
@Tag("samples")
class FollowUpSamplesTest {
    private static final Path SAMPLES = Path.of("../shared/samples");

    @ParameterizedTest
    @CsvSource({
        "pacs004-v10-fedwire-after-recall, followups/original-pacs008-v08-fedwire, USD, true",
        "pacs004-v09-cbpr-charges, pacs008/v12-cbpr-later-rejected, USD, true",
        "camt056-v01-sepa, pacs008/v02-sepa-single, EUR, true",
        "camt056-v11-cbpr-envelope, pacs008/v12-cbpr-later-rejected, USD, false",
        "camt056-v08-rtp-prefixed, pacs008/v08-rtp-prefixed, USD, false",
        "pacs002-v16-group-and-tx, pacs008/v08-fedwire, USD, false"
    })
    void matchesItsOwnPaymentAndNoOther(String name, String payment, Currency currency, boolean matches)
            throws IOException {
        var followUp = read(name);
        var parser = new EventParser(currency, ZoneOffset.UTC);
        var saved = new ArrayList<Transfer>();
        Pacs008Reader.read(
                new ByteArrayInputStream(Files.readAllBytes(SAMPLES.resolve(payment + ".xml"))),
                parser,
                item -> saved.add(((Transaction) item).identify(parser.transfer(item), parser, "")));
        var id = saved.getFirst().id();
        var sought = followUp.soughtIn(Messages.context(List.of(""), currency)).orElseThrow();

        assertThat(sought.ids().contains(id)
                        && sought.among(saved.subList(0, 1), Map.of()).equals(new Sought.Choice.One(id)))
                .isEqualTo(matches);
    }

    @ParameterizedTest
    @CsvSource({
        "pacs002-v10-fedwire-reject, USD, REJECTED 0 E433",
        "pacs002-v12-settled, USD, SETTLED 0",
        "pacs002-v16-group-and-tx, USD, ",
        "pacs004-v02-sepa-after-recall, EUR, RETURNED 10000 FOCR",
        "pacs004-v09-cbpr-charges, USD, RETURNED 13648000 AC04",
        "pacs004-v09-request-payload, EUR, RETURNED 100000 AC04",
        "pacs004-v10-fedwire-after-recall, USD, RETURNED 44691578 FOCR",
        "pacs004-v14-txid, EUR, RETURNED 500000 AC04",
        "camt056-v01-sepa, EUR, "
    })
    void tellsItsOutcome(String name, Currency currency, @Nullable String expected) throws IOException {
        assertThat(read(name)
                        .outcome(Messages.context(List.of(""), currency))
                        .map(wish -> (wish.kind() + " " + wish.amountMinor() + " " + wish.reason()).strip()))
                .isEqualTo(Optional.ofNullable(expected));
    }

    @ParameterizedTest
    @ValueSource(strings = {"pacs002-v03-group-reject-cdata", "camt056-v11-end-to-end-only"})
    void findsNothingByAMessagesIdOrAnEndToEndId(String name) throws IOException {
        var context = Messages.context(List.of(""), Currency.getInstance("EUR"));

        assertThat(read(name).soughtIn(context)).isEmpty();
        assertThat(read(name).bulk(context)).isEmpty();
        assertThat(read(name).obstacle()).contains("neither OrgnlUETR nor OrgnlTxId");
    }

    private static FollowUp read(String name) throws IOException {
        var all = new ArrayList<FollowUp>();
        FollowUpReader.read(
                new ByteArrayInputStream(Files.readAllBytes(SAMPLES.resolve("followups/" + name + ".xml"))), all::add);
        assertThat(all).hasSize(1);
        return all.getFirst();
    }
}
