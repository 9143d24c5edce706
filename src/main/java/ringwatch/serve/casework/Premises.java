package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.input.Names;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.AccountLookup;
import ringwatch.store.reference.AccountState;

/** Finds the reference data that the alerts of some transfers rest on, but for the accounts' flags, which a {@link Standing} has. */
public final class Premises {
    /** A row that says what the checks of the transfer at a position saw. */
    public record Premise(long transferPosition, Event row) {}

    private record OnPath(Alert alert, Name account) {}

    private Premises() {}

    static void read(Archive archive, Reads reads, List<TransferFile> files, Consumer<List<Premise>> done) {
        var rows = new ArrayList<Premise>();
        var flows = files.stream()
                .filter(file -> file.findings().stream()
                        .anyMatch(finding -> Explanation.of(finding.kind()).restsOnCountries()))
                .toList();
        TrailCountries.read(archive, reads, flows, countries -> {
            for (int i = 0; i < flows.size(); i++) {
                long position = flows.get(i).position();
                countries.get(i).forEach(code -> rows.add(new Premise(position, new Event.HighRisk(code, false))));
            }
            archive.askAlerts(reads, files, alerts -> addLinks(archive, reads, alerts, rows, done));
        });
    }

    /** An alert does not say which of its accounts shared an identifier, so each counts as a holder. */
    private static void addLinks(
            Archive archive, Reads reads, List<Alert> alerts, List<Premise> rows, Consumer<List<Premise>> done) {
        var accounts = alerts.stream()
                .filter(alert -> !alert.evidence().links().isEmpty())
                .flatMap(alert -> alert.evidence().accounts().stream().map(account -> new OnPath(alert, account)))
                .toList();
        reads.<OnPath, AccountState>askAll(
                accounts,
                each -> archive.keys.shard(each.account),
                each -> new AccountLookup.StateOf(each.account, each.alert.position()),
                states -> {
                    for (int i = 0; i < accounts.size(); i++) {
                        var alert = accounts.get(i).alert;
                        Consumer<Event> add = row -> rows.add(new Premise(alert.position(), row));
                        states.get(i)
                                .rows()
                                .forEach(row -> addLinksOf(row, alert.evidence().links(), add));
                    }
                    done.accept(rows.stream().distinct().toList());
                });
    }

    private static void addLinksOf(Event.Account row, List<String> links, Consumer<Event> add) {
        var customer = row.customer();
        if (customer != null) {
            add.accept(row);
            links.stream().filter(Names::isIdentifier).map(Name::of).forEach(identifier -> {
                add.accept(new Event.Identifier(customer, identifier, false));
                add.accept(new Event.Flagged(identifier, Flag.EXEMPT_IDENTIFIER, true));
            });
        }
    }
}
