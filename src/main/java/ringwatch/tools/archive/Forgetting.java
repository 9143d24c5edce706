package ringwatch.tools.archive;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Archives.Archive;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.backup.Backup;
import ringwatch.tools.command.Failure;

/** {@code archive --forget}: finds out which archives the operator has given up, and drops those alone. */
record Forgetting(RingwatchClient client, String cluster) {
    /** An archiver that runs sends a note every second. */
    private static final int LOOKS = 10;

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** Gives those that it has dropped. Without a name, they are the ones that do not run. */
    List<Archive> forget(String name) throws InterruptedException {
        var known = standing().archives();
        var chosen = name.isEmpty()
                ? givenUp(known, () -> standing().archives(), BETWEEN_LOOKS)
                : List.of(named(name, known));
        for (var archive : chosen) {
            Backup.tell(
                    client,
                    cluster,
                    new Archives.Note.Dropped(archive.id()),
                    now -> now.find(archive.id()).isEmpty());
        }
        return chosen;
    }

    /** One that is stalled, or between two runs of {@code --once}, is as silent as a dead one. So among several it does not guess. */
    static List<Archive> givenUp(Archives.State first, Supplier<Archives.State> look, Duration betweenLooks)
            throws InterruptedException {
        var silent = first.archives();
        for (int i = 0; i < LOOKS && !silent.stream().allMatch(first::isOutrun); i++) {
            Thread.sleep(betweenLooks);
            silent = silent.stream().filter(look.get().archives()::contains).toList();
        }
        if (silent.size() > 1 && !silent.stream().allMatch(first::isOutrun)) {
            throw new Failure(
                    "Several archives are silent, and one may only be stalled or between two runs. Nothing was changed."
                            + " Give --forget the name of the one to drop: " + describe(silent));
        }
        return silent;
    }

    private static Archive named(String name, Archives.State known) {
        return known.archives().stream()
                .filter(archive -> archive.name().equals(name))
                .findAny()
                .orElseThrow(() -> new Failure(
                        "The cluster knows no archive named " + name + ". It knows " + describe(known.archives())));
    }

    static String describe(List<Archive> archives) {
        return archives.isEmpty()
                ? "none"
                : archives.stream()
                        .map(archive -> archive.name() + " (through "
                                + Instant.EPOCH
                                        .plus(archive.atMicros(), ChronoUnit.MICROS)
                                        .truncatedTo(ChronoUnit.SECONDS)
                                + ")")
                        .collect(Collectors.joining(", "));
    }

    private Answer.Standing standing() {
        return Backup.tell(client, cluster, null, _ -> true);
    }
}
