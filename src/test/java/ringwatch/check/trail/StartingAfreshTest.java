package ringwatch.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.cluster.Question;
import ringwatch.cluster.Reads;
import ringwatch.cluster.Tenant;
import ringwatch.model.Evidence;

final class StartingAfreshTest {
    private static final int CROWD = 20_000;

    private final Bank bank = new Bank();
    private final Set<Tenant.Size> waitedAs = EnumSet.noneOf(Tenant.Size.class);

    /** A node that has no room free when a search first asks for one of a size. */
    private final Reads crowdedNode = new Reads() {
        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            bank.graph.reads().ask(shard, question, then);
        }

        @Override
        public void slowly(Consumer<Reads> rest) {
            bank.graph.reads().slowly(_ -> rest.accept(this));
        }

        @Override
        public void inRoom(Tenant tenant, Tenant.Size size, Consumer<Reads> rest, Consumer<Reads> afresh) {
            slowly(waitedAs.add(size) ? afresh : rest);
        }
    };

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void searchThatHadToWaitForRoomsEndsWithTheRightAnswer(boolean hasRing) {
        for (int i = 0; i < CROWD; i++) {
            bank.pay("V", "PAYEE" + i, 100, i);
            bank.pay("PAYER" + i, "U", 100, 2 * CROWD + i);
        }
        bank.pay("PAYEE" + (CROWD - 1), hasRing ? "PAYER0" : "STRANGER", 100, CROWD);
        var subject = bank.pay("U", "V", 100, 3 * CROWD);
        bank.graph.announce();
        List<Optional<Evidence>> verdicts = new ArrayList<>();

        bank.rings.judge(subject, crowdedNode, verdicts::add);
        while (bank.graph.reads().runRound()) {
            assertThat(verdicts).hasSizeLessThan(2);
        }

        assertThat(waitedAs).containsExactly(Tenant.Size.SMALL, Tenant.Size.LARGE);
        assertThat(verdicts).singleElement().matches(verdict -> verdict.isPresent() == hasRing);
    }
}
