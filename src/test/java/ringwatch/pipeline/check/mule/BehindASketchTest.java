package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.Thresholds;

/** A flagged hub's sketch lets an exempt provider through, which has paid a shop many times. */
class BehindASketchTest {
    private static final Thresholds LIMITS =
            new Thresholds(100, 100_000, 200, 100, 512, 64, 0, 10, 1 << 30, 2, 10, 1 << 30);
    private static final int MANY = 5_000;
    private static final int KEY_BITS = 20;

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, 8, KEY_BITS), 1);
    private final MuleCheck check = graph.start(MuleChecks.alone(
            graph.keys(), graph.edges(), graph.facts(), () -> graph, LIMITS, Optional.empty(), Turns.UNCOUNTED));
    private int transfers;

    @BeforeEach
    void makeAHub() {
        IntStream.range(0, 300).forEach(i -> pay("VICTIM" + i, "MULE"));
        graph.save(new Event.Flagged(Name.of("PROVIDER"), Flag.EXEMPT_ACCOUNT, false));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MANY})
    void itsTransfersAreNotReadAgainForEachPayment(int withTheMule) {
        IntStream.range(0, withTheMule).forEach(_ -> pay("MULE", "PROVIDER"));
        flagAndPayTheShop();
        assertThat(judgeAPaymentToTheShop()).isEmpty();
        pay("MULE", "PROVIDER");

        long before = graph.reads().questions();
        assertThat(judgeAPaymentToTheShop()).isEmpty();
        assertThat(graph.reads().questions() - before).isLessThan(50);
    }

    @Test
    void anotherAccountWithItsKeyIsStillFound() {
        var twin = twinOf("PROVIDER");
        pay(twin, "SHOP");
        pay(twin, "MULE");
        IntStream.range(0, 1_000).forEach(_ -> pay("MULE", "PROVIDER"));
        flagAndPayTheShop();

        assertThat(judgeAPaymentToTheShop()).isPresent();
        assertThat(judgeAPaymentToTheShop()).isPresent();
    }

    @Test
    void alsoIfItMeetsTheMuleAfterTheKeyWasCleared() {
        var twin = twinOf("PROVIDER");
        pay(twin, "SHOP");
        pay("MULE", "PROVIDER");
        flagAndPayTheShop();
        assertThat(judgeAPaymentToTheShop()).isEmpty();

        pay(twin, "MULE");

        assertThat(judgeAPaymentToTheShop()).isPresent();
    }

    private void flagAndPayTheShop() {
        IntStream.range(0, MANY).forEach(_ -> pay("PROVIDER", "SHOP"));
        graph.save(new Event.Flagged(Name.of("MULE"), Flag.MULE, false));
        graph.settle();
    }

    private String twinOf(String account) {
        long key = graph.keys().key(Name.of(account));
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "TWIN" + i)
                .filter(name -> graph.keys().key(Name.of(name)) == key)
                .findFirst()
                .orElseThrow();
    }

    private Optional<Evidence> judgeAPaymentToTheShop() {
        return graph.judge(check, pay("BUYER", "SHOP"));
    }

    private Subject pay(String payer, String payee) {
        transfers++;
        var transfer =
                new Transfer(Name.of("T" + transfers), Name.of(payer), Name.of(payee), 100, transfers, false, null);
        return graph.subjectOf(graph.save(new Event.Live(transfer)));
    }
}
