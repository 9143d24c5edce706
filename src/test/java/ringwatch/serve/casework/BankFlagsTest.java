package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.store.MemoryFacts;

class BankFlagsTest {
    private final Office office = new Office(1, 4, new MemoryFacts());

    @Test
    void aLargeAccountIsLeftToTheHubWhicheverWayItsMoneyRuns() {
        open("BELOW", "AT", "PAYROLL");
        office.legs("P", "BELOW", BankFlags.LARGE_TRANSFERS - 1);
        office.legs("P", "AT", BankFlags.LARGE_TRANSFERS - 1);
        office.legs("AT", "P", 1);
        office.legs("PAYROLL", "P", BankFlags.LARGE_TRANSFERS + 1);

        assertThat(flagsOf("BELOW", "AT", "PAYROLL").allowed()).containsExactly(Name.of("BELOW"));
    }

    @Test
    void soIsAnExemptOneEvenIfItBecomesThatMeanwhile() {
        open("SHOP", "PLAIN");
        office.flag("SHOP", Flag.EXEMPT_ACCOUNT, false);
        office.legs("SHOP", "PLAIN", 1);

        var flags = flagsOf("SHOP", "PLAIN");

        assertThat(flags.allowed()).containsExactly(Name.of("PLAIN"));
        assertThat(flags.premise().reads())
                .contains(new Precondition.Thing.Row(new Event.Flagged(Name.of("PLAIN"), Flag.EXEMPT_ACCOUNT, true)));
    }

    @Test
    void aFlagThatStandsCanBeSentAgainWhateverTheAccountHasBecome() {
        open("GROWN");
        office.flag("GROWN");
        office.flag("NOBODYS");
        office.flag("GROWN", Flag.EXEMPT_ACCOUNT, false);
        office.legs("P", "GROWN", BankFlags.LARGE_TRANSFERS);

        assertThat(flagsOf("GROWN", "NOBODYS").allowed()).containsExactly(Name.of("GROWN"));
    }

    private void open(String... accounts) {
        List.of(accounts).forEach(account -> office.save(new Event.Account(Name.of(account), null, "north", null)));
    }

    private BankFlags flagsOf(String... accounts) {
        var names = Stream.of(accounts).map(Name::of).toList();
        return office.await(done -> BankFlags.read(office.keys, office.reads, "north", names, office.moment(), done));
    }
}
