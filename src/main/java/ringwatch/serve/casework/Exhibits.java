package ringwatch.serve.casework;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.CaseFile.Exhibit;

/** Gathers what is shown with alerts. An alert whose own transfer is forgotten has no exhibit. */
record Exhibits(Archive archive, Gradings gradings) {
    record Kept(Map<Name, TransferFile> byId) {
        /** A cited id may be forgotten, and even belong to a later transfer by now. */
        Stream<TransferFile> of(Alert alert, Collection<Name> cited) {
            return cited.stream()
                    .flatMap(id -> Stream.ofNullable(byId.get(id)))
                    .filter(file -> file.position() <= alert.position());
        }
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
        askCited(
                archive,
                reads,
                alerts,
                kept -> then.accept(alerts.stream()
                        .flatMap(alert -> exhibit(alert, kept).stream())
                        .toList()));
    }

    /** Gives the transfers that the alerts cite, as far as they are kept. */
    static void askCited(Archive archive, Reads reads, List<Alert> alerts, Consumer<Kept> then) {
        var cited = alerts.stream()
                .flatMap(alert -> alert.cited().stream())
                .distinct()
                .toList();
        archive.askTransfers(
                reads,
                cited,
                files -> then.accept(new Kept(files.stream()
                        .collect(Collectors.toMap(file -> file.transfer().id(), file -> file)))));
    }

    private static boolean isTrail(Exhibit exhibit) {
        return Explanation.of(exhibit).restsOnCountries();
    }

    private static Optional<Exhibit> exhibit(Alert alert, Kept kept) {
        var legs = kept.of(alert, alert.evidence().transfers()).toList();
        return kept.of(alert, List.of(alert.transfer()))
                .findAny()
                .map(subject -> new Exhibit(alert, subject, legs, List.of(), Grading.STRICT));
    }
}
