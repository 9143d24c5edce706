package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.check.mule.MuleChecks;

class MuleLegsTest {
    /** With so much slack the filter is never built anew, which would read the hub once more. */
    private static final Thresholds LIMITS =
            new Thresholds(100, 10_000, 100, 100, 64, 64, 0, 1 << 30, 1 << 30, 2, 10, 1 << 30);

    private static final Name HUB = Name.of("HUB");
    private static final int PAYERS = 5_000;

    private final OneProcessGraph graph = new OneProcessGraph(new Keys(1, 8), 1);
    private final MuleCheck check = graph.start(MuleChecks.alone(
            graph.keys(), graph.edges(), graph.facts(), () -> graph, LIMITS, Optional.empty(), Turns.UNCOUNTED));
    private int transfers;

    /** The hub grows between its flags, so its second sketch has another size, and errs about other keys. */
    @Test
    void aHubThatIsFlaggedAgainKeepsANewNeighbourThatItsOldSketchClaimedByChance() {
        IntStream.range(0, PAYERS).forEach(i -> pay(payer(i), HUB));
        graph.save(new Event.Flagged(HUB, Flag.MULE, false));
        graph.settle();
        var strangers = claimedByChance(5);

        graph.save(new Event.Flagged(HUB, Flag.MULE, true));
        IntStream.range(PAYERS, 2 * PAYERS).forEach(i -> pay(payer(i), HUB));
        graph.save(new Event.Flagged(HUB, Flag.MULE, false));
        for (var stranger : strangers) {
            graph.announce();
            graph.background().runRound();
            pay(stranger, HUB);
        }
        graph.settle();

        assertThat(strangers).allSatisfy(stranger -> {
            var payee = Name.of("FRIEND" + stranger);
            assertThat(graph.judge(check, graph.subjectOf(pay(stranger, payee))).map(Evidence::accounts))
                    .contains(List.of(payee, stranger, HUB));
        });
    }

    private List<Name> claimedByChance(int count) {
        var sketch = new Sketch(Sketch.wordsFor(PAYERS));
        IntStream.range(0, PAYERS).forEach(i -> sketch.add(graph.keys().key(payer(i))));
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Name.of("STRANGER" + i))
                .filter(name -> sketch.mayHave(graph.keys().key(name)))
                .limit(count)
                .toList();
    }

    private static Name payer(int number) {
        return Name.of("PAYER" + number);
    }

    private Saved pay(Name payer, Name payee) {
        transfers++;
        return graph.save(
                new Event.Live(new Transfer(Name.of("T" + transfers), payer, payee, 100, transfers, false, null)));
    }
}
