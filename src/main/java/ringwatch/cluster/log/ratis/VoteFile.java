package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import ringwatch.base.files.StoredFile;

/**
 * The file of a member's term and vote, written by one thread at a time and never set back. Ratis's own writer puts an empty
 * file in its place when the disk is full. And a candidate in Ratis writes under a lock of its own, so it may meet the answer to
 * a rival in the one temporary file.
 */
final class VoteFile implements RaftStorageMetadataFile {
    private final Path file;
    private RaftStorageMetadata stored;

    VoteFile(RaftStorage storage) throws IOException {
        this(
                in(storage.getStorageDir().getCurrentDir().toPath()),
                storage.getMetadataFile().getMetadata());
    }

    VoteFile(Path file, RaftStorageMetadata stored) {
        this.file = file;
        this.stored = stored;
    }

    static Path in(Path segments) {
        return segments.resolve("raft-meta");
    }

    static boolean isSound(Path file) throws IOException {
        return !Files.notExists(file)
                && new String(StoredFile.readAllOrNone(file), ISO_8859_1)
                        .lines()
                        .filter(line -> !line.startsWith("#"))
                        .sorted()
                        .collect(Collectors.joining(" "))
                        .matches("term=\\d{1,18} votedFor=\\d*");
    }

    static void write(Path file, RaftStorageMetadata vote) throws IOException {
        LogFolder.replace(
                file, ("term=" + vote.getTerm() + "\nvotedFor=" + vote.getVotedFor() + "\n").getBytes(ISO_8859_1));
    }

    /** Ratis offers no way in, so this replaces the storage that its log asks for the file. */
    static void install(RaftServer.Division division) throws IOException {
        var storage = division.getRaftStorage();
        var votes = new VoteFile(storage);
        var guarded = Proxy.newProxyInstance(
                RaftStorage.class.getClassLoader(),
                new Class<?>[] {RaftStorage.class},
                (_, method, arguments) ->
                        method.getName().equals("getMetadataFile") ? votes : method.invoke(storage, arguments));
        Fields.set(division.getRaftLog(), "storage", guarded);
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() {
        return stored;
    }

    /** Leaves out what was overtaken while it waited: an earlier term, or the same one without its first vote. */
    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        long term = stored.getTerm();
        if (next.getTerm() > term || (next.getTerm() == term && hasVote(next) && !hasVote(stored))) {
            write(file, next);
            stored = next;
        }
    }

    private static boolean hasVote(RaftStorageMetadata vote) {
        return !vote.getVotedFor().toString().isEmpty();
    }
}
