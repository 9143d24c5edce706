package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.files.StoredFile;

/**
 * Ratis's file of the seats. It has no checksum, and Ratis leaves it empty or old when a write fails. So each start makes it
 * anew from the {@link TrimPoint}, and it is read only if nothing else tells the seats.
 */
final class SeatsFile {
    private final Path file;

    SeatsFile(LogFolder folder) {
        file = folder.segments().resolve("raft-meta.conf");
    }

    void write(Place place, RaftConfigurationProto seats) throws IOException {
        LogFolder.replace(file, TrimPoint.asEntry(place, seats).toByteArray());
    }

    /** For a log that was never trimmed, whose entries tell all. */
    void delete() throws IOException {
        Files.deleteIfExists(file);
    }

    /** A wrong address passes, since members are called by their ids. A seat whose tag has changed turns into another field. */
    Optional<RaftConfigurationProto> readIfPlausible(List<Seat> known) throws IOException {
        try {
            return Optional.of(LogEntryProto.parseFrom(StoredFile.readAllOrNone(file))
                            .getConfigurationEntry())
                    .filter(seats -> seats.getUnknownFields().asMap().isEmpty())
                    .filter(seats -> seats.getListenersCount() + seats.getOldListenersCount() == 0)
                    .filter(seats -> areSound(seats.getPeersList(), known))
                    .filter(seats -> seats.getOldPeersCount() == 0 || areSound(seats.getOldPeersList(), known));
        } catch (NoSuchFileException | InvalidProtocolBufferException unusable) {
            return Optional.empty();
        }
    }

    private static boolean areSound(List<RaftPeerProto> peers, List<Seat> known) {
        long sound = peers.stream()
                .filter(peer -> hasSoundId(peer, known))
                .map(RaftPeerProto::getId)
                .distinct()
                .count();
        return sound >= ClusterConfig.FEWEST_SEATS && sound <= ClusterConfig.MOST_SEATS && sound == peers.size();
    }

    private static boolean hasSoundId(RaftPeerProto peer, List<Seat> known) {
        var id = peer.getId().toStringUtf8();
        if (!id.matches("0|[1-9]\\d{0,8}")) {
            return false;
        }
        // An id that is not known may be that of a node which was added lately.
        return Seat.among(known, Integer.parseInt(id))
                || known.stream().noneMatch(seat -> seat.address().equals(peer.getAddress()));
    }
}
