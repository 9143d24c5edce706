package ringwatch.sim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static ringwatch.sim.Checker.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.AccountView;

/** In the end every saved transfer, account row and rule that is not forgotten can be read back, and each alert stands in its one case. */
final class RecordsAreReadable implements Checker {
    private final Scheduler scheduler;
    private final Witness witness;
    private final List<Host> hosts;
    private final List<Alert> alerts = new ArrayList<>();

    /** These reads may be the first to meet a file that a fault corrupted. That node then starts afresh, and others are asked. */
    private final Map<Integer, Integer> wipesWhileCorrupt = new HashMap<>();

    private int unanswered;

    RecordsAreReadable(Scheduler scheduler, Witness witness, List<Host> hosts) {
        this.scheduler = scheduler;
        this.witness = witness;
        this.hosts = hosts;
    }

    @Override
    public void on(Seen seen) {
        if (seen instanceof Seen.AlertRead(var _, int place, var alert) && place == alerts.size()) {
            alerts.add(alert);
        }
    }

    @Override
    public void atEnd() {
        hosts.stream()
                .filter(host -> host.drive.hasCorruptFile())
                .forEach(host -> wipesWhileCorrupt.put(host.id, host.wipes));
        witness.firsts.values().stream()
                .filter(first -> !witness.isForgotten(first))
                .forEach(this::readTransfer);
        readReferenceData();
        var cases = alerts.stream()
                .skip(witness.cutoff.alerts())
                .filter(alert -> !alert.evidence().weak())
                .collect(groupingBy(Alert::caseId, LinkedHashMap::new, mapping(Alert::id, toList())));
        readCases(0, new ArrayList<>(), List.copyOf(cases.entrySet()));
        awaitAnswers(0);
    }

    private void readTransfer(Witness.First first) {
        read(
                results -> results.transfer(first.transfer().id()),
                stored -> require(
                        stored.payment().equals(first.payment()) && (stored.row() != null) == first.isLive(),
                        "A saved transfer is readable, with a row if it is live",
                        stored,
                        first));
        awaitAnswers(20);
    }

    private void readReferenceData() {
        var rows = new LinkedHashMap<Name, Event.Account>();
        var policy = witness.firstPolicy;
        for (var saved : witness.saved) {
            policy = policy.after(saved);
            if (saved.event() instanceof Event.Account row) {
                rows.put(row.account(), row);
            }
        }
        rows.forEach((account, row) -> readAccount(
                account, view -> require(Objects.equals(view.row(), row), "An account shows its last row", view, row)));
        witness.byPosition.tailMap(witness.cutoff.edges() + 1).values().stream()
                .map(first -> first.transfer().payer())
                .distinct()
                .forEach(payer -> readAccount(payer, _ -> {}));
        var last = policy.inFormat(witness.ledger.format());
        read(Results::policy, shown -> require(shown.equals(last), "The last rules are in force", shown, last));
    }

    private void readAccount(Name account, Consumer<AccountView> then) {
        read(results -> results.account(account), then);
        awaitAnswers(200);
    }

    private void readCases(
            long cursor, List<Map.Entry<String, List<String>>> found, List<Map.Entry<String, List<String>>> due) {
        int limit = scheduler.pick(List.of(2, 50));
        read(results -> results.cases(cursor, Long.MAX_VALUE, limit), page -> {
            page.items().forEach(item -> found.add(Map.entry(item.id(), item.alerts())));
            if (page.items().isEmpty()) {
                require(found.equals(due), "Each case is listed once, with its alerts", found, due);
            } else {
                readCases(page.next(), found, due);
            }
        });
    }

    private <T> void read(Function<Results, CompletableFuture<Read<T>>> query, Consumer<T> then) {
        var host = scheduler.pick(hosts);
        unanswered++;
        host.call(node -> query.apply(node.results()), (Optional<Read<T>> answer) -> {
            unanswered--;
            if (answer.orElse(null) instanceof Read.Found<T>(var value)) {
                then.accept(value);
            } else {
                require(!(answer.orElse(null) instanceof Read.Missing<T>), "No node denies what is saved", host.id);
                require(
                        host.wipes > wipesWhileCorrupt.getOrDefault(host.id, host.wipes),
                        "A settled cluster answers",
                        host.id,
                        answer);
                read(query, then);
            }
        });
    }

    private void awaitAnswers(int butFor) {
        require(
                scheduler.runUntil(() -> unanswered <= butFor, Nanos.millis(1), Nanos.seconds(30)),
                "Every call is answered");
    }
}
