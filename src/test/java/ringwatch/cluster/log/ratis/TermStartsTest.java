package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermStartsTest {
    @Test
    void itHasJustTheEntriesFromTheTrimPointOn(@TempDir Path folder) throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            var random = new Random(seed);
            long[] terms = random.longs(40, 1, 12).sorted().toArray();
            int trimmed = random.nextInt(-1, terms.length);
            var file = folder.resolve("terms-" + seed);

            new TermStarts(file).note(trimmed, new Place(terms[39], 39), index -> new Place(terms[(int) index], index));

            var read = new TermStarts(file);
            for (int index = 0; index < terms.length; index++) {
                for (long term = 1; term < 12; term++) {
                    assertThat(read.has(new Place(term, index)))
                            .as("seed %d, term %d, index %d", seed, term, index)
                            .isEqualTo(index >= trimmed && terms[index] == term);
                }
            }
        }
    }

    @Test
    void aRottenFileTellsNothingUntilItIsWrittenAnew(@TempDir Path folder) throws IOException {
        var terms = new TermStarts(Files.writeString(folder.resolve("terms"), "rotten bytes"));
        assertThat(terms.has(new Place(1, 3))).isFalse();

        terms.note(-1, new Place(1, 5), index -> new Place(1, index));

        assertThat(terms.has(new Place(1, 3))).isTrue();
    }

    @Test
    void nothingIsNotedWhileATrimPointReplacesTheEntries(@TempDir Path folder) throws IOException {
        var terms = new TermStarts(folder.resolve("terms"));

        terms.note(-1, new Place(2, 9), index -> index < 5 ? null : new Place(2, index));

        assertThat(terms.has(new Place(2, 9))).isFalse();
    }
}
