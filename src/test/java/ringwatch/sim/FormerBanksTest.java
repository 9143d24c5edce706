package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.BankNotes;
import ringwatch.serve.ApprovalAnswer;
import ringwatch.serve.casework.History;

/** The banks whose prefixes a search tries. */
class FormerBanksTest {
    private static final Event GRANTED = new Event.TokenGranted(new Grant("hash", "north", Grant.Role.BANK));
    private static final Event REVOKED = new Event.TokenRevoked("hash");

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @Test
    void aBankIsTriedBeforeAndAfterItsLastTokenIsRevoked() {
        assertThat(banksAfter(GRANTED)).containsExactly("north");
        assertThat(banksAfter(REVOKED, BankNotes.of("north", "admin", 1))).containsExactly("north");
    }

    @Test
    void aBankCostsOneNoteHoweverManyTokensItHasHad() {
        var notes = IntStream.range(0, 3000).mapToObj(i -> BankNotes.of("bank" + i % 2, "admin", i));
        assertThat(banksAfter(notes.toArray(Event[]::new))).containsExactly("bank0", "bank1");
        assertThat(banksAfter(BankNotes.of("north", "admin", 1))).containsExactly("bank0", "bank1", "north");

        List<History> read = cluster.ask(service -> service.casework()
                .histories(List.of(new Precondition.Thing.Actions(Action.Target.ACCOUNT, Name.of("former banks")))));
        assertThat(read.getFirst().entries()).hasSize(3);
    }

    /** As if the node died between the approval and the note. */
    @Test
    void anApprovalAloneKeepsABankKnown() {
        var staff = new Staff(cluster);
        var eve = staff.hire("eve", Grant.Role.ADMIN);
        var ada = guardingAdmin(staff);
        var grant = new Grant("hash", "north", Grant.Role.BANK)
                .expiringAt(cluster.leader().wallMicros() + 5_000_000);
        staff.save(ada, new Event.TokenGranted(grant));
        assertThat(staff.answer(eve, staff.waiting().getFirst(), true)).isInstanceOf(ApprovalAnswer.Fate.Counted.class);
        assertThat(banks(cluster)).containsExactly("north");

        cluster.runFor(ofSeconds(10));
        staff.hire("later", Grant.Role.ADMIN);

        assertThat(banks(cluster)).as("after its expiry").containsExactly("north");
    }

    /** That release saved the note beside the request. */
    @Test
    @KnownBug(value = "A name whose token was declined under 0.4.0 stays a bank", failsWith = "after the decline")
    void aTokenThatWasDeclinedInFormat6MakesNoBank() {
        var old = SimulatedCluster.inFormat(6, 1);
        var staff = new Staff(old);
        var eve = staff.hire("eve", Grant.Role.ADMIN);
        staff.save(guardingAdmin(staff), GRANTED, BankNotes.of("north", "ada", 1));
        assertThat(staff.answer(eve, staff.waiting().getFirst(), false))
                .isInstanceOf(ApprovalAnswer.Fate.Counted.class);

        old.ask(node -> node.controls().raiseFormat());

        assertThat(banks(old)).as("after the decline").isEmpty();
    }

    private static Grant guardingAdmin(Staff staff) {
        var ada = staff.hire("ada", Grant.Role.ADMIN);
        staff.save(ada, Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
        return ada;
    }

    private static List<String> banks(SimulatedCluster of) {
        return of.ask(service -> service.casework().lookups().banks());
    }

    private List<String> banksAfter(Event... events) {
        var host = cluster.leader();
        boolean[] isAnswered = {false};
        host.call(service -> service.intake().save(host.amendment(List.of(events))), _ -> isAnswered[0] = true);
        cluster.runUntil("it is answered", () -> isAnswered[0]);
        return banks(cluster);
    }
}
