package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import ringwatch.base.memory.HeapBudget;

class HeapIT {
    private static final int CHUNK_BYTES = 8 << 10;

    /** Fills a heap past its limit with old objects, and lets some go. Like a node that refuses, it then allocates next to nothing. */
    static final class Filler {
        private static final byte[][] KEPT = new byte[(int) (HeapBudget.HEAP_BYTES / 100 * 93 / CHUNK_BYTES)][];
        private static final Heap HEAP = new Heap();

        private Filler() {}

        static void main(String[] args) throws InterruptedException {
            var _ = HEAP.isFull();
            Arrays.setAll(KEPT, _ -> new byte[CHUNK_BYTES]);
            System.gc();
            if (args[0].equals("garbage")) {
                dropEveryThird();
                boolean wasEverFull = false;
                while (!hasRoom()) {
                    wasEverFull |= HEAP.isFull();
                    Thread.sleep(10);
                }
                System.exit(wasEverFull || HEAP.isFull() ? 1 : 0);
            }
            await(true);
            dropEveryThird();
            await(false);
        }

        /** So no region is left empty, and each is too full for a lowered threshold of mixed collections. */
        private static void dropEveryThird() {
            for (int i = 0; i < KEPT.length; i += 3) {
                KEPT[i] = null;
            }
        }

        private static boolean hasRoom() {
            return Runtime.getRuntime().freeMemory() > HeapBudget.HEAP_BYTES / 4;
        }

        private static void await(boolean isFull) throws InterruptedException {
            while (HEAP.isFull() != isFull) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void oldGarbageIsCollectedAndNeverCountsAsFull() throws Exception {
        assertThat(statusOf("garbage")).isZero();
    }

    @Test
    void liveObjectsFillTheHeapUntilTheyAreLetGo() throws Exception {
        assertThat(statusOf("live")).isZero();
    }

    private static int statusOf(String story) throws Exception {
        var filler = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseG1GC",
                        "-XX:+ExplicitGCInvokesConcurrent",
                        "-Xms512m",
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Filler.class.getName(),
                        story)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(filler.waitFor(Duration.ofMinutes(3)))
                    .as("the story ends")
                    .isTrue();
            return filler.exitValue();
        } finally {
            filler.destroyForcibly();
        }
    }
}
