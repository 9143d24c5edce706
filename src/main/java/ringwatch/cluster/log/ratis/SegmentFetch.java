package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.memory.HeapBudget;

/**
 * Collects the entries of one damaged segment from the other members, whose own segments may end elsewhere. It stays with a member
 * for as long as that has the next entry. Owned by the keeper's thread, which it never makes wait.
 *
 * <p>Of several missing segments it collects the first, since a segment has one term and a bounded size.
 */
final class SegmentFetch {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** After a member's first answer, since it may be mending those very entries. */
    private static final Duration LEAST_SEARCH = Duration.ofSeconds(5);

    /** With fewer in reach the log stands still anyway, so nothing is gained by giving up. */
    private static final int LEAST_LACKING = 2;

    final Segment segment;

    private final Context context;
    private final MemberLinks peers;
    private final List<Place> around;
    private final Predicate<Place> isOwn;
    private final boolean isMissing;
    private final Map<Long, LogEntryProto> salvaged;
    private final List<LogEntryProto> entries = new ArrayList<>();
    private final Set<Integer> lacking = new HashSet<>();
    private final Stopwatch sinceProgress = new Stopwatch();
    private @Nullable CompletableFuture<Message> answer;
    private long bytes;
    private boolean isFull;
    private boolean hasAskedAll;
    private int asked;
    private int turn;

    /** {@code isOwn} tells the segment's entries by index and term, which makes two entries the same (Raft, section 5.3). So are all those of a member that has the entries {@code around} them. */
    SegmentFetch(Context context, MemberLinks peers, Segment.Rot rot, List<Place> around, Predicate<Place> isOwn)
            throws IOException {
        this.around = around;
        isMissing = Files.notExists(rot.segment.file());
        salvaged = rot.segment.salvage();
        this.segment = rot.segment;
        this.context = context;
        this.peers = peers;
        this.isOwn = isOwn;
        context.logger()
                .error("The log is damaged: {}. Fetching that segment from the other members", rot.getMessage());
        takeSalvaged();
    }

    /** Takes an answer, if one has come, and asks for more. */
    void step(List<Seat> members) throws IOException {
        if (answer != null && !answer.isDone()) {
            return;
        } else if (answer != null) {
            onAnswer(answer.join());
            answer = null;
        }
        var others =
                members.stream().filter(seat -> seat.node() != context.node()).toList();
        hasAskedAll = turn > others.size();
        if (isWhole()) {
            return;
        }
        var source = Seat.find(others, asked).filter(_ -> turn == 0).orElseGet(() -> others.get(turn % others.size()));
        asked = source.node();
        answer = peers.call(source, new Message.Fetch(next(), around), PATIENCE);
    }

    /** Whether no member in reach gives the next entry. */
    boolean isStuck() {
        return !isWhole() && hasAskedAll && lacking.size() >= LEAST_LACKING && sinceProgress.passed(LEAST_SEARCH);
    }

    /** Those that have answered without it. */
    Set<Integer> lacking() {
        return Set.copyOf(lacking);
    }

    /** Once it is whole. */
    void store() throws IOException {
        var mended = segment.sibling(segment.first(), next() - 1);
        mended.replace(entries, Folders.create(context.folder().incoming()).resolve("segment"));
        context.logger().warn("Mended {} with the other members' entries", mended.file());
    }

    private void onAnswer(Message message) throws IOException {
        int before = entries.size();
        if (message instanceof Message.Fetched(var fetched, boolean agrees)) {
            if (lacking.add(asked)) {
                sinceProgress.reset();
            }
            for (var each : fetched) {
                var entry = LogEntryProto.parseFrom(each);
                if (!isWhole() && entry.getIndex() == next() && (agrees || isOwn.test(SoundEntries.placeOf(entry)))) {
                    take(entry);
                }
            }
            takeSalvaged();
        }
        turn++;
        if (entries.size() > before) {
            turn = 0;
            lacking.clear();
            sinceProgress.reset();
        }
    }

    private void takeSalvaged() {
        for (var entry = salvaged.get(next());
                entry != null && isOwn.test(SoundEntries.placeOf(entry));
                entry = salvaged.get(next())) {
            take(entry);
        }
    }

    private void take(LogEntryProto entry) {
        bytes += entry.getSerializedSize();
        isFull = isMissing
                && !entries.isEmpty()
                && (entry.getTerm() != entries.getLast().getTerm() || bytes > HeapBudget.SEGMENT_BYTES);
        if (!isFull) {
            entries.add(entry);
        }
    }

    boolean isWhole() {
        return isFull || next() > segment.last();
    }

    private long next() {
        return segment.first() + entries.size();
    }
}
