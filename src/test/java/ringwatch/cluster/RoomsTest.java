package ringwatch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.loop.Loop;

class RoomsTest {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<String> entered = new ArrayList<>();
    private final Loop loop = new Loop() {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            tasks.add(task);
        }

        @Override
        public long nowNanos() {
            return 0;
        }
    };

    @Test
    void aJobWaitsForARoomUntilAnotherIsCalledOffButNeverForItself() {
        var rooms = new Rooms(new Router(loop, new Questions.Asker(1, 0), null, new Mishaps(() -> 0)), 0);
        var first = new Job(0);
        rooms.enter(first, _ -> entered.add("first ring"));
        rooms.enter(new Job(0), _ -> entered.add("second ring"));
        rooms.enter(first, _ -> entered.add("first flow"));

        runAWhile();
        assertThat(entered).containsExactly("first ring", "first flow");

        first.callOff();
        runAWhile();
        assertThat(entered).endsWith("second ring");
    }

    private void runAWhile() {
        for (int i = 0; i < 100 && !tasks.isEmpty(); i++) {
            tasks.remove().run();
        }
    }
}
