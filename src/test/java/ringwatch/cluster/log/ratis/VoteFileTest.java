package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteFileTest {
    private static final RaftPeerId CANDIDATE = Seat.id(1);

    @Test
    void writersThatMeetLeaveTheLatestTermWithItsVote(@TempDir Path folder) throws IOException {
        try (var storage = open(folder, RaftStorage.StartupOption.FORMAT)) {
            var votes = new VoteFile(storage);

            LongStream.rangeClosed(1, 200).parallel().forEach(term -> vote(votes, term));
            votes.persist(RaftStorageMetadata.valueOf(200, null));
            vote(votes, 199);
            votes.persist(RaftStorageMetadata.valueOf(200, Seat.id(2)));

            assertThat(votes.getMetadata()).isEqualTo(RaftStorageMetadata.valueOf(200, CANDIDATE));
        }
    }

    /** A process whose files may not grow finds, as on a full disk, that it can make and force a file but not write to it. */
    @Test
    void aWriteThatFailsLeavesTheLastVote(@TempDir Path folder) throws IOException, InterruptedException {
        try (var storage = open(folder, RaftStorage.StartupOption.FORMAT)) {
            vote(new VoteFile(storage), 7);
        }

        var voter = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -f 0; exec \"$@\"",
                        "sh",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Voter.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(voter.getInputStream()).asString(UTF_8).contains("File too large", "VoteFile.persist");
        assertThat(voter.waitFor()).isNotZero();
        assertThat(folder.resolve("current/raft-meta")).isNotEmptyFile();
        try (var storage = open(folder, RaftStorage.StartupOption.RECOVER)) {
            assertThat(storage.getMetadataFile().getMetadata()).isEqualTo(RaftStorageMetadata.valueOf(7, CANDIDATE));
        }
    }

    static final class Voter {
        private Voter() {}

        static void main(String[] arguments) throws IOException {
            var folder = Path.of(arguments[0]);
            vote(new VoteFile(VoteFile.in(folder.resolve("current")), RaftStorageMetadata.valueOf(7, CANDIDATE)), 8);
        }
    }

    private static RaftStorage open(Path folder, RaftStorage.StartupOption option) throws IOException {
        var storage =
                StorageImplUtils.newRaftStorage(folder.toFile(), SizeInBytes.ZERO, option, CorruptionPolicy.EXCEPTION);
        storage.initialize();
        return storage;
    }

    private static void vote(VoteFile votes, long term) {
        try {
            votes.persist(RaftStorageMetadata.valueOf(term, CANDIDATE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
