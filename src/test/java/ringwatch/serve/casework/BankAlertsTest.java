package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Alert;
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

    @Test
    void aReportCarriesOnlyTheArrivalsThatItsReaderMaySee() {
        var north = new Alert.Arrival("north", Name.of("N"), 5, 7);
        long before = report("B", north, new Alert.Arrival("east", Name.of("E"), 5, 7));

        assertThat(hubsAlerts("north", before)).flatMap(Alert::arrivals).containsExactly(north);
        assertThat(hubsAlerts(BankAlerts.NO_BANK, before)).singleElement().returns(List.of(), Alert::arrivals);
        assertThat(office.<List<Alert>>await(done -> office.readers.archive.askAlerts(
                        office.reads, List.of(office.standing(Name.of("R"), 0).file()), done)))
                .singleElement()
                .returns(List.of(), Alert::arrivals);
    }

    @Test
    void aBankSeesThePaymentThatBroughtMoneyBackToTheReportedPayee() {
        long before = report(
                "OWN",
                new Alert.Arrival("south", Name.of("OWN"), 1, 1),
                new Alert.Arrival("south", Name.of("OWN"), 5, 7));

        Read<Page<BankAlerts.Item>> read = office.await(done -> office.readers.bankAlerts.page(
                office.reads, "south", "south", before, 10, office.moment(), () -> false, done));

        assertThat(((Read.Found<Page<BankAlerts.Item>>) read).value().items())
                .flatMap(BankAlerts.Item::legs)
                .extracting(BankAlerts.Leg::amountMinor)
                .containsExactly(1L, 5L);
    }

    /** Gives the cursor in front of it. */
    private long report(String payee, Alert.Arrival... arrivals) {
        var transfer = office.standing(office.timeout("R", payee), 0).file().transfer();
        var alert = Alert.ofReport(transfer, office.position, true).with(List.of(arrivals));
        office.facts.write(office.factsOf(alert.raisedAs(++office.alerts, office.position, 1), true));
        return office.alerts - 1;
    }

    private List<Alert> hubsAlerts(String arrivalsAt, long after) {
        Read<Page<Alert>> read = office.await(
                done -> office.readers.bankAlerts.strong(office.reads, arrivalsAt, after, 10, office.moment(), done));
        return ((Read.Found<Page<Alert>>) read).value().items();
    }

    private static void assertThatItHasTheAlert(Read<Page<BankAlerts.Item>> read) {
        assertThat(((Read.Found<Page<BankAlerts.Item>>) read).value().items())
                .flatMap(BankAlerts.Item::accounts)
                .containsExactly(Name.of("OWN"));
    }

    private Read<Page<BankAlerts.Item>> firstPage(String bank, boolean timeIsUp) {
        return office.await(done ->
                office.readers.bankAlerts.page(office.reads, bank, bank, 0, 10, office.moment(), () -> timeIsUp, done));
    }
}
