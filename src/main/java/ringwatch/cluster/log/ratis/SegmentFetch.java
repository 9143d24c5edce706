package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;

/**
 * Collects the entries of one damaged segment from the other members, whose own segments may end elsewhere. It stays with a member
 * for as long as that has the next entry. Owned by the keeper's thread, which it never makes wait.
 */
final class SegmentFetch {
    /** An answer ends with the entry that reaches this. */
    private static final int ANSWER_BYTES = 1 << 20;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** The member that has the entries may be starting too. */
    private static final Duration LEAST_SEARCH = Duration.ofSeconds(5);

    /** With fewer in reach the log stands still anyway, so nothing is gained by giving up. */
    private static final int LEAST_LACKING = 2;

    final Segment segment;

    private final Context context;
    private final MemberLinks peers;
    private final Predicate<Place> isOwn;
    private final List<LogEntryProto> entries = new ArrayList<>();
    private final Set<Integer> lacking = new HashSet<>();
    private final Stopwatch sinceProgress = new Stopwatch();
    private @Nullable CompletableFuture<Message> answer;
    private int asked;
    private int turn;

    /** {@code isOwn} tells the segment's entries by index and term, which makes two entries the same (Raft, section 5.3). */
    SegmentFetch(Context context, MemberLinks peers, Segment.Rot rot, Predicate<Place> isOwn) {
        this.segment = rot.segment;
        this.context = context;
        this.peers = peers;
        this.isOwn = isOwn;
        context.logger()
                .error("The log is damaged: {}. Fetching that segment from the other members", rot.getMessage());
    }

    static boolean isPossible(Context context) {
        return context.format().getAsInt() >= 5;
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
        for (var segment : Segment.holding(folder, index)) {
            var sound = SegmentContent.of(StoredFile.readAll(segment.file())).entries();
            for (long at = index - segment.first(), bytes = 0; at < sound.size() && bytes < ANSWER_BYTES; at++) {
                found.add(LogEntryProto.parseFrom(sound.get((int) at)).toByteArray());
                bytes += found.getLast().length;
            }
        }
        return found;
    }

    /** Returns whether it has ended: with all entries, or since no member gives the next. */
    boolean step(List<Seat> members) throws IOException {
        if (answer != null && !answer.isDone()) {
            return false;
        } else if (answer != null) {
            onAnswer(answer.join());
        }
        var others =
                members.stream().filter(seat -> seat.node() != context.node()).toList();
        if (isWhole()
                || (turn > others.size() && lacking.size() >= LEAST_LACKING && sinceProgress.passed(LEAST_SEARCH))) {
            return true;
        }
        var source = Seat.find(others, asked).filter(_ -> turn == 0).orElseGet(() -> others.get(turn % others.size()));
        asked = source.node();
        answer = peers.call(source, new Message.Fetch(next()), PATIENCE);
        return false;
    }

    /** Once it has ended. */
    void store() throws IOException {
        if (!isWhole()) {
            throw new Inspection.Damage(segment.file(), "has lost entry " + next() + ", which no member in reach has");
        }
        segment.replace(entries, Folders.create(context.folder().incoming()).resolve("segment"));
        context.logger().warn("Mended {} with the other members' entries", segment.file());
    }

    private void onAnswer(Message message) throws IOException {
        int before = entries.size();
        if (message instanceof Message.Fetched(var fetched)) {
            lacking.add(asked);
            for (var bytes : fetched) {
                var entry = LogEntryProto.parseFrom(bytes);
                if (!isWhole() && entry.getIndex() == next() && isOwn.test(new Place(entry.getTerm(), next()))) {
                    entries.add(entry);
                }
            }
        }
        turn++;
        if (entries.size() > before) {
            turn = 0;
            lacking.clear();
            sinceProgress.reset();
        }
    }

    private boolean isWhole() {
        return next() > segment.last();
    }

    private long next() {
        return segment.first() + entries.size();
    }
}
