package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Statuses;
import ringwatch.cluster.mesh.Transport;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.store.DiskWaits;
import ringwatch.store.WouldWait;

/** Nodes that do nothing but ask and answer, on one clock. */
final class Fleet {
    @WireId(901)
    record Knock(int number, Lane lane) implements Question<Integer> {}

    /** Its answer is the shards that it named, if they are whole where it is answered. */
    @WireId(902)
    record Visit(int[] shards) implements Question<int[]> {}

    /** Its answer is so many bytes. */
    @WireId(903)
    record Fill(int bytes) implements Question<byte[]> {
        @Override
        public boolean isBrief() {
            return false;
        }
    }

    /** Its answer is on the disk. */
    @WireId(909)
    record Fetch(int number, Question.Lane lane) implements Question<Integer> {
        Fetch(int number) {
            this(number, Lane.QUICK);
        }
    }

    private record Task(Runnable work, long queuedNanos) {}

    /** A loop that can be held up. */
    final class HeldLoop implements Loop {
        private final ArrayDeque<Task> tasks = new ArrayDeque<>();
        private boolean held;

        /** Each task finds that it has taken so long. */
        long taskNanos;

        private int looksInTask = -1;

        @Override
        public void execute(Runnable task) {
            tasks.add(new Task(task, nowNanos()));
            clock.execute(this::drain);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            clock.after(delayNanos, () -> execute(task));
        }

        @Override
        public long nowNanos() {
            return clock.nowNanos() + (looksInTask >= 0 && looksInTask++ > 0 ? taskNanos : 0);
        }

        @Override
        public long queueDelayNanos() {
            return tasks.isEmpty() ? 0 : nowNanos() - tasks.element().queuedNanos;
        }

        void hold(boolean hold) {
            held = hold;
            clock.execute(this::drain);
        }

        private void drain() {
            while (!held && !tasks.isEmpty()) {
                looksInTask = 0;
                tasks.remove().work.run();
                looksInTask = -1;
            }
        }
    }

    final class Node implements Transport {
        final int id;
        final HeldLoop quick = new HeldLoop();
        final HeldLoop answerOnly = new HeldLoop();
        final HeldLoop sockets = new HeldLoop();
        final HeldLoop query = new HeldLoop();
        final HeldLoop background = new HeldLoop();
        final List<HeldLoop> disk = List.of(new HeldLoop(), new HeldLoop());
        final Copies copies = new Copies();
        final Shards shards;

        /** The numbers of the knocks that it has worked on. */
        final List<Integer> worked = new ArrayList<>();

        long sendNanos = Nanos.micros(200);

        /** The part of that which is a wait for a packet. */
        int heldMicros;

        /** An open frame is made after so long.  Others overtake it, so that must be less than any patience. */
        long openNanos;

        private long lastArrivalNanos;
        private Receiver receiver = (_, _) -> {};

        Node(int id, int quickLoops, boolean answersOnSockets) {
            this.id = id;
            var mesh = new Mesh(id, this);
            var presence = new Presence(clock, mesh, ledger, new Leadership(id));
            var questions = new Questions();
            questions.serve(Knock.class, Integer.class, (_, knock) -> {
                worked.add(knock.number);
                return knock.number;
            });
            questions.serve(
                    Visit.class,
                    int[].class,
                    (_, visit) -> IntStream.of(visit.shards)
                            .filter(copies.whole()::get)
                            .toArray());
            questions.serve(Fill.class, byte[].class, (_, fill) -> new byte[fill.bytes]);
            questions.serve(Fetch.class, Integer.class, (_, fetch) -> {
                if (DiskWaits.areRefused()) {
                    throw new WouldWait();
                }
                worked.add(fetch.number);
                return fetch.number;
            });
            List<Loop> checking = quickLoops == 1 ? List.of(quick) : List.of(quick, clock);
            var loops = new Shards.Loops(
                    clock,
                    answersOnSockets ? Optional.of(sockets) : Optional.empty(),
                    answersOnSockets ? List.of(answerOnly, quick) : checking,
                    answersOnSockets ? 1 : 0,
                    clock,
                    query,
                    background,
                    List.copyOf(disk));
            shards = new Shards(loops, mesh, ledger, presence, copies, questions, id);
            copies.setWhole(ledger.placement().shardsOf(id));
            mesh.open();
            clock.every(Nanos.millis(10), () -> {
                presence.hear(Statuses.ready(id));
                presence.tick();
            });
        }

        void holdQuickLoops(boolean hold) {
            answerOnly.hold(hold);
            quick.hold(hold);
        }

        void lose(int shard) {
            var whole = (BitSet) copies.whole().clone();
            whole.clear(shard);
            copies.setWhole(whole);
        }

        @Override
        public void listen(Receiver newReceiver) {
            receiver = newReceiver;
        }

        @Override
        public void meet(List<Member> members) {}

        @Override
        public void sendOpen(int to, Supplier<byte[]> frame) {
            if (openNanos == 0) {
                Transport.super.sendOpen(to, frame);
            } else {
                clock.after(openNanos, () -> Transport.super.sendOpen(to, frame));
            }
        }

        @Override
        public void send(int to, byte[] frame, Way way) {
            if (way == Way.QUESTION) {
                var bytes = ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN);
                int at = frame.length - Integer.BYTES;
                bytes.putInt(at, bytes.getInt(at) + heldMicros);
            }
            send(to, frame);
        }

        @Override
        public void send(int to, byte[] frame) {
            assertThat(frame.length).as("a frame that closes its connection").isLessThan(MAX_FRAME_BYTES);
            if (!isCut.test(id, to)) {
                lastArrivalNanos = Math.max(lastArrivalNanos, clock.nowNanos() + sendNanos);
                clock.after(
                        lastArrivalNanos - clock.nowNanos(),
                        () -> nodes.get(to).receiver.receive(id, frame));
            }
        }
    }

    final ManualLoop clock = new ManualLoop();
    final Ledger ledger;
    final List<Node> nodes;
    BiPredicate<Integer, Integer> isCut = (_, _) -> false;

    /** With two quick loops on each node, the second is never held up. */
    Fleet(int count, int shards, int quickLoops) {
        this(count, shards, quickLoops, false);
    }

    private Fleet(int count, int shards, int quickLoops, boolean answersOnSockets) {
        ledger = Ledgers.of(count, shards);
        nodes = IntStream.range(0, count)
                .mapToObj(id -> new Node(id, quickLoops, answersOnSockets))
                .toList();
        run(100);
    }

    static Fleet answeringOnSockets(int count, int shards) {
        return new Fleet(count, shards, 1, true);
    }

    void run(long millis) {
        clock.runFor(Nanos.millis(millis));
    }
}
