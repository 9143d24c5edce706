package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.pipeline.check.Graded;

/** Of paths that are equally strong, an alert shows the payee's own transfer with a mule. */
class OwnTransferFirstTest extends MuleStory {
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void oneWithAFlaggedHubGoesBeforeTwoStepsInMemory(int otherPayments) {
        manyPay("BIG");
        IntStream.range(0, otherPayments).forEach(i -> pay("CUSTOMER" + i, "BIG7"));
        pay("FRIEND", "SMALL");
        flag("BIG", Flag.MULE);
        flag("SMALL", Flag.MULE);
        graph.settle();

        assertThat(judge(pay("FRIEND", "BIG7")).map(Evidence::accounts)).contains(names("BIG7", "BIG"));
    }

    @Test
    void aStrongOneGoesBeforeASharedCustomer() {
        graph.save(Graded.change(Graded.DEFAULTS));
        own("PAYEE", "C");
        own("SIBLING", "C");
        pay("PAYEE", "PAID");
        flag("SIBLING", Flag.MULE);
        flag("PAID", Flag.MULE);
        graph.settle();

        assertThat(judge(pay("A", "PAYEE")).map(Evidence::accounts)).contains(names("PAYEE", "PAID"));
    }
}
