package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.serve.casework.FormerBanks;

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

    private List<String> banksAfter(Event... events) {
        var host = cluster.leader();
        boolean[] isAnswered = {false};
        host.call(service -> service.intake().save(host.amendment(List.of(events))), _ -> isAnswered[0] = true);
        cluster.runUntil("it is answered", () -> isAnswered[0]);
        return cluster.ask(service -> service.casework().banks());
    }
}
