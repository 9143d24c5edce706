package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.input.Names;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.AccountLookup;
import ringwatch.store.reference.AccountState;

/** Finds the reference data that the alerts of some transfers rest on, but for the accounts' flags, which a {@link Standing} has. */
final class Premises {
    private record OnPath(Alert alert, Name account) {}

    private Premises() {}

    /** As rows that say what the checks saw. */
    static void read(Archive archive, Reads reads, List<TransferFile> files, Consumer<List<Event>> done) {
        var rows = new ArrayList<Event>();
        var flows =
                files.stream().filter(file -> file.caseOf(Reason.HIGH_RISK_FLOW).isPresent());
        TrailCountries.read(archive, reads, flows.toList(), countries -> {
            countries.stream().flatMap(List::stream).forEach(code -> rows.add(new Event.HighRisk(code, false)));
            archive.askAlerts(reads, files, alerts -> addLinks(archive, reads, alerts, rows, done));
        });
    }

    /** An alert does not say which of its accounts shared an identifier, so each counts as a holder. */
    private static void addLinks(
            Archive archive, Reads reads, List<Alert> alerts, List<Event> rows, Consumer<List<Event>> done) {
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
                        var links = accounts.get(i).alert.evidence().links();
                        states.get(i).rows().forEach(row -> addLinksOf(row, links, rows));
                    }
                    done.accept(rows.stream().distinct().toList());
                });
    }

    private static void addLinksOf(Event.Account row, List<String> links, List<Event> rows) {
        var customer = row.customer();
        if (customer != null) {
            rows.add(row);
            links.stream().filter(Names::isIdentifier).map(Name::of).forEach(identifier -> {
                rows.add(new Event.Identifier(customer, identifier, false));
                rows.add(new Event.Flagged(identifier, Flag.EXEMPT_IDENTIFIER, true));
            });
        }
    }
}
