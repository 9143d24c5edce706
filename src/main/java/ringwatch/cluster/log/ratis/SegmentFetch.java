package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import ringwatch.base.files.StoredFile;

/**
 * Collects the entries of one damaged segment from the other members, whose own segments may end elsewhere. It stays with a member
 * for as long as that has the next entry. Owned by the keeper's thread, which it never makes wait.
 */
final class SegmentFetch {
    /** An answer ends with the entry that reaches this. */
    private static final int ANSWER_BYTES = 1 << 20;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    final Segment segment;

    private final MemberLinks peers;
    private final List<LogEntryProto> entries = new ArrayList<>();
    private CompletableFuture<Message> answer = CompletableFuture.completedFuture(new Message.Fetched(List.of()));
    private int misses;

    SegmentFetch(Segment segment, MemberLinks peers) {
        this.segment = segment;
        this.peers = peers;
    }

    /** The other member's side. It reads the file itself, so that damage there is no failure of Ratis's. */
    static CompletableFuture<Message> answer(LogFolder folder, Message.Fetch wanted) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return new Message.Fetched(soundEntriesFrom(folder, wanted.firstIndex()));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private static List<byte[]> soundEntriesFrom(LogFolder folder, long index) throws IOException {
        var found = new ArrayList<byte[]>();
        for (var segment : Segment.allIn(folder)) {
            if (segment.first() <= index && index <= segment.last()) {
                var sound =
                        SegmentContent.of(StoredFile.readAll(segment.file())).entries();
                for (long at = index - segment.first(), bytes = 0; at < sound.size() && bytes < ANSWER_BYTES; at++) {
                    found.add(LogEntryProto.parseFrom(sound.get((int) at)).toByteArray());
                    bytes += found.getLast().length;
                }
            }
        }
        return found;
    }

    /** Returns whether it has ended: with all entries, or since no member gave the next. A further step asks them all again. */
    boolean step(Replica own, List<Seat> others) throws IOException {
        if (!answer.isDone()) {
            return false;
        }
        int before = entries.size();
        if (answer.join() instanceof Message.Fetched(var fetched)) {
            take(fetched, own);
        }
        misses += entries.size() == before ? 1 : 0;
        if (isWhole() || misses > others.size()) {
            misses = 0;
            return true;
        }
        answer = peers.call(others.get(misses - 1), new Message.Fetch(next()), PATIENCE);
        return false;
    }

    boolean isWhole() {
        return next() > segment.last();
    }

    List<LogEntryProto> entries() {
        return entries;
    }

    /** Ratis has each entry's term in memory, and entries of one index and term are the same (Raft, section 5.3). */
    private void take(List<byte[]> fetched, Replica own) throws IOException {
        for (var bytes : fetched) {
            var entry = LogEntryProto.parseFrom(bytes);
            var place = new Place(entry.getTerm(), entry.getIndex());
            if (!isWhole() && place.equals(Place.of(own.log().getTermIndex(next())))) {
                entries.add(entry);
            }
        }
    }

    private long next() {
        return segment.first() + entries.size();
    }
}
