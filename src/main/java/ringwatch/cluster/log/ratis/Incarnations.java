package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import ringwatch.base.files.Folders;
import ringwatch.base.files.StoredFile;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.log.ratis.Acquaintance.Sighting;

/**
 * Keeps a member's {@link Acquaintance}. It is on disk only from a planned stop to the next start, which deletes it before it answers
 * anyone. So a disk that has it is either the newest, or a copy that was put back. Any thread may call.
 */
final class Incarnations {
    private static final Sealed<Farewell> SEALED = new Sealed<>(Farewell.class, 1);

    private final Path file;
    private final long present = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final Farewell found;
    private final Map<Integer, Sighting> sightings = new TreeMap<>();

    /** For each node, how often something has happened that outdates the answers which are on their way from it. */
    private final Map<Integer, Long> changes = new TreeMap<>();

    /** It names the log's end, since one file may be newer than the others. */
    record Farewell(long incarnation, long term, Place last, List<Sighting> sightings) {
        static final Farewell NONE = new Farewell(Acquaintance.NOBODY, 0, Place.NOWHERE, List.of());
    }

    Incarnations(Path file) throws IOException {
        this.file = file;
        if (Files.notExists(file)) {
            found = Farewell.NONE;
        } else {
            found = SEALED.open(StoredFile.readAllOrNone(file)).orElse(Farewell.NONE);
            Files.delete(file);
        }
        // Also if it was not there, since an earlier start may have ended just before this line.
        forceFolder();
        found.sightings.forEach(seen -> sightings.put(seen.node(), seen));
    }

    long present() {
        return present;
    }

    synchronized Acquaintance acquaintance(long term, Place last) {
        boolean isWhole = term >= found.term && !last.isBelow(found.last);
        return new Acquaintance(
                present, isWhole ? found.incarnation : Acquaintance.NOBODY, List.copyOf(sightings.values()));
    }

    /** Whether no later incarnation of the node has asked this member. */
    synchronized boolean isLatest(int node, long incarnation) {
        var seen = sightings.get(node);
        return incarnation == present || (seen != null && seen.isSure() && seen.last() == incarnation);
    }

    /** Before the report is given. */
    synchronized void onAsked(int node, long incarnation) {
        changes.merge(node, 1L, Long::sum);
        sightings.put(node, sighting(node).then(incarnation, false));
    }

    /** Before a call. Whoever answers it is the node's newest incarnation, unless another asks meanwhile. */
    synchronized LongConsumer onCalling(int node) {
        var before = changes.get(node);
        return incarnation -> {
            synchronized (this) {
                if (Objects.equals(before, changes.get(node))) {
                    sightings.put(node, sighting(node).then(incarnation, true));
                }
            }
        };
    }

    /**
     * From here on this member is believed, though its disk may have been put back. So of what the disk said, only that stays
     * which the others have just confirmed.
     *
     * @param resumed the nodes that were found to go on from their planned stops
     */
    synchronized void onPassed(Map<Integer, GuardReport> reports, List<Integer> resumed) {
        sightings.values().removeIf(seen -> {
            var report = reports.get(seen.node());
            return !resumed.contains(seen.node())
                    && (report == null || report.acquaintance().present() != seen.last());
        });
        sightings.replaceAll((node, seen) ->
                resumed.contains(node) ? seen : new Sighting(node, Acquaintance.NOBODY, seen.last(), seen.isSure()));
    }

    /** Under other seats a node can pass the guard without asking this member. */
    synchronized void onSeatsMoving() {
        sightings.keySet().forEach(node -> changes.merge(node, 1L, Long::sum));
        sightings.clear();
    }

    /** Once this member answers nobody, and all that it has acknowledged is on disk. */
    void leave(long term, Place last) throws IOException {
        var farewell =
                new Farewell(present, term, last, acquaintance(term, last).sightings());
        LogFolder.replace(file, SEALED.seal(farewell));
        forceFolder();
    }

    private Sighting sighting(int node) {
        return sightings.getOrDefault(node, new Sighting(node, Acquaintance.NOBODY, Acquaintance.NOBODY, false));
    }

    private void forceFolder() throws IOException {
        Folders.force(Objects.requireNonNull(file.getParent()));
    }
}
