package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** What a member's files still hold. They are read past Ratis, so that damage in them is no failure of its. */
record SoundEntries(LogFolder folder) {
    /** An answer ends with the entry that reaches this. */
    private static final int ANSWER_BYTES = 1 << 20;

    /** For another member's {@link SegmentFetch}. */
    CompletableFuture<Message> answer(Message.Fetch wanted) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        // Before and after, since a leader may be replacing these entries.
                        boolean agreed = agreeWith(wanted);
                        var entries = from(wanted.firstIndex());
                        return new Message.Fetched(entries, agreed && agreeWith(wanted));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    Optional<Place> firstAfter(long index) throws IOException {
        for (var segment : Segment.allIn(folder)) {
            var first = segment.first() > index ? segment.salvage().firstEntry() : null;
            if (first != null) {
                return Optional.of(placeOf(first.getValue()));
            }
        }
        return Optional.empty();
    }

    static Place placeOf(LogEntryProto entry) {
        return new Place(entry.getTerm(), entry.getIndex());
    }

    private List<byte[]> from(long index) throws IOException {
        var found = new ArrayList<byte[]>();
        for (var segment : Segment.holding(folder, index)) {
            var sound = segment.salvage();
            for (long at = index, bytes = 0; sound.containsKey(at) && bytes < ANSWER_BYTES; at++) {
                found.add(sound.get(at).toByteArray());
                bytes += found.getLast().length;
            }
        }
        return found;
    }

    /** What is left below the trim point may never have been committed. */
    private boolean agreeWith(Message.Fetch wanted) throws IOException {
        for (var place : wanted.around()) {
            var holding = Segment.holding(folder, place.index());
            var entry = holding.size() == 1 ? holding.getFirst().salvage().get(place.index()) : null;
            if (entry == null || !placeOf(entry).equals(place)) {
                return false;
            }
        }
        return !wanted.around().isEmpty()
                && Segment.holding(folder, wanted.firstIndex()).size() == 1
                && wanted.firstIndex()
                        > new TrimPoint(folder.trimPoints()).newest().index();
    }
}
