package ringwatch.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.Tenant.Size.LARGE;
import static ringwatch.cluster.Tenant.Size.SMALL;
import static ringwatch.cluster.Tenant.Size.VAST;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import ringwatch.loop.ManualLoop;
import ringwatch.loop.Nanos;

class RoomsTest {
    private static final long TWO_ROOMS = 1L << 30;

    private final ManualLoop slowLoop = new ManualLoop();
    private final ManualLoop largeLoop = new ManualLoop();
    private final List<String> steps = new ArrayList<>();
    private Map<Tenant.Size, Rooms> rooms = rooms(TWO_ROOMS);

    @Test
    void aSearchThatFindsNoRoomStartsAfreshWhenAnotherIsCalledOff() {
        var first = new Search("first").goesOnAs(VAST);
        new Search("abandoned").goesOnAs(VAST).job.callOff();
        new Search("second").goesOnAs(VAST);
        first.goesOnAs(VAST);
        assertThat(steps).containsExactly("first goes on", "first goes on");

        first.job.callOff();
        runAWhile();

        assertThat(steps).containsExactly("first goes on", "first goes on", "second starts afresh");
    }

    @Test
    void aSearchNeverWaitsBehindThoseOfAGreaterSize() {
        for (int i = 0; i < 10; i++) {
            new Search("endless").goesOnAs(SMALL).goesOnAs(LARGE).goesOnAs(VAST);
        }
        steps.clear();

        new Search("newcomer").goesOnAs(SMALL).goesOnAs(LARGE);

        assertThat(steps).containsExactly("newcomer goes on", "newcomer goes on");
    }

    @Test
    void aJobsSecondSearchGetsTheRoomThatItsFirstLeaves() {
        var ring = new Search("ring").goesOnAs(LARGE);
        new Search("flow", ring.job, new Tenant()).goesOnAs(LARGE);

        ring.tenant.leave();
        runAWhile();

        assertThat(steps).containsExactly("ring goes on", "flow starts afresh");
    }

    @Test
    void aSmallHeapHoldsOneLargeOrVastSearch() {
        rooms = rooms(TWO_ROOMS / 4);

        var first = new Search("first").goesOnAs(LARGE);
        new Search("second").goesOnAs(LARGE);
        first.goesOnAs(VAST);

        assertThat(steps).containsExactly("first goes on", "first goes on");
    }

    private Map<Tenant.Size, Rooms> rooms(long heapBytes) {
        return Rooms.bySize(routerOn(slowLoop), routerOn(largeLoop), heapBytes);
    }

    private static Router routerOn(ManualLoop loop) {
        return new Router(loop, new Questions.Asker(1, 0), null, new Mishaps(() -> 0));
    }

    private void runAWhile() {
        slowLoop.runFor(Nanos.millis(50));
        largeLoop.runFor(Nanos.millis(50));
    }

    private final class Search {
        final String name;
        final Job job;
        final Tenant tenant;

        Search(String name) {
            this(name, new Job(0), new Tenant());
        }

        Search(String name, Job job, Tenant tenant) {
            this.name = name;
            this.job = job;
            this.tenant = tenant;
        }

        Search goesOnAs(Tenant.Size size) {
            rooms.get(size)
                    .enter(job, tenant, _ -> steps.add(name + " goes on"), _ -> steps.add(name + " starts afresh"));
            runAWhile();
            return this;
        }
    }
}
