package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Transfer;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.OutcomeRequest.Fate;
import ringwatch.serve.casework.Sought;

/** Reports are saved however long their request takes, and whatever others do meanwhile. */
class LongRecallTest {
    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Staff staff = new Staff(cluster);
    private final List<Fate> fates = new ArrayList<>();

    @Test
    void aRecallWhoseTracesOutlastTheLedgersMemoryIsSavedWhileOthersTakeNotes() {
        var recalled = IntStream.range(0, 130).mapToObj(this::pay).toList();
        var other = pay(-1);
        Executor slow = step -> cluster.scheduler.after(Nanos.seconds(5), step);

        report(recalled, OutcomeRequest.ANYHOW, slow);
        for (int seconds = 0; seconds < 200 && fates.isEmpty(); seconds += 10) {
            note(other);
            cluster.runFor(ofSeconds(10));
        }

        assertThat(fates).hasSize(130).allMatch(Fate.Reported.class::isInstance);
    }

    @Test
    void aRightThatWasReadBeforeAnothersActionIsReadAgain() {
        var transfer = pay(1);
        var stale = Precondition.at(cluster.witness.saved.getLast().position());
        note(transfer);
        var reads = new ArrayList<>(List.of(stale, stale));

        report(
                List.of(transfer),
                () -> CompletableFuture.completedFuture(reads.isEmpty() ? Precondition.NONE : reads.removeFirst()),
                Runnable::run);
        cluster.runUntil("it is answered", () -> !fates.isEmpty());

        assertThat(fates).singleElement().isInstanceOf(Fate.Reported.class);
    }

    private Transfer pay(int number) {
        var transfer = new Transfer(Name.of("T" + number), Name.of("V" + number), Name.of("S"), 5000, 1, false, null);
        cluster.decide(cluster.leader(), transfer);
        return transfer;
    }

    private void note(Transfer on) {
        staff.save(
                null,
                new Event.Acted(new Action(Action.Target.TRANSFER, on.id(), Action.Verb.NOTE, "ana", 1, "Seen", 0, 0)));
    }

    private void report(List<Transfer> transfers, Supplier<CompletionStage<Precondition>> right, Executor executor) {
        var lines = transfers.stream()
                .map(transfer -> new OutcomeRequest.Line(new Sought.ById(transfer.id()), null, "A scam"))
                .toList();
        var host = cluster.leader();
        host.<List<Fate>>call(
                node -> Staff.tell(host, node, lines, right, executor), answer -> answer.ifPresent(fates::addAll));
    }
}
