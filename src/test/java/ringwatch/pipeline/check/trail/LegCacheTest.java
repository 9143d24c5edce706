package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.base.model.Subject;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.store.MemoryDisk;
import ringwatch.store.Ref;

/** What one node learns spares the others, and its own next start, the work. */
final class LegCacheTest {
    private static final int CROWD = 3000;
    private static final long ALL_FILES_NANOS = Nanos.seconds(180);

    private final ManualLoop loop = new ManualLoop();
    private final Map<Integer, Transport.Receiver> receivers = new HashMap<>();
    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void ringThatWasHardOnOneNodeIsEasyOnAnother() {
        var first = new Node().exchangeAs(0);
        var second = new Node().exchangeAs(1);
        loop.runFor(Nanos.seconds(2));
        long hard = first.workToFindTheRing();

        loop.runFor(Nanos.millis(1050));

        assertThat(second.workToFindTheRing()).isLessThan(hard / 4);
    }

    @Test
    void nodeThatStartsLateCopiesEverythingThoughOnePeerIsSilent() {
        var old = new Node().exchangeAs(0).learnMany();
        loop.runFor(Nanos.seconds(1));

        var late = new Node().exchangeAs(1);
        loop.runFor(Nanos.seconds(10));

        assertThat(late.legs()).hasSize(old.legs().size()).containsAll(old.legs());
    }

    @Test
    void nextStartReadsTheFilesAndDoesWithoutADamagedOne() {
        var first = new Node().keepFiles();
        long hard = first.workToFindTheRing();
        first.learnMany();
        loop.runFor(ALL_FILES_NANOS);

        var second = new Node().keepFiles();
        loop.runFor(0);
        disk.replace(disk.list().getFirst(), new byte[100]);
        var third = new Node().keepFiles();
        loop.runFor(0);

        assertThat(second.legs()).hasSameElementsAs(first.legs());
        assertThat(second.workToFindTheRing()).isLessThan(hard / 4);
        assertThat(third.legs()).isNotEmpty().hasSizeLessThan(first.legs().size());
    }

    @Test
    void filesOfAnotherClusterAreNotUsed() {
        new Node().keepFilesOf("the one that was backed up").learnMany();
        loop.runFor(ALL_FILES_NANOS);

        var restored = new Node().keepFiles();
        loop.runFor(0);

        assertThat(disk.list()).isNotEmpty();
        assertThat(restored.legs()).isEmpty();
    }

    @Test
    void forgottenLegsLeaveTheFiles() {
        var first = new Node().keepFiles().learnMany();
        loop.runFor(ALL_FILES_NANOS);
        first.bank.rings.cache.forgetThrough(1000);
        loop.runFor(ALL_FILES_NANOS);

        var second = new Node().keepFiles();
        loop.runFor(0);

        assertThat(second.legs())
                .isNotEmpty()
                .allMatch(one -> Ref.position(one.leg().ref()) > 1000);
    }

    /** Two hubs, and among all their other payments one that runs from the first to the second by way of a quiet account. */
    private final class Node {
        final Bank bank = new Bank();
        private final Subject closing;

        Node() {
            bank.pay("V", "FIRST", 100, 1);
            for (int i = 0; i < CROWD; i++) {
                bank.pay("FIRST", "PAYEE" + i, 100, 10 + i);
                bank.pay("PAYER" + i, "SECOND", 100, 3 * CROWD + i);
            }
            bank.pay("FIRST", "QUIET", 100, 2 * CROWD);
            bank.pay("QUIET", "SECOND", 100, 2 * CROWD + 1);
            bank.pay("SECOND", "U", 100, 5 * CROWD);
            closing = bank.pay("U", "V", 100, 6 * CROWD);
        }

        long workToFindTheRing() {
            long before = bank.work();
            assertThat(bank.ring(closing)).isPresent();
            return bank.work() - before;
        }

        Node learnMany() {
            bank.rings.cache.add(IntStream.range(1, 2000)
                    .mapToObj(n -> new CachedLeg(
                            n % 3 == 0, Heading.values()[n % 2], new Leg(n, -n, 100L * n, n, Ref.of(n, 0)), n % 5))
                    .toList());
            return this;
        }

        List<CachedLeg> legs() {
            return IntStream.range(0, LegCache.PAGES)
                    .mapToObj(bank.rings.cache::page)
                    .flatMap(List::stream)
                    .toList();
        }

        Node keepFiles() {
            return keepFilesOf("this cluster");
        }

        Node keepFilesOf(String cluster) {
            new LegCacheFiles(loop, disk, cluster, bank.rings).start();
            return this;
        }

        /** As one of three nodes. What is sent to one that has not started is lost. */
        Node exchangeAs(int id) {
            var mesh = new Mesh(id, new Transport() {
                @Override
                public void listen(Receiver receiver) {
                    receivers.put(id, receiver);
                }

                @Override
                public void meet(List<Member> members) {}

                @Override
                public void send(int to, byte[] frame) {
                    receivers.getOrDefault(to, (_, _) -> {}).receive(id, frame);
                }
            });
            new LegExchange(loop, mesh, bank.rings, () -> List.of(0, 1, 2), _ -> true).start();
            mesh.open();
            return this;
        }
    }
}
