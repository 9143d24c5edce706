package ringwatch.cluster.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Sites;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/** A member feeds one reader, which is at index 0. */
class FeedServerTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<String> events = new ArrayList<>();
    private final OneEntry log = new OneEntry();
    private final Mesh mesh = new Mesh(0, new ToItself());
    private final FeedServer server = new FeedServer(loop, mesh, log, new RecentEntries(0));

    FeedServerTest() {
        mesh.listen(
                FeedServer.Fetched.class,
                Runnable::run,
                (_, fetched) -> ((ReplicatedLog.Entries) fetched.span())
                        .entries()
                        .forEach(entry -> events.add(new String(entry.bytes(), UTF_8))));
        mesh.send(0, new FeedServer.Fetch(0, false));
        loop.runFor(1);
    }

    @Test
    void anEntryLeavesOnlyOnceItIsCommittedAndBeforeTheFeederAppliesIt() {
        take(1, "saved");
        assertThat(events).isEmpty();

        commit();

        assertThat(events).containsExactly("saved", "own reading");
    }

    @Test
    void anEntryThatWasEncodedEarlyAndThenReplacedNeverLeaves() {
        take(1, "lost");
        take(2, "saved");

        commit();

        assertThat(events).containsExactly("saved", "own reading");
    }

    private void take(long term, String text) {
        log.span = new ReplicatedLog.Entries(List.of(new ReplicatedLog.Entry(1, term, text.getBytes(UTF_8))), 1);
        log.onPending.run();
        loop.runFor(1);
    }

    private void commit() {
        log.committed = 1;
        server.onLogChanged(() -> events.add("own reading"));
        loop.runFor(1);
    }

    private final class ToItself implements Transport {
        @Override
        public void listen(Receiver receiver) {}

        @Override
        public void meet(List<Member> members) {}

        @Override
        public void send(int to, byte[] frame) {
            mesh.receive(0, frame);
        }
    }

    private static final class OneEntry implements ReplicatedLog {
        @Nullable
        Entries span;

        long committed;
        Runnable onPending = () -> {};

        @Override
        public Span read(long afterIndex, int maxBytes) {
            return span != null && afterIndex < committed ? span : new Entries(List.of(), afterIndex);
        }

        @Override
        public Optional<Entries> pending() {
            return Optional.ofNullable(committed == 0 ? span : null);
        }

        @Override
        public void onPending(Runnable listener) {
            onPending = listener;
        }

        @Override
        public long committed() {
            return committed;
        }

        @Override
        public State state() {
            return new State(1, 2, true, true, List.of());
        }

        @Override
        public void onChange(Runnable listener) {}

        @Override
        public List<Integer> seats() {
            return List.of();
        }

        @Override
        public void append(byte[] entry) {}

        @Override
        public void trim(long throughIndex) {}

        @Override
        public void seat(long term, List<Member> seats, Sites sites) {}

        @Override
        public void handOver(int successor) {}

        @Override
        public long diskLagNanos() {
            return 0;
        }

        @Override
        public void declareLost(int node) {}
    }
}
