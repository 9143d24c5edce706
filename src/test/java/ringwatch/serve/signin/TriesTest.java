package ringwatch.serve.signin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TriesTest {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final Tries tries = new Tries(1, 4, timers::add);
    private final List<String> atTheProvider = new ArrayList<>();

    @Test
    void originsTakeTurnsAtThePaceOfTheirFailures() {
        List.of("a1", "a2", "a3", "a4", "b1").forEach(code -> madeUp(code, true));
        assertThat(atTheProvider).containsExactly("a1");

        letTimePass();

        assertThat(atTheProvider).containsExactly("a1", "a2", "b1", "a3", "a4");
    }

    @Test
    void theOriginWithMostMakesRoomAndOneThatHasHungUpTakesNoPlace() {
        List.of("a1", "a2", "a3", "a4").forEach(code -> madeUp(code, true));
        madeUp("c1", false);
        madeUp("b1", true);

        letTimePass();

        assertThat(atTheProvider).containsExactly("a1", "a2", "b1", "a3");
    }

    @Test
    void aTryThatSucceedsFreesItsPlaceAtOnce() {
        for (int i = 0; i < 10; i++) {
            assertThat(tries.inTurn("a", () -> true, () -> CompletableFuture.completedFuture(1)))
                    .isCompleted();
        }
    }

    private void madeUp(String code, boolean isWanted) {
        var _ = tries.inTurn(code.substring(0, 1), () -> isWanted, () -> {
            atTheProvider.add(code);
            throw new IllegalStateException("made up");
        });
    }

    private void letTimePass() {
        while (!timers.isEmpty()) {
            timers.remove().run();
        }
    }
}
