package ringwatch.cluster.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.loop.Nanos.micros;
import static ringwatch.base.loop.Nanos.millis;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutesTest {
    private static final int HOME = 0;
    private static final int OTHER = 1;

    private final long[] strains = new long[30];
    private final List<Routes> askers = IntStream.range(100, 200)
            .mapToObj(self -> new Routes(self, node -> strains[node]))
            .toList();
    private final Routes routes = askers.getFirst();
    private long now;

    @Test
    void otherCopiesAreTimedRarelyUntilHomeIsSlowerThanTheHomesOfOtherGroups() {
        routes.onReply(OTHER, millis(5), 0);
        replyFromAllHomes(millis(5), millis(500));

        assertThat(routes.isStale(OTHER, HOME, millis(500))).isFalse();
        assertThat(routes.isStale(OTHER, HOME, millis(3000))).isTrue();

        replyFromAllHomes(millis(25), millis(510));

        assertThat(routes.isStale(OTHER, HOME, millis(510))).isTrue();
    }

    @Test
    void askersLeaveOneByOneAsHomeGetsStrainedThoughItsPingsAreQuick() {
        assertThat(leaversAt(millis(1), millis(3))).isZero();
        assertThat(leaversAt(millis(2), millis(3))).isBetween(10L, 40L);
        assertThat(leaversAt(micros(3500), millis(3))).isBetween(60L, 90L);
        assertThat(leaversAt(millis(5), millis(3))).isEqualTo(100);
        assertThat(leaversAt(millis(1), millis(3))).isZero();
    }

    @Test
    void withPooledCachesAnAskerTurnsToItselfOnlyIfHomeIsSlowerThanTheRest() {
        var pooled = new Routes(OTHER, _ -> millis(8));
        pooled.setCachesPooled(true);
        for (int reply = 0; reply < 500; reply++) {
            pooled.onReply(OTHER, 0, 0);
            IntStream.of(2, 3, 4).forEach(node -> pooled.onReply(node, millis(20), 0));
            pooled.onReply(HOME, millis(90), 0);
        }

        assertThat(pooled.costWithTollNanos(OTHER)).isBetween(pooled.costNanos(2), pooled.costNanos(HOME));
    }

    @Test
    void itTakesMoreStrainToLeaveForAnotherSite() {
        assertThat(leaversAt(millis(5), millis(10))).isZero();
        assertThat(leaversAt(millis(9), millis(10))).isEqualTo(100);
    }

    @Test
    void aCopyThatWasAbsentGetsItsAskersBackOverTwoSeconds() {
        askers.forEach(asker -> asker.onAbsent(HOME, 0));

        assertThat(askers)
                .filteredOn(asker -> asker.isReturning(HOME, millis(1000)))
                .hasSizeBetween(35, 65);
        assertThat(askers).noneMatch(asker -> asker.isReturning(HOME, millis(2000)));
    }

    private long leaversAt(long homesStrainNanos, long othersTripNanos) {
        strains[HOME] = homesStrainNanos;
        for (var asker : askers) {
            asker.onReply(HOME, millis(3), now);
            asker.onReply(OTHER, othersTripNanos, now);
            asker.leaves(0, HOME, OTHER, now);
        }
        now += millis(100);
        return askers.stream()
                .filter(asker -> asker.leaves(0, HOME, OTHER, now))
                .count();
    }

    private void replyFromAllHomes(long homesTripNanos, long atNanos) {
        routes.onReply(HOME, homesTripNanos, atNanos);
        for (int home = 3; home < 30; home += 3) {
            routes.onReply(home, millis(5), atNanos);
        }
    }
}
