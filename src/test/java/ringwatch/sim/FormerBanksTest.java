package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.serve.casework.FormerBanks;
import ringwatch.serve.casework.History;

/** The banks whose prefixes a search tries. */
class FormerBanksTest {
    private static final Event GRANTED = new Event.TokenGranted(new Grant("hash", "north", Grant.Role.BANK));
    private static final Event REVOKED = new Event.TokenRevoked("hash");

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void aBankIsTriedBeforeAndAfterItsLastTokenIsRevoked() {
        assertThat(banksAfter(GRANTED)).containsExactly("north");
        assertThat(banksAfter(REVOKED, FormerBanks.note("north", "admin", 1))).containsExactly("north");
    }

    @Test
    void aBankCostsOneNoteHoweverManyTokensItHasHad() {
        var notes = IntStream.range(0, 3000).mapToObj(i -> FormerBanks.note("bank" + i % 2, "admin", i));
        assertThat(banksAfter(notes.toArray(Event[]::new))).containsExactly("bank0", "bank1");
        assertThat(banksAfter(FormerBanks.note("north", "admin", 1))).containsExactly("bank0", "bank1", "north");

        List<History> read = cluster.ask(service -> service.casework()
                .histories(List.of(new Precondition.Thing.Actions(Action.Target.ACCOUNT, Name.of("former banks")))));
        assertThat(read.getFirst().entries()).hasSize(3);
    }

    private List<String> banksAfter(Event... events) {
        var host = cluster.leader();
        boolean[] isAnswered = {false};
        host.call(service -> service.intake().save(host.amendment(List.of(events))), _ -> isAnswered[0] = true);
        cluster.runUntil("it is answered", () -> isAnswered[0]);
        return cluster.ask(service -> service.casework().lookups().banks());
    }
}
