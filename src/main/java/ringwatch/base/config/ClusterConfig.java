package ringwatch.base.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Deadline;
import ringwatch.base.model.Member;
import ringwatch.base.wire.Formats;

/**
 * What is fixed when a cluster is created. It is the same on every node.
 *
 * @param keySeed seeds the hash of names; a secret
 * @param zone for times that are written without one
 * @param members the nodes at creation. Later changes are in the log
 * @param adminTokenHash of the token in the cluster's folder. It alone can be replaced later
 * @param rebuildAfter how long a node may stay away before its copies are rebuilt elsewhere
 * @param restoredFrom the id of the backup that the cluster was made from, if any
 * @param groupsOfThree how its shards were first placed, from which the log replays. Release 0.1.0 did not store it
 * @param currentNamesOnly no release before the one that created it can have stored anything here. The first two left it out
 * @param lineage the first two left it out too. Where their restore's backup ended is unknown, so all items count as this cluster's own.
 *     The third did not look for such a restore before its own, so one is assumed
 * @param createdInFormat formats 1 to 3 left it out
 * @param longDeadline left out if the {@link Deadline} is the usual one
 */
public record ClusterConfig(
        UUID id,
        long keySeed,
        int shards,
        Currency currency,
        ZoneId zone,
        List<Member> members,
        String adminTokenHash,
        Duration rebuildAfter,
        @Nullable UUID restoredFrom,
        @Nullable Boolean groupsOfThree,
        @Nullable Boolean currentNamesOnly,
        Lineage lineage,
        @Nullable Integer createdInFormat,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration longDeadline) {
    /** What every log begins with, and a cluster needs at least. */
    public static final int LOG_SEATS = 5;

    /** From format 6, wherever a node is spare. Commits then take four disks, so that the guard can do with fewer answers. */
    public static final int MOST_SEATS = 6;

    /** What is left of five once one is declared lost. Commits still take three disks. */
    public static final int FEWEST_SEATS = 4;

    /** Came with the latest change to the rules for names. */
    public static final int FORMAT_OF_NAMES = 4;

    public ClusterConfig {
        lineage = Objects.requireNonNullElse(lineage, Lineage.NONE);
        if (restoredFrom != null && lineage.equals(Lineage.NONE)) {
            lineage = lineage.continuedBy(id, 0, 0, 0);
        } else if (restoredFrom != null && createdInFormat == null && !lineage.refusesUnmarked()) {
            lineage = lineage.precededBy(restoredFrom);
        }
    }

    /** A new cluster. */
    public ClusterConfig(
            UUID id,
            long keySeed,
            int shards,
            Currency currency,
            ZoneId zone,
            List<Member> members,
            String adminTokenHash,
            Duration rebuildAfter,
            @Nullable UUID restoredFrom) {
        this(
                id,
                keySeed,
                shards,
                currency,
                zone,
                members,
                adminTokenHash,
                rebuildAfter,
                restoredFrom,
                true,
                restoredFrom == null,
                Lineage.NONE,
                Formats.NEWEST,
                null);
    }

    /** A cluster with no past. */
    public ClusterConfig(
            UUID id,
            long keySeed,
            int shards,
            Currency currency,
            ZoneId zone,
            List<Member> members,
            String adminTokenHash,
            Duration rebuildAfter) {
        this(id, keySeed, shards, currency, zone, members, adminTokenHash, rebuildAfter, null);
    }

    /** The format that the cluster was created or restored in. Formats 1 to 3 all give 1. */
    public int firstFormat() {
        return Objects.requireNonNullElse(createdInFormat, 1);
    }

    public Deadline deadline() {
        return longDeadline == null ? Deadline.USUAL : Deadline.of(longDeadline);
    }

    public ClusterConfig withDeadline(Deadline deadline) {
        var length = deadline.equals(Deadline.USUAL) ? null : deadline.length();
        return with(members, adminTokenHash, currentNamesOnly, lineage, length);
    }

    public boolean mayHaveOldNames() {
        return !Boolean.TRUE.equals(currentNamesOnly) || firstFormat() < FORMAT_OF_NAMES;
    }

    /** Whether an earlier release created the cluster. */
    boolean isOfEarlierRelease() {
        return currentNamesOnly == null;
    }

    public List<Member> firstSeats() {
        return new Sites(members).firstSeats(LOG_SEATS);
    }

    /** The first seats, and a sixth if the cluster has a place for it. The log gives that one once it runs. */
    public List<Member> firstNamed() {
        var sites = new Sites(members);
        var six = sites.firstSeats(MOST_SEATS);
        return firstFormat() >= 6
                        && sites.allowsSix(six.stream().map(Member::id).toList())
                ? six
                : firstSeats();
    }

    /** For the log, which must know every node that may have a seat before it can read who has. It must find the same first seats, so those come first, and no sites. */
    public ClusterConfig knowing(List<Member> added) {
        var all = Stream.of(firstSeats(), members, added)
                .flatMap(List::stream)
                .distinct()
                .map(member -> member.in(null))
                .toList();
        return with(all, adminTokenHash, currentNamesOnly, lineage, longDeadline);
    }

    /** With what a backup says of its past. */
    public ClusterConfig inheriting(Lineage newLineage, @Nullable Boolean hasCurrentNamesOnly) {
        return with(members, adminTokenHash, hasCurrentNamesOnly, newLineage, longDeadline);
    }

    public ClusterConfig withAdminTokenHash(String hash) {
        return with(members, hash, currentNamesOnly, lineage, longDeadline);
    }

    private ClusterConfig with(
            List<Member> nodes, String hash, @Nullable Boolean namesOnly, Lineage past, @Nullable Duration length) {
        return new ClusterConfig(
                id,
                keySeed,
                shards,
                currency,
                zone,
                nodes,
                hash,
                rebuildAfter,
                restoredFrom,
                groupsOfThree,
                namesOnly,
                past,
                createdInFormat,
                length);
    }
}
