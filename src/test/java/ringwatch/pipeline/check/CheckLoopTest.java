package ringwatch.pipeline.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Transport;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.reads.Questions;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.Router;
import ringwatch.cluster.reads.Shards;

final class CheckLoopTest {
    private final ManualLoop loop = new ManualLoop();

    /** A hard check stays for long, and a head start holds all the legs above its base. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckThatIsStillOwedDoesNotKeepItsHeadStarts(boolean isLate) {
        var check = new Endless();
        var checkLoop = new CheckLoop(router(), List.of(check), (_, _) -> {}, _ -> {});
        var transfer = new Transfer(Name.of("T1"), Name.of("A"), Name.of("B"), 100, 1, false, null);
        var early = new EarlyRun(new Subject(1, transfer, Policy.DEFAULT), checkLoop, 1, loop);
        var run = new CheckRun(new Subject(2, transfer, Policy.DEFAULT), 2, 0, early);
        run.deadlineNanos = loop.nowNanos() + Timeline.BUDGET_NANOS;

        checkLoop.addEarly(List.of(early));
        if (isLate) {
            checkLoop.addLate(List.of(run));
        } else {
            checkLoop.resume(List.of(run));
        }
        loop.runFor(Nanos.millis(10));
        System.gc();

        assertThat(run.hasBegun).isTrue();
        assertThat(check.starts).singleElement().matches(start -> start.refersTo(null), "is collected");
    }

    @Test
    void aCheckDoesNotOvertakeItsOwnHeadStartInTheTurnOfAnEarlierOne() {
        var check = new Endless();
        var checkLoop = new CheckLoop(router(), List.of(check), (_, _) -> {}, _ -> {});
        var transfer = new Transfer(Name.of("T1"), Name.of("A"), Name.of("B"), 100, 1, false, null);
        var early = new EarlyRun(new Subject(1, transfer, Policy.DEFAULT), checkLoop, 1, loop);
        var earlier = new CheckRun(new Subject(2, transfer, Policy.DEFAULT), 2, 0, _ -> {});
        var run = new CheckRun(new Subject(3, transfer, Policy.DEFAULT), 2, 0, early);
        earlier.deadlineNanos = loop.nowNanos() + Timeline.BUDGET_NANOS;
        run.deadlineNanos = earlier.deadlineNanos;

        checkLoop.addInTime(List.of(earlier));
        checkLoop.addEarly(List.of(early));
        checkLoop.resume(List.of(run));
        loop.runFor(Nanos.millis(10));

        assertThat(run.hasBegun).isTrue();
        assertThat(early.starts).as("head starts that were never used").isEmpty();
    }

    private Router router() {
        var ledger = Ledgers.ofNodes(5);
        var mesh = new Mesh(0, new Silence());
        var presence = new Presence(loop, mesh, ledger, new Leadership(0));
        var loops = new Shards.Loops(loop, List.of(loop), loop, loop, loop);
        return new Shards(loops, mesh, ledger, presence, new Copies(), new Questions(), 0)
                .quick()
                .getFirst();
    }

    private static final class Endless implements Check, HeadStart {
        final List<WeakReference<HeadStart>> starts = new ArrayList<>();

        @Override
        public HeadStart headStart(Subject atBase, Reads reads) {
            var start = new Endless();
            starts.add(new WeakReference<>(start));
            return start;
        }

        @Override
        public void serve(Answers answers) {}

        @Override
        public void onSaved(long position, RecentLegs recent, Reads reads) {}

        @Override
        public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {}
    }

    private static final class Silence implements Transport {
        @Override
        public void listen(Receiver receiver) {}

        @Override
        public void meet(List<Member> members) {}

        @Override
        public void send(int to, byte[] frame) {}
    }
}
