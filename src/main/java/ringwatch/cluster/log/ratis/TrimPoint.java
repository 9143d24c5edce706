package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.base.wire.Sealed;

/**
 * What Ratis takes for a snapshot: a file that is named after the last entry that was trimmed, and holds the seats as of that
 * entry. A member that needs older entries is sent this file, and its node gets the state that they made from another node.
 * Whoever changes its folder holds its lock.
 */
final class TrimPoint implements StateMachineStorage {
    private static final Pattern NAME = Pattern.compile("trimmed-(\\d+)-(\\d+)");
    private static final Sealed<Content> SEALED = new Sealed<>(Content.class, 2);

    private final Path folder;

    /** The seats at the point, and those that have been committed since, by index. */
    private final NavigableMap<Long, RaftConfigurationProto> seats = new ConcurrentSkipListMap<>();

    private volatile @Nullable SnapshotInfo latest;

    record Content(Place place, byte[] seats) {}

    /** A point as it is sent to a follower, with its seats in the form of an entry. */
    record Parcel(SnapshotInfo file, LogEntryProto seats) {}

    TrimPoint(Path folder) {
        this.folder = folder;
    }

    static TrimPoint of(RaftServer.Division division) {
        return (TrimPoint) division.getStateMachine().getStateMachineStorage();
    }

    /** Where the log is trimmed, by the names of the files. */
    Place newest() throws IOException {
        return LogFolder.list(folder).stream()
                .map(file -> NAME.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(name -> new Place(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .max(Comparator.naturalOrder())
                .orElse(Place.NOWHERE);
    }

    /** Empty if the file is damaged, or from a release that kept no seats in it. */
    Optional<RaftConfigurationProto> storedSeats(Place place) throws IOException {
        var content = SEALED.open(StoredFile.readAllOrNone(file(place))).filter(sound -> sound.place.equals(place));
        return content.isEmpty()
                ? Optional.empty()
                : Optional.of(RaftConfigurationProto.parseFrom(content.get().seats));
    }

    static LogEntryProto asEntry(Place place, RaftConfigurationProto seats) {
        return LogEntryProto.newBuilder()
                .setTerm(place.term())
                .setIndex(place.index())
                .setConfigurationEntry(seats)
                .build();
    }

    /** From any thread. */
    void onSeatsCommitted(long index, RaftConfigurationProto committed) {
        seats.put(index, committed);
    }

    /** From any thread: the nodes in the last seats that are known to be committed, of both sets during a move. */
    List<Integer> lastSeated() {
        return Stream.ofNullable(seats.lastEntry())
                .map(Map.Entry::getValue)
                .flatMap(last -> Stream.concat(last.getPeersList().stream(), last.getOldPeersList().stream()))
                .map(peer -> Seat.node(RaftPeerId.valueOf(peer.getId())))
                .distinct()
                .toList();
    }

    /** Durably moves the point up, to an entry that Ratis has applied. */
    synchronized void advance(Place place) throws IOException {
        store(place, seatsAt(place));
    }

    synchronized void store(Place place, RaftConfigurationProto seatsThere) throws IOException {
        LogFolder.replace(
                Folders.create(folder).resolve(file(place).getFileName()),
                SEALED.seal(new Content(place, seatsThere.toByteArray())));
        Folders.force(folder);
        show(place, seatsThere);
        for (var file : LogFolder.list(folder)) {
            if (!file.equals(file(place))) {
                Files.delete(file);
            }
        }
    }

    /** Writes the file anew, so that no damage to it reaches another member. */
    synchronized Parcel pack() throws IOException {
        var place = Place.of(Objects.requireNonNull(latest).getTermIndex());
        advance(place);
        return new Parcel(Objects.requireNonNull(latest), asEntry(place, seatsAt(place)));
    }

    synchronized void load() throws IOException {
        var place = newest();
        if (!place.equals(Place.NOWHERE)) {
            show(place, storedSeats(place).orElseThrow(() -> new Inspection.Damage(file(place), "fails its checksum")));
        }
    }

    private RaftConfigurationProto seatsAt(Place place) {
        return Objects.requireNonNull(seats.floorEntry(place.index()), "a log begins with its seats")
                .getValue();
    }

    private void show(Place place, RaftConfigurationProto seatsThere) {
        seats.put(place.index(), seatsThere);
        seats.headMap(place.index()).clear();
        latest = new SingleFileSnapshotInfo(new FileInfo(file(place), null), place.term(), place.index());
    }

    private Path file(Place place) {
        return folder.resolve("trimmed-" + place.term() + "-" + place.index());
    }

    @Override
    public void init(RaftStorage storage) throws IOException {
        load();
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latest;
    }

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
