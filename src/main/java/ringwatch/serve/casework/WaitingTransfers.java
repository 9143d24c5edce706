package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import ringwatch.base.model.Alert;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;

/**
 * Finds, for each of some cases, its first alert that cites a transfer which waits, its own or an earlier leg. It remembers how far
 * each case is resolved. That stays true, as it stops before a transfer that may wait again, and losing it costs only time. Owned by the query loop.
 */
final class WaitingTransfers {
    private static final int MAX_REMEMBERED_CASES = 100_000;
    private static final int MAX_ALERTS_PER_QUERY = 20_000;
    private static final int MAX_ALERTS_PER_PAGE = 500;

    private final Archive archive;
    private final LinkedHashMap<String, Long> resolvedThrough = new LinkedHashMap<>(16, 0.75f, true);

    WaitingTransfers(Archive archive) {
        this.archive = archive;
    }

    /** One query's share of the work. The next query goes on where this one gave up. */
    final class Search {
        private final Reads reads;
        private final long through;
        private int alertsLeft = MAX_ALERTS_PER_QUERY;
        private boolean complete = true;

        /** How far it has come in the cases of which no more may be remembered. */
        private final Map<String, Long> passed = new HashMap<>();

        Search(Reads reads, long through) {
            this.reads = reads;
            this.through = through;
        }

        boolean isComplete() {
            return complete;
        }

        /** Keeps the cases that have a waiting transfer, each with that transfer's alert. */
        void sift(List<CaseQueue.Hit> cases, Consumer<List<CaseQueue.Hit>> then) {
            step(cases, 1, new ArrayList<>(), then);
        }

        /** Pages double, since most cases show a waiting transfer at once. */
        private void step(
                List<CaseQueue.Hit> all, int size, List<CaseQueue.Hit> found, Consumer<List<CaseQueue.Hit>> then) {
            var unsure = all.stream()
                    .filter(hit -> reached(hit.caseId()) < hit.number())
                    .toList();
            var cases = unsure.stream().limit(alertsLeft / size).toList();
            complete &= cases.size() == unsure.size();
            if (cases.isEmpty()) {
                then.accept(found);
                return;
            }
            alertsLeft -= cases.size() * size;
            reads.<CaseQueue.Hit, CaseFile.Page>askAll(
                    cases,
                    hit -> AlertSink.shardOf(archive.keys, hit.caseId()),
                    hit -> new CaseFile.PageOf(hit.caseId(), reached(hit.caseId()), through, size),
                    pages -> exhibitsOf(pages, exhibits -> {
                        var waiting = citing(exhibits, file -> file.isWaiting() || file.lacksRow());
                        var mayYetWait = citing(exhibits, TransferFile::mayYetWait);
                        var further = new ArrayList<CaseQueue.Hit>();
                        for (int i = 0; i < cases.size(); i++) {
                            var hit = cases.get(i);
                            var page = pages.get(i);
                            var first = page.alerts().stream().filter(waiting).findFirst();
                            if (first.isPresent()) {
                                found.add(new CaseQueue.Hit(
                                        hit.rank(), hit.caseId(), first.get().number()));
                                continue;
                            }
                            long last = page.more() ? page.alerts().getLast().number() : through;
                            if (passed.containsKey(hit.caseId())
                                    || page.alerts().stream().anyMatch(mayYetWait)) {
                                passed.put(hit.caseId(), last);
                            } else {
                                remember(hit.caseId(), last);
                            }
                            if (page.more()) {
                                further.add(hit);
                            }
                        }
                        step(further, Math.min(2 * size, MAX_ALERTS_PER_PAGE), found, then);
                    }));
        }

        private long reached(String caseId) {
            return passed.getOrDefault(caseId, resolvedThrough.getOrDefault(caseId, 0L));
        }

        private void exhibitsOf(List<CaseFile.Page> pages, Consumer<List<CaseFile.Exhibit>> then) {
            var alerts = pages.stream().flatMap(page -> page.alerts().stream()).toList();
            Exhibits.withTransfers(archive, reads, alerts, then);
        }
    }

    private static Predicate<Alert> citing(List<CaseFile.Exhibit> exhibits, Predicate<TransferFile> which) {
        var numbers = exhibits.stream()
                .filter(exhibit -> exhibit.transfers().anyMatch(which))
                .map(exhibit -> exhibit.alert().number())
                .collect(Collectors.toSet());
        return alert -> numbers.contains(alert.number());
    }

    private void remember(String caseId, long number) {
        resolvedThrough.merge(caseId, number, Math::max);
        if (resolvedThrough.size() > MAX_REMEMBERED_CASES) {
            resolvedThrough.pollFirstEntry();
        }
    }
}
