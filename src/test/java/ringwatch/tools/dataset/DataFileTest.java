package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;

/** An import saves only what the file's writer wrote. */
class DataFileTest extends ImportStory {
    private static final String FLAGS = "subject,flag\n"
            + IntStream.range(0, 10_000).mapToObj(i -> "A" + i + ",mule\n").collect(Collectors.joining());

    static Stream<byte[]> damaged() throws IOException {
        var sound = packed(FLAGS);
        var wrongSum = sound.clone();
        wrongSum[sound.length - 8] ^= 1;
        return Stream.of(
                wrongSum,
                Arrays.copyOf(sound, sound.length - 100),
                joined(sound, "B,mule\n".getBytes(UTF_8)),
                joined(sound, new byte[512], packed("B,mule\n")),
                joined(sound, Arrays.copyOf(packed("B,mule\n"), 1)),
                joined(sound, Arrays.copyOf(packed("B,mule\n"), 5)));
    }

    @ParameterizedTest
    @MethodSource("damaged")
    void savesNothingOfADamagedArchiveAndAllOfTheOtherFiles(byte[] bytes) throws IOException {
        Files.write(dir.resolve("flags.csv.gz"), bytes);
        Files.writeString(dir.resolve("high_risk.csv"), "country\nIR\n");

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(saved.size()).isOne();
        assertThat(problems).singleElement().asString().contains("flags.csv.gz", "None of it");
    }

    @Test
    void readsEveryMemberOfAnArchive() throws IOException {
        Files.write(dir.resolve("flags.csv.gz"), joined(packed(FLAGS), packed(""), packed("B,mule\n")));

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(saved).hasSize(10_001).contains(mule("B", false));
    }

    @Test
    void namesAnArchiveThatPassesForText() throws IOException {
        Files.write(dir.resolve("flags.csv"), packed(FLAGS));

        assertThat(load(ReadOptions.NONE)).isFalse();

        assertThat(problems).singleElement().asString().contains("packed", ".gz");
    }

    @Test
    void aFileThatIsReplacedBeforeItsTurnIsReadByItsOwnHeader() throws IOException {
        Files.writeString(dir.resolve("high_risk.csv"), "country\nIR\n");
        Files.writeString(dir.resolve("history.csv"), HEADER + row("H1", ""));
        onStarted = () -> {
            onStarted = () -> {};
            replace("history.csv", "id,payee,payer,amount,time,payee_country\n" + row("H2", ""));
        };

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(((Event.History) saved.getLast()).transfer().payer()).isEqualTo(Name.of("B"));
    }

    @Test
    void noRowOfAnotherFileIsSavedUnderAFilesDigest() throws IOException {
        Files.writeString(dir.resolve("history.csv"), HEADER + row("H1", ""));
        onStarted = () -> replace("history.csv", HEADER + row("H2", ""));
        assertThatThrownBy(() -> load(ReadOptions.NONE)).hasMessageContaining("history.csv has changed");
        onStarted = () -> {};
        replace("history.csv", HEADER + row("H1", ""));

        assertThat(load(ReadOptions.NONE)).isTrue();

        assertThat(savedIds()).containsExactly("H1");
    }

    private void replace(String name, String text) {
        try {
            Files.move(Files.writeString(dir.resolve("next"), text), dir.resolve(name), REPLACE_EXISTING);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] joined(byte[]... parts) {
        var all = new ByteArrayOutputStream();
        Stream.of(parts).forEach(all::writeBytes);
        return all.toByteArray();
    }

    private static byte[] packed(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
