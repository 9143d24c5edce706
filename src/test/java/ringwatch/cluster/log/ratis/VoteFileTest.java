package ringwatch.cluster.log.ratis;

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
        try (var storage = StorageImplUtils.newRaftStorage(
                folder.toFile(), SizeInBytes.ZERO, RaftStorage.StartupOption.FORMAT, CorruptionPolicy.EXCEPTION)) {
            storage.initialize();
            var votes = new VoteFile(storage.getMetadataFile());

            LongStream.rangeClosed(1, 200).parallel().forEach(term -> vote(votes, term));
            votes.persist(RaftStorageMetadata.valueOf(200, null));
            vote(votes, 199);

            assertThat(votes.getMetadata()).isEqualTo(RaftStorageMetadata.valueOf(200, CANDIDATE));
        }
    }

    private static void vote(VoteFile votes, long term) {
        try {
            votes.persist(RaftStorageMetadata.valueOf(term, CANDIDATE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
