package ringwatch.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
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

            assertThat(votes.getMetadata()).isEqualTo(RaftStorageMetadata.valueOf(200, CANDIDATE));
        }
    }

    @Test
    void aWriteThatFailsLeavesTheLastVote(@TempDir Path folder) throws IOException {
        try (var storage = open(folder, RaftStorage.StartupOption.FORMAT)) {
            var votes = new VoteFile(storage);
            vote(votes, 7);
            Files.createSymbolicLink(folder.resolve("current/raft-meta.tmp"), Path.of("/dev/full"));

            assertThatThrownBy(() -> vote(votes, 8)).hasMessageContaining("No space left");
            assertThat(folder.resolve("current/raft-meta")).isRegularFile();
        }
        try (var storage = open(folder, RaftStorage.StartupOption.RECOVER)) {
            assertThat(storage.getMetadataFile().getMetadata()).isEqualTo(RaftStorageMetadata.valueOf(7, CANDIDATE));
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
