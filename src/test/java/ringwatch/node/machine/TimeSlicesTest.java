package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSlicesTest {
    /** A kernel that takes no slices keeps its own, or shows none. */
    private static final boolean TAKES_SLICES =
            Runtime.Version.parse(System.getProperty("os.version").replaceAll("(\\d+)\\.(\\d+).*", "$1.$2.1"))
                            .compareTo(Runtime.Version.parse("6.12"))
                    >= 0;

    @ParameterizedTest
    @CsvSource({
        "check-sockets,100000",
        "front,100000",
        "2@group-FD7B9E,100000",
        "check-1,700000",
        "mesh-background,0",
        "upkeep,0"
    })
    void onlyThreadsThatATransferWaitsForGetShortSlices(String name, long sliceNanos) throws Exception {
        var asking = new FutureTask<>(() -> {
            var before = ownSlice();
            TimeSlices.shorten();
            return List.of(before, ownSlice());
        });
        Thread.ofPlatform().name(name).start(asking);

        var slices = asking.get();

        assertThat(slices.getLast())
                .isEqualTo(TAKES_SLICES && sliceNanos > 0 ? List.of(sliceNanos) : slices.getFirst());
    }

    private static List<Long> ownSlice() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/sched")).stream()
                .filter(line -> line.startsWith("se.slice"))
                .map(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .toList();
    }
}
