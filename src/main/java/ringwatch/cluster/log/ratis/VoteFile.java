package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.lang.reflect.Proxy;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * The file of a member's term and vote, written by one thread at a time and never set back. A candidate in Ratis writes it
 * under a lock of its own, so it may meet the answer to a rival in the one temporary file, and one of them then fails.
 */
final class VoteFile implements RaftStorageMetadataFile {
    private final RaftStorageMetadataFile file;

    VoteFile(RaftStorageMetadataFile file) {
        this.file = file;
    }

    /** Ratis offers no way in, so this replaces the storage that its log asks for the file. */
    static void install(RaftServer.Division division) {
        var storage = division.getRaftStorage();
        var votes = new VoteFile(storage.getMetadataFile());
        var guarded = Proxy.newProxyInstance(
                RaftStorage.class.getClassLoader(),
                new Class<?>[] {RaftStorage.class},
                (_, method, arguments) ->
                        method.getName().equals("getMetadataFile") ? votes : method.invoke(storage, arguments));
        try {
            var field = SegmentedRaftLog.class.getDeclaredField("storage");
            field.setAccessible(true);
            field.set(division.getRaftLog(), guarded);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of Ratis keeps its storage elsewhere", e);
        }
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() throws IOException {
        return file.getMetadata();
    }

    /** Leaves out what was overtaken while it waited: an earlier term, or the same one before its vote. */
    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        long term = file.getMetadata().getTerm();
        boolean hasVote = !next.getVotedFor().toString().isEmpty();
        if (next.getTerm() > term || (next.getTerm() == term && hasVote)) {
            file.persist(next);
        }
    }
}
