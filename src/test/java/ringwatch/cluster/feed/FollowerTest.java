package ringwatch.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Sites;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.ledger.Permit;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Statuses;
import ringwatch.cluster.mesh.Transport;
import ringwatch.store.Damaged;

/** A node without a seat, among scripted members. The simulator's entries are too small for these stories. */
class FollowerTest {
    private static final int SELF = 5;
    private static final int LARGEST_SPAN_BYTES = 5 << 20;
    private static final int BACKLOG_BYTES = 24_000;

    /** What a member has beyond the follower, and how many bytes it says that is. */
    private record News(ReplicatedLog.Span span, int bytes) {}

    private final ManualLoop loop = new ManualLoop();
    private final Map<Integer, Transport.Receiver> receivers = new HashMap<>();
    private final Map<Integer, News> news = new HashMap<>();
    private final List<Mesh> meshes = new ArrayList<>();
    private final List<Envelope.Opened> passedOn = new ArrayList<>();
    private final Follower follower;
    private long confirmed;

    /** The follower holds shard 1. */
    private final Ledger ledger = Ledgers.of(SELF + 1, 2);

    private final Map<Integer, NodeStatus> statuses = new HashMap<>();
    private LedgerState othersLedger = ledger.state();

    FollowerTest() {
        IntStream.range(0, SELF).forEach(this::startMember);
        follower = startFollower();
    }

    @Test
    void leavesADeadSourceHoweverLargeTheNextSpanIs() {
        followMember(0);

        news.put(1, new News(through(9), LARGEST_SPAN_BYTES));
        loop.runFor(Nanos.seconds(3));

        assertThat(confirmed).isEqualTo(9);
    }

    @Test
    void leavesASourceThatKeepsSendingButLags() {
        followMember(0);

        for (long index = 6; index < 100; index++) {
            news.put(1, new News(through(index + 1000), 100));
            meshes.get(0).send(SELF, new FeedServer.Fetched(index - 1, through(index), 1, 4));
            loop.runFor(Nanos.millis(5));
        }

        assertThat(confirmed).isGreaterThan(1000);
    }

    @Test
    void keepsItsDataWhileOneMemberHasWhatTheOthersHaveTrimmed() {
        followMember(0);

        IntStream.range(0, SELF).forEach(member -> news.put(member, new News(new ReplicatedLog.Trimmed(), 0)));
        news.put(3, new News(through(9), FeedServer.SPAN_BYTES));
        loop.runFor(Nanos.seconds(1));

        assertThat(confirmed).isEqualTo(9);
    }

    @Test
    void givesUpItsDataWhenAllHaveTrimmed() {
        followMember(0);

        allHaveTrimmed();
        statuses.put(3, Statuses.holding(3, 9, 1));

        assertThatThrownBy(() -> loop.runFor(Nanos.seconds(1))).isInstanceOf(Damaged.class);
    }

    @Test
    void keepsItsDataThoughAllHaveTrimmedUntilAnotherNodeHasANewerCopy() {
        followMember(0);
        allHaveTrimmed();
        statuses.put(2, Statuses.holding(2, 9, 0));
        statuses.put(3, Statuses.holding(3, 5, 1));
        loop.runFor(Nanos.seconds(10));

        statuses.put(4, Statuses.holding(4, 9, 1));

        assertThatThrownBy(() -> loop.runFor(Nanos.seconds(1))).isInstanceOf(Damaged.class);
    }

    @Test
    void givesUpItsDataWhenItsShardsHaveMovedToNodesThatItDoesNotKnow() {
        followMember(0);
        var grown = Ledgers.of(9, 2);
        var moved = new Placement(
                1,
                grown.placement().members(),
                grown.placement().seats(),
                List.of(List.of(0, 1, 2), List.of(6, 7, 8)),
                List.of());
        grown.apply(new Envelope.Opened(10, 1, 0, List.of(new Proposal.Place(moved)), 0));
        othersLedger = grown.state();

        allHaveTrimmed();

        assertThatThrownBy(() -> loop.runFor(Nanos.seconds(1))).isInstanceOf(Damaged.class);
    }

    @Test
    void takesEntriesOnlyFromALogThatHasTheSameTermWhereItsLedgerEnds() {
        ledger.apply(new Envelope.Opened(5, 3, 0, List.of(), 0));
        news.put(0, new News(new ReplicatedLog.Entries(List.of(entry(5, 3)), 5, 1), 100));
        loop.runFor(Nanos.millis(200));
        assertThat(confirmed).isEqualTo(5);

        news.put(1, new News(new ReplicatedLog.Entries(List.of(entry(6, 4)), 6, 4), 100));

        assertThatThrownBy(() -> loop.runFor(Nanos.seconds(1))).hasMessageContaining("Node 1 has another history");
    }

    @Test
    void refusesASpanThatHasAnotherEntryWhereItsLedgerEnds() {
        ledger.apply(new Envelope.Opened(5, 3, 0, List.of(), 0));

        news.put(1, new News(new ReplicatedLog.Entries(List.of(entry(5, 2), entry(6, 4)), 6, 1), 100));

        assertThatThrownBy(() -> loop.runFor(Nanos.seconds(1))).hasMessageContaining("Node 1 has another history");
    }

    /** With half of the shards, the backlog is full at 3,000 rows. */
    @Test
    void givesTheWriterOnlyABacklogOfTheRowsThatOneSmallSpanCites() {
        long first = ledger.index() + 1;
        var entries = LongStream.range(first, first + 20)
                .mapToObj(index -> entryCiting(index, 1_000))
                .toList();
        news.put(0, new News(new ReplicatedLog.Entries(entries, first + 19), 100));
        loop.runFor(Nanos.millis(200));

        for (int written = 0; written < 20; written++) {
            assertThat(passedOn).hasSize(Math.min(20, written + 3));
            assertThat(follower.isBackedUp()).isEqualTo(passedOn.size() < 20);
            assertThat(passedOn.get(written).index()).isEqualTo(first + written);
            follower.release(passedOn.get(written));
            loop.runFor(Nanos.millis(10));
        }
        assertThat(confirmed).isEqualTo(first + 19);
    }

    private static ReplicatedLog.Entry entryCiting(long index, int rows) {
        var row = new Event.History(new Transfer(Name.of("T"), Name.of("A"), Name.of("B"), 1, 1, false, null));
        var chunk = (Events.History) Events.packed(Collections.nCopies(rows, row));
        var parcel = new Parcel(1, index, 0, List.of(0, 1, 2));
        var handle = new Events.Parcelled(parcel, 0, chunk.bytes(), 0, Events.Portion.of(chunk, new int[0]));
        var proposal = new Proposal.Amended(
                new Proposal.Batch(new BatchId(7, index), new Chunk("history", 0), handle),
                new Permit(1, Long.MAX_VALUE, null),
                Precondition.at(0));
        return new ReplicatedLog.Entry(index, 1, Envelope.seal(0, List.of(Proposal.CODEC.encode(proposal))));
    }

    private static ReplicatedLog.Entry entry(long index, long term) {
        return new ReplicatedLog.Entry(index, term, Envelope.seal(0, List.of()));
    }

    private void allHaveTrimmed() {
        IntStream.range(0, SELF).forEach(member -> news.put(member, new News(new ReplicatedLog.Trimmed(), 0)));
    }

    private void followMember(int member) {
        news.put(member, new News(through(5), 100));
        loop.runFor(Nanos.millis(200));
        assertThat(confirmed).isEqualTo(5);
    }

    private static ReplicatedLog.Span through(long index) {
        return new ReplicatedLog.Entries(List.of(), index);
    }

    private void startMember(int id) {
        var mesh = meshOf(id);
        meshes.add(mesh);
        mesh.listen(Follower.LedgerCopy.class, loop, (_, _) -> {});
        mesh.listen(
                Follower.LedgerWanted.class, loop, (from, _) -> mesh.send(from, new Follower.LedgerCopy(othersLedger)));
        mesh.listen(FeedServer.Ahead.class, loop, (_, _) -> {});
        mesh.listen(FeedServer.Fetched.class, loop, (_, _) -> {});
        mesh.listen(FeedServer.Watch.class, loop, (from, watch) -> {
            if (news.get(id) instanceof News(var span, int bytes)) {
                long through = span instanceof ReplicatedLog.Entries entries ? entries.through() : watch.after() + 1;
                mesh.send(from, new FeedServer.Ahead(through, bytes));
            }
        });
        mesh.listen(FeedServer.Fetch.class, loop, (from, fetch) -> {
            if (news.get(id) instanceof News(var span, int _)) {
                mesh.send(from, new FeedServer.Fetched(fetch.after(), span, 1, 0));
            }
        });
        mesh.listen(FeedServer.Confirm.class, loop, (_, confirm) -> {
            confirmed = confirm.through();
            news.values()
                    .removeIf(known ->
                            !(known.span instanceof ReplicatedLog.Entries entries) || entries.through() <= confirmed);
        });
        mesh.open();
    }

    private Follower startFollower() {
        var mesh = meshOf(SELF);
        var leadership = new Leadership(mesh.self());
        var log = new NoSeat();
        var presence = new Presence(loop, mesh, ledger, leadership);
        loop.every(Nanos.millis(10), () -> statuses.values().forEach(presence::hear));
        var _ = new FeedServer(loop, mesh, log, new RecentEntries(0));
        var started = new Follower(loop, mesh, log, ledger, presence, leadership, BACKLOG_BYTES, log);
        loop.every(Nanos.millis(10), started::tick);
        mesh.open();
        return started;
    }

    private Mesh meshOf(int id) {
        return new Mesh(id, new Transport() {
            @Override
            public void listen(Receiver receiver) {
                receivers.put(id, receiver);
            }

            @Override
            public void meet(List<Member> members) {}

            @Override
            public void send(int to, byte[] frame) {
                loop.after(
                        Nanos.millis(1),
                        () -> Objects.requireNonNull(receivers.get(to)).receive(id, frame));
            }
        });
    }

    /** The follower's own side: it has no seat, and a writer that does nothing by itself. */
    private final class NoSeat implements ReplicatedLog, Follower.Listener {
        @Override
        public State state() {
            return new State(0, NOBODY, false, false, List.of());
        }

        @Override
        public Span read(long afterIndex, int maxBytes) {
            return through(afterIndex);
        }

        @Override
        public void onChange(Runnable listener) {}

        @Override
        public void append(byte[] entry) {}

        @Override
        public long committed() {
            return 0;
        }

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
        public List<Integer> seats() {
            return List.of();
        }

        @Override
        public void declareLost(int node) {}

        @Override
        public void onLedgerCopy(LedgerState state) {}

        @Override
        public void onEntry(Envelope.Opened entry) {
            passedOn.add(entry);
        }
    }
}
