package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Currency;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Fingerprint;

class FollowUpTest {
    @ParameterizedTest
    @CsvSource({"INV-1, GOOD", "INV-2, NONE"})
    void comparesTheEndToEndIdThatFormat3Stored(String stated, FollowUp.Fit expected) {
        var payment = Messages.transfers(
                        Messages.document("M", Messages.transaction("T", "5").replace("NOTPROVIDED", "INV-1")))
                .getFirst();
        var old = payment.with(
                new Fingerprint(Fingerprint.Kind.KEY_ALONE, payment.print().key(), 0, 0, 0, 0), payment.asRead());
        var xml = "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlEndToEndId>" + stated
                + "</OrgnlEndToEndId><OrgnlTxId>T</OrgnlTxId></TxInfAndSts></FIToFIPmtStsRpt>";
        var read = new ArrayList<FollowUp>();
        FollowUpReader.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), read::add);

        assertThat(read.getFirst()
                        .fitness(Currency.getInstance("EUR"), _ -> true)
                        .apply(old, "T"))
                .isEqualTo(expected);
    }
}
