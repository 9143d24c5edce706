package ringwatch.serve.casework;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.CaseFile.Exhibit;

/** Gathers what is shown with alerts. An alert whose own transfer is forgotten has no exhibit. */
final class Exhibits {
    private final Archive archive;
    private final Gradings gradings;

    Exhibits(Archive archive, Gradings gradings) {
        this.archive = archive;
        this.gradings = gradings;
    }

    void read(Reads reads, List<Alert> alerts, Consumer<List<Exhibit>> done) {
        withTransfers(archive, reads, alerts, bare -> {
            var trails = bare.stream()
                    .filter(Exhibits::isTrail)
                    .map(Exhibit::subject)
                    .toList();
            TrailCountries.read(
                    archive,
                    reads,
                    trails,
                    countries -> gradings.read(reads, bare, graded -> {
                        var ofTrails = countries.iterator();
                        done.accept(IntStream.range(0, bare.size())
                                .mapToObj(i -> bare.get(i)
                                        .with(isTrail(bare.get(i)) ? ofTrails.next() : List.of(), graded.get(i)))
                                .toList());
                    }));
        });
    }

    /** Gives exhibits without their countries and gradings. */
    static void withTransfers(Archive archive, Reads reads, List<Alert> alerts, Consumer<List<Exhibit>> then) {
        var cited = alerts.stream()
                .flatMap(alert -> alert.cited().stream())
                .distinct()
                .toList();
        archive.askTransfers(reads, cited, files -> {
            var byId = files.stream()
                    .collect(Collectors.toMap(file -> file.transfer().id(), file -> file));
            then.accept(alerts.stream()
                    .flatMap(alert -> exhibit(alert, byId).stream())
                    .toList());
        });
    }

    private static boolean isTrail(Exhibit exhibit) {
        return exhibit.alert().evidence().kind() == Reason.HIGH_RISK_FLOW;
    }

    /** A cited id may be forgotten, and even belong to a later transfer by now. */
    private static Optional<Exhibit> exhibit(Alert alert, Map<Name, TransferFile> byId) {
        Function<Name, Optional<TransferFile>> fileOf =
                id -> Optional.ofNullable(byId.get(id)).filter(file -> file.position() <= alert.position());
        var legs = alert.evidence().transfers().stream()
                .flatMap(id -> fileOf.apply(id).stream())
                .toList();
        return fileOf.apply(alert.transfer())
                .map(subject -> new Exhibit(alert, subject, legs, List.of(), Grading.STRICT));
    }
}
