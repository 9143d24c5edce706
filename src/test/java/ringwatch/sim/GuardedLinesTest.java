package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Guarded;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SenderView;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.ApprovalAnswer;
import ringwatch.serve.ChangeRequest;
import ringwatch.serve.ChangeRequest.Fate;

/** Requests of several lines, of which some need a second approval. */
class GuardedLinesTest {
    private static final Fate REPLACED = refused("a later line has another row for this account");

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);
    private final Grant ada = staff.hire("ada", Grant.Role.ADMIN);
    private final Grant eve = staff.hire("eve", Grant.Role.ADMIN);

    @BeforeEach
    void askForASecondName() {
        staff.save(ada, ownedBy("mo"), Staff.rule(Rules.Field.SECOND_APPROVAL_FROM, 1000));
    }

    @Test
    void aRowThatALaterLineTakesBackDoesNotWait() {
        var fates = send(List.of(ownedBy("slip"), ownedBy("mo")));

        assertThat(fates.getFirst()).isEqualTo(REPLACED);
        assertThat(fates.getLast()).isInstanceOf(Fate.Saved.class);
        assertThat(staff.waiting()).isEmpty();
    }

    @Test
    void ofSeveralRowsForAnAccountOnlyTheLastWaits() {
        var fates = send(List.of(ownedBy("slip"), ownedBy("mo"), ownedBy("heir")));

        assertThat(fates).startsWith(REPLACED, REPLACED);
        assertThat(staff.waiting())
                .extracting(ApprovalRequest::change)
                .containsExactly(new Guarded.Data(ownedBy("heir")));
        assertThat(staff.answer(eve, staff.waiting().getFirst(), true)).isInstanceOf(ApprovalAnswer.Fate.Counted.class);
    }

    @Test
    void moreRemovalsThanCanWaitRefuseNoRowBesideThem() {
        var lines = new ArrayList<Event>();
        for (int i = 0; i < 1003; i++) {
            lines.add(new Event.Identifier(Name.of("c" + i), Name.of("device:d" + i), i > 0 && i < 1002));
        }

        var fates = send(lines);

        assertThat(List.of(fates.getFirst(), fates.getLast())).hasOnlyElementsOfType(Fate.Saved.class);
        assertThat(fates.subList(1, 1002))
                .containsOnly(refused("at most 1000 changes of one name can wait for a second approval"));
        assertThat(staff.waiting()).isEmpty();
    }

    private List<Fate> send(List<Event> lines) {
        var view = SenderView.at(staff.read(node -> node.results().endOfLog()));
        ChangeRequest.Result result = staff.await(then -> staff.keepTrying(
                (host, node) -> {
                    host.observer.accept(new Seen.Sent(lines, null));
                    return ChangeRequest.save(
                            node, lines, Staff.author(host, ada), Precondition.NONE, view, Runnable::run);
                },
                _ -> true,
                then));
        return result.fates();
    }

    private static Event.Account ownedBy(String customer) {
        return new Event.Account(Name.of("A1"), Name.of(customer), null, null);
    }

    private static Fate refused(String cause) {
        return new Fate.Failed(new Receipt.Objected(cause));
    }
}
