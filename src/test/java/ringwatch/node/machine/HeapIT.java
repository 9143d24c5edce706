package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapIT {
    private static final int HEAP_MIB = 256;
    private static final int CHUNK_BYTES = 8 << 10;

    /** Keeps so many MiB, makes garbage until the heap is all but used up, and prints the verdict. */
    static final class Filler {
        private static final ArrayList<byte[]> KEPT = new ArrayList<>();

        private Filler() {}

        static void main(String[] args) {
            var _ = Heap.isNearlyFull();
            while (KEPT.size() < (Long.parseLong(args[0]) << 20) / CHUNK_BYTES) {
                KEPT.add(new byte[CHUNK_BYTES]);
            }
            System.gc();
            var heap = Runtime.getRuntime();
            for (int made = 0; heap.freeMemory() > heap.maxMemory() / 12; made++) {
                assertThat(made).as("chunks of garbage").isLessThan(1_000_000);
                KEPT.set(0, new byte[CHUNK_BYTES]);
            }
            System.out.print(Heap.isNearlyFull());
        }
    }

    @ParameterizedTest
    @CsvSource({"150, false", "235, true"})
    void onlyWhatHasOutlivedACollectionFillsTheHeap(int keptMib, boolean isFull) throws Exception {
        var filler = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseG1GC",
                        "-Xms" + HEAP_MIB + "m",
                        "-Xmx" + HEAP_MIB + "m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Filler.class.getName(),
                        Integer.toString(keptMib))
                .redirectErrorStream(true)
                .start();

        assertThat(filler.getInputStream()).hasContent(Boolean.toString(isFull));
    }
}
