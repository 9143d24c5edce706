package ringwatch.serve.archive;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static ringwatch.serve.archive.ArchiveFilesTest.fill;
import static ringwatch.serve.archive.ArchiveFilesTest.indexesOn;
import static ringwatch.serve.archive.ArchiveFilesTest.range;
import static ringwatch.serve.archive.ArchiveFilesTest.writerOn;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.serve.shelf.BreakingRelay;
import ringwatch.serve.shelf.LocalS3;
import ringwatch.serve.shelf.S3Settings;
import ringwatch.serve.shelf.S3Shelf;
import ringwatch.serve.shelf.Shelf;

/** Against a real server, with no cluster. */
class S3ShelfIT {
    private static LocalS3 store;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        store = new LocalS3(folder);
    }

    @AfterAll
    static void stop() {
        store.close();
    }

    @Test
    void aLargeFileGoesUpAndComesDownThroughBrokenConnections() throws Exception {
        var bytes = new byte[20 << 20];
        new Random(1).nextBytes(bytes);
        try (var relay = new BreakingRelay(store.port())) {
            var shelf = LocalS3.shelf("large", relay.port(), S3Shelf.PATIENT);
            relay.longOnesToBreak.set(2);
            shelf.write("file", out -> {
                for (int at = 0; at < bytes.length; at += 1 << 20) {
                    out.write(bytes, at, 1 << 20);
                }
                relay.answersToLose.set(2);
            });
            assertThat(relay.longOnesToBreak).hasValue(0);

            relay.longOnesToBreak.set(2);
            try (var in = shelf.open("file")) {
                assertThat(Arrays.mismatch(in.readAllBytes(), bytes)).isEqualTo(-1);
            }
            assertThat(relay.longOnesToBreak).hasValue(0);
        }
    }

    /** It is larger than the sockets' buffers, so the write itself blocks. */
    @Test
    @Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anUploadWhoseConnectionFallsSilentIsSentAgain() throws Exception {
        try (var relay = new BreakingRelay(store.port())) {
            relay.longOnesToSilence.set(1);

            LocalS3.shelf("silent", relay.port(), S3Shelf.BRIEF).create("block", new byte[5 << 20]);

            assertThat(relay.longOnesToSilence).hasValue(0);
        }
        assertThat(store.shelf("silent").read("block")).hasSize(5 << 20);
    }

    @Test
    void keysThatTheStoreRefusesAreNoOutage() {
        var environment = new HashMap<>(LocalS3.environment(store.port()));
        environment.put("AWS_ACCESS_KEY_ID", "withdrawn");
        var shelf = new S3Shelf("s3://" + LocalS3.BUCKET + "/keys", new S3Settings(environment), S3Shelf.BRIEF);

        assertThatThrownBy(() -> shelf.create("block", new byte[1])).isInstanceOf(Shelf.KeysRefused.class);
    }

    @Test
    void aFileThatFailsLeavesNeitherAnObjectNorParts() {
        var shelf = store.shelf("failed");

        assertThatThrownBy(() -> shelf.write("file", out -> {
                    out.write(new byte[9 << 20]);
                    throw new IOException("the cluster is gone");
                }))
                .hasMessage("the cluster is gone");

        assertThatThrownBy(() -> shelf.open("file")).isInstanceOf(NoSuchFileException.class);
        assertThat(store.unfinishedUploads()).isZero();
    }

    @Test
    void ofSeveralThatCreateOneNameJustOneSucceedsAndALostAnswerIsNoRival() throws Exception {
        var shelf = store.shelf("race");
        var runs = IntStream.range(0, 8)
                .mapToObj(writer -> CompletableFuture.supplyAsync(
                        () -> catchThrowable(() -> shelf.create("id", new byte[] {(byte) writer})) == null,
                        Thread.ofPlatform()::start))
                .toList();
        assertThat(runs).map(CompletableFuture::join).containsOnlyOnce(true);

        try (var relay = new BreakingRelay(store.port())) {
            relay.answersToLose.set(1);
            LocalS3.shelf("race", relay.port(), S3Shelf.BRIEF).create("other", new byte[1]);
            assertThat(relay.answersToLose).hasValue(0);
        }
    }

    @Test
    void aPrefixDoesNotSeeAnotherThatBeginsLikeIt() throws Exception {
        store.shelf("day 1+ü0").create("id", new byte[1]);

        assertThat(store.shelf("day 1+ü").isEmpty()).isTrue();
        assertThat(store.shelf("day 1+ü0/").list("", 5)).containsExactly("id");
    }

    @Test
    void aBlockThatArrivedThoughItsWriteFailedIsTakenAsItIs() throws Exception {
        try (var relay = new BreakingRelay(store.port())) {
            var writer = fill(writerOn(LocalS3.shelf("late", relay.port(), 1)), 1, 3);
            relay.answersToLose.set(1);
            assertThatThrownBy(() -> fill(writer, 4, 4)).isInstanceOf(IOException.class);

            assertThatThrownBy(() -> writer.append(0, List.of(entry(4), entry(5)), List.of()))
                    .isInstanceOf(FileAlreadyExistsException.class);
            fill(writer, 5, 6);
        }
        assertThat(indexesOn(store.shelf("late"), 1)).isEqualTo(range(1, 6));
    }

    @Test
    void aWriterThatWasReplacedHarmsNothingAndLearnsOfIt() throws Exception {
        var shelf = store.shelf("two");
        var lost = new CompletableFuture<IOException>();
        try (var relay = new BreakingRelay(store.port());
                var _ = ArchiveWriter.lock(LocalS3.shelf("two", relay.port(), 1), lost::complete)) {
            var old = writerOn(shelf);
            relay.isDown = true;
            try (var _ = ArchiveWriter.lock(shelf, _ -> {})) {
                var successor = fill(writerOn(shelf), 1, 5);

                assertThatThrownBy(() -> fill(old, 1, 1)).isInstanceOf(FileAlreadyExistsException.class);
                fill(old, 6, 6);
                assertThatThrownBy(() -> fill(successor, 6, 6)).isInstanceOf(FileAlreadyExistsException.class);
                fill(successor, 7, 8);

                relay.isDown = false;
                assertThat(lost.get(3, MINUTES)).hasMessageContaining("Another archiver is writing");
            }
        }
        assertThat(indexesOn(shelf, 1)).isEqualTo(range(1, 8));
    }

    @Test
    void anArchiveOfOverAPageOfObjectsIsReadFromAnyEntryAndADroppedOneIsAGap() throws Exception {
        var shelf = store.shelf("long");
        var writer = writerOn(shelf);
        for (long index = 1; index < 1100; index++) {
            writer.append(0, List.of(entry(index)), List.of());
        }
        fill(writerOn(shelf), 1100, 1100);

        assertThat(indexesOn(shelf, 1)).isEqualTo(range(1, 1100));
        assertThat(indexesOn(shelf, 1090)).isEqualTo(range(1090, 1100));
        shelf.delete(Segment.nameAfter(1095));
        assertThatThrownBy(() -> indexesOn(shelf, 1090)).hasMessageContaining("has a gap");
    }

    @Test
    void wrongOrMissingSettingsAreNamed() {
        var wrong = new HashMap<>(LocalS3.environment(store.port()));
        assertThatThrownBy(() -> shelfWith("s3://absent/x", wrong).isEmpty())
                .hasMessageContainingAll("s3://absent/x", "bucket does not exist");
        assertThatThrownBy(() -> shelfWith("s3:/vault", wrong)).hasMessageContaining("s3://BUCKET/PREFIX");
        wrong.put("AWS_SECRET_ACCESS_KEY", "another");
        assertThatThrownBy(() -> shelfWith("s3://vault/x", wrong).isEmpty()).hasMessageContaining("signature");
        wrong.remove("AWS_SECRET_ACCESS_KEY");
        assertThatThrownBy(() -> shelfWith("s3://vault/x", wrong)).hasMessageContaining("AWS_SECRET_ACCESS_KEY");
    }

    private static S3Shelf shelfWith(String url, Map<String, String> environment) {
        return new S3Shelf(url, new S3Settings(environment), 1);
    }

    private static ReplicatedLog.Entry entry(long index) {
        return new ReplicatedLog.Entry(index, 1, Envelope.seal(index, List.of()));
    }
}
