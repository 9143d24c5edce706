package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Fingerprint;
import ringwatch.serve.casework.Duplicates;
import ringwatch.serve.casework.Sought;

class FollowUpTest {
    @Test
    void aLineThatWaitsHoldsNothingForEachBank() {
        var xml = "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlTxId>T</OrgnlTxId></TxInfAndSts></FIToFIPmtStsRpt>";
        var read = new ArrayList<FollowUp>();
        FollowUpReader.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), read::add);
        var banks = IntStream.range(0, 100_000).mapToObj(i -> "bank" + i + ":").toList();
        var context = Messages.context(banks, Currency.getInstance("EUR"));
        var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        assertThat(read.getFirst().soughtIn(context).orElseThrow().ids()).hasSize(2 * banks.size());

        long before = thread.getCurrentThreadAllocatedBytes();
        var _ = read.getFirst().soughtIn(context);

        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(banks.size());
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            <Prtry>E004</Prtry>, '',                                    UNKNOWN_CODE
            <Prtry>E004</Prtry>, <AddtlInf>Already received</AddtlInf>, UNKNOWN_CODE
            <Prtry>DUPE</Prtry>, '',                                    UNKNOWN_CODE
            <Prtry>AC04</Prtry>, '',                                    NONE
            <Cd>ARDT</Cd>,       '',                                    COPY
            <Cd>DUPE</Cd>,       '',                                    UNKNOWN_CODE
            <Cd>XT77</Cd>,       '',                                    UNKNOWN_CODE
            <Cd>NARR</Cd></Rsn></StsRsnInf><StsRsnInf><Rsn><Prtry>E004</Prtry>, '', UNKNOWN_CODE
            <Cd>FOCR</Cd>,       '',                                    NONE
            <Prtry>E004</Prtry>, <AddtlInf>Duplicate</AddtlInf>,        COPY
            <Cd>AC04</Cd>,       <AddtlInf>Account closed</AddtlInf>,   NONE
            """)
    void noExplanationVouchesForASchemesOwnCodeUntilItsCodesForADuplicateAreKnown(
            String code, String explanation, Duplicates.Sign sign) {
        var xml = "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlTxId>T</OrgnlTxId><TxSts>RJCT</TxSts><StsRsnInf><Rsn>" + code
                + "</Rsn>" + explanation + "</StsRsnInf></TxInfAndSts></FIToFIPmtStsRpt>";
        var read = new ArrayList<FollowUp>();
        FollowUpReader.read(new ByteArrayInputStream(xml.getBytes(UTF_8)), read::add);
        var unset = new FollowUp.Context(
                new IdSpaces(List.of(""), List.of()),
                Currency.getInstance("EUR"),
                ZoneOffset.UTC,
                new Duplicates(null));

        assertThat(read.getFirst().outcome(unset).orElseThrow().ofCopy()).isEqualTo(sign);
    }

    @ParameterizedTest
    @CsvSource({"INV-1, true", "INV-2, false"})
    void comparesTheEndToEndIdThatFormat3Stored(String stated, boolean agrees) {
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
                        .soughtIn(Messages.context(List.of(""), Currency.getInstance("EUR")))
                        .orElseThrow()
                        .among(List.of(old), Map.of()))
                .isEqualTo(agrees ? new Sought.Choice.One(old.id()) : Sought.Choice.None.hasAnother("end-to-end id"));
    }
}
