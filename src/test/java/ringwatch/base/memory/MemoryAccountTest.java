package ringwatch.base.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.MemoryAccount.Reading;

class MemoryAccountTest {
    private static final long MIB = 1 << 20;

    // A machine of 16 GiB, with a full heap and a full cache of facts.
    private static final long LIMIT = 16_077 * MIB;
    private static final long HEAP = LIMIT / 4;
    private static final long FACTS = MemoryAccount.factBytes(HEAP);
    private static final long REST = 950 * MIB;
    private static final long KERNEL = 250 * MIB;

    private final MemoryAccount account = new MemoryAccount(LIMIT, HEAP);

    @Test
    void theSharesAddUpToTheLimitAndLeaveThePageCacheItsOwn() {
        note(0, REST, KERNEL, 7000 * MIB);

        var shares = account.shares();
        assertThat(shares.restBytes()).isEqualTo(REST);
        assertThat(shares.othersBytes()).isEqualTo(KERNEL);
        assertThat(shares.pageCacheBytes()).isGreaterThan(1024 * MIB);
        assertThat(shares.edgeBytes())
                .isEqualTo(LIMIT - HEAP - FACTS - REST - KERNEL - shares.slackBytes() - shares.pageCacheBytes())
                .as("23 shards of the full-size graph")
                .isGreaterThan(23 * 333 * MIB);
    }

    @Test
    void theEdgesShareIsTheSameHoweverMuchOfItOrOfTheFactsCacheIsUsed() {
        long whenFull = note(0, REST, KERNEL, 7000 * MIB);

        account.note(Nanos.seconds(60), new Reading(HEAP + REST, LIMIT - HEAP - REST - KERNEL, HEAP, 0, 0));

        assertThat(account.shares().edgeBytes()).isEqualTo(whenFull);
    }

    @Test
    void whatTheProcessOrOtherProgramsTakeIsLostToTheEdgesAtOnceAndReturnsSoonAfter() {
        long usual = note(0, REST, KERNEL, 5000 * MIB);

        assertThat(note(1, REST + 700 * MIB, KERNEL, 5000 * MIB)).isEqualTo(usual - 700 * MIB);
        assertThat(note(2, REST, KERNEL + 2000 * MIB, 5000 * MIB)).isEqualTo(usual - 2000 * MIB);
        assertThat(note(31, REST, KERNEL, 5000 * MIB)).isEqualTo(usual - 2000 * MIB);
        assertThat(note(32, REST, KERNEL, 5000 * MIB)).isEqualTo(usual);
    }

    @Test
    void whatOtherProgramsTakeCountsAsLastingOnlyAfterAQuarterOfAnHourOrMore() {
        long usual = note(0, REST, 0, 5000 * MIB);

        for (int minute = 1; minute <= 40; minute++) {
            long pressed = note(60 * minute, REST, 2000 * MIB, 5000 * MIB);
            assertThat(account.lastingEdgeBytes()).isEqualTo(minute < 30 ? usual : pressed);
        }

        note(60 * 40 + 1, REST + 700 * MIB, 0, 5000 * MIB);
        assertThat(account.lastingEdgeBytes()).as("its own needs count at once").isEqualTo(usual - 700 * MIB);
    }

    /** Five such nodes share 3 GiB. */
    @Test
    void aNodeWhoseHeapCouldFillItsLimitHasRoomForEdgesUntilItDoes() {
        var small = new MemoryAccount(614 * MIB, 384 * MIB);

        small.note(0, new Reading(400 * MIB, 1000 * MIB, 200 * MIB, 0, 0));
        assertThat(small.shares().edgeBytes()).isGreaterThan(32 * MIB);

        small.note(1, new Reading(584 * MIB, 80 * MIB, 384 * MIB, 0, 0));
        assertThat(small.shares().edgeBytes()).isZero();
    }

    @Test
    void edgesThatFillTheirShareAndMergeAlwaysFitInWhatTheKernelCanGive() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 100_000; i++) {
            long limit = ((512 * MIB) << random.nextInt(10)) + random.nextLong(512 * MIB);
            long heap = random.nextLong(384 * MIB, Math.max(385 * MIB, limit / 2));
            long takenHeap = random.nextLong(heap);
            long facts = random.nextLong(MemoryAccount.factBytes(heap));
            long beside = takenHeap + facts + random.nextLong(limit / 4);
            long edges = random.nextLong(limit / 2);
            long available = random.nextLong(2 * limit);
            var any = new MemoryAccount(limit, heap);

            any.note(0, new Reading(beside + edges, available, takenHeap, facts, edges));

            long most = any.shares().edgeBytes() / 10 * 11;
            assertThat(most).isBetween(0L, Math.max(0, Math.min(limit - beside, edges + available)));
        }
    }

    /** Returns the share of the edges. */
    private long note(int second, long restBytes, long othersBytes, long edgeBytes) {
        long resident = HEAP + FACTS + restBytes + edgeBytes;
        account.note(
                Nanos.seconds(second), new Reading(resident, LIMIT - resident - othersBytes, HEAP, FACTS, edgeBytes));
        return account.shares().edgeBytes();
    }
}
