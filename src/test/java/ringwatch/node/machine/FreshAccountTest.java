package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.memory.HeapAccount;

class FreshAccountTest {
    /** A node that repairs damage starts again within its process. */
    @Test
    void aStartIsNotChargedForWhatTheOneBeforeItHeld(@TempDir Path graph) {
        long free;
        try (var first = machine(graph)) {
            free = first.heap().freeBytes();
            new HeapAccount.Holding(first.heap()).resize(1 << 20);
        }
        try (var second = machine(graph)) {
            assertThat(second.heap().freeBytes()).isEqualTo(free);
        }
    }

    private static RealMachine machine(Path graph) {
        return new RealMachine(graph, null, null, () -> Long.MAX_VALUE, () -> false, () -> true, false, _ -> {});
    }
}
