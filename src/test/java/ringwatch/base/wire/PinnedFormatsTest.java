package ringwatch.base.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Since;

/** A released format's file never changes. To pin the newest at its release, run this with {@code -Dringwatch.pin=true}. */
class PinnedFormatsTest {
    /** Messages that only releases send which cannot run beside this one. No other may take their ids. */
    private static final List<Integer> RETIRED = List.of(103, 251, 745);

    @Test
    void theRecordsStillDescribeEveryReleasedFormat() throws IOException {
        var roots = Schema.rootsOfProgram();
        var retired = RETIRED.stream()
                .flatMap(id -> Stream.of("message-" + id, "answer-" + id))
                .toList();
        assertThat(roots.keySet()).doesNotContainAnyElementsOf(retired);
        if (Boolean.getBoolean("ringwatch.pin")) {
            Files.writeString(
                    fileOf(Formats.NEWEST), Schema.of(roots, Formats.NEWEST).text(), StandardOpenOption.CREATE_NEW);
        }
        int lastReleased = Files.exists(fileOf(Formats.NEWEST)) ? Formats.NEWEST : Formats.NEWEST - 1;
        for (int format = Formats.LAST_UNTAGGED; format <= lastReleased; format++) {
            var pinned = Schema.parse(Files.readString(fileOf(format)));
            retired.forEach(pinned.roots()::remove);

            assertThat(pinned.roots()).containsKey("cluster.ledger.Proposal");
            assertThat(pinned.brokenBy(Schema.of(roots, format)))
                    .as("breaches of %s", fileOf(format))
                    .isEmpty();
        }
    }

    record Released(long from, long through, List<String> names) {}

    record Grown(
            long first,
            long through,
            List<String> names,
            @Since(4) int more) {}

    record Unmarked(long from, long through, List<String> names, int more) {}

    record Shrunk(long from, long through) {}

    record Swapped(long through, long from, List<String> names) {}

    record Retyped(long from, long through, List<Long> names) {}

    record MadeOptional(long from, long through, @Nullable List<String> names) {}

    @Test
    void aMarkedComponentOrANewNameBreaksNothing() {
        assertThat(breachesBy(Grown.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(classes = {Unmarked.class, Shrunk.class, Swapped.class, Retyped.class, MadeOptional.class})
    void anEditThatChangesReleasedBytesIsNoticed(Class<?> edited) {
        assertThat(breachesBy(edited)).isNotEmpty();
    }

    private static Set<String> breachesBy(Class<?> edited) {
        var pinned = Schema.of(Map.of("root", Released.class), Formats.LAST_UNTAGGED);
        return Schema.parse(pinned.text()).brokenBy(Schema.of(Map.of("root", edited), Formats.LAST_UNTAGGED));
    }

    private static Path fileOf(int format) {
        return Path.of("src/test/resources/formats", format + ".txt");
    }
}
