package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results.Page;
import ringwatch.store.MemoryFacts;

class BankAlertsTest {
    private final Office office = new Office(1, 4, new MemoryFacts());

    @BeforeEach
    void oneOwnAlertFollowsManyOfOtherBanks() {
        office.save(new Event.Account(Name.of("OWN"), null, "south", null));
        var transfer = office.timeout("T");
        IntStream.range(0, 12_000).forEach(i -> office.alert(transfer, Reason.MULE, "OTHER" + i, 1));
        office.alert(transfer, Reason.MULE, "OWN", 1);
    }

    @Test
    void noEmptyPageComesBeforeIt() {
        assertThatItHasTheAlert(firstPage("south", false));
    }

    @Test
    void aSearchThatRunsOutOfTimeGivesNoPageAndTheNextGoesOn() {
        var reads = Stream.generate(() -> firstPage("south", true)).limit(13).toList();

        assertThat(reads.subList(0, 12)).allMatch(Read.Unavailable.class::isInstance);
        assertThatItHasTheAlert(reads.getLast());
    }

    @Test
    void anotherBanksSearchSkipsNothing() {
        IntStream.range(0, 2000).forEach(i -> office.alert(Name.of("T"), Reason.MULE, "LATER" + i, 1));
        IntStream.range(0, 14).forEach(_ -> firstPage("north", true));

        assertThat(firstPage("north", true)).isEqualTo(new Read.Found<>(new Page<>(List.of(), office.alerts)));
        assertThatItHasTheAlert(firstPage("south", false));
    }

    private static void assertThatItHasTheAlert(Read<Page<BankAlerts.Item>> read) {
        assertThat(((Read.Found<Page<BankAlerts.Item>>) read).value().items())
                .flatMap(BankAlerts.Item::accounts)
                .containsExactly(Name.of("OWN"));
    }

    private Read<Page<BankAlerts.Item>> firstPage(String bank, boolean timeIsUp) {
        return office.await(done ->
                office.readers.bankAlerts.page(office.reads, bank, 0, 10, office.moment(), () -> timeIsUp, done));
    }
}
