package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Alert;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;

/**
 * The earliest transfer that waits, in the first of a case's alerts that has one. Its time is the first to run out.
 *
 * @param transfer empty while it has no decision
 */
public record FirstWaiting(String caseId, Optional<TransferFile> transfer) {
    static void read(
            Readers readers, Reads reads, List<String> cases, long through, Consumer<Listing<FirstWaiting>> done) {
        var search = readers.cases.waiting.new Search(reads, through);
        var all = cases.stream().map(id -> new CaseQueue.Hit(Rank.FIRST, id, through));
        search.sift(
                all.toList(),
                hits -> reads.<CaseQueue.Hit, Alert>askAll(
                        hits,
                        hit -> AlertSink.shardOf(readers.archive.keys, hit.caseId()),
                        hit -> new Archive.AlertOf(hit.caseId(), hit.number()),
                        alerts -> Exhibits.withTransfers(
                                readers.archive,
                                reads,
                                alerts,
                                exhibits -> done.accept(new Listing<>(
                                        hits.stream()
                                                .map(hit -> of(hit, exhibits))
                                                .toList(),
                                        search.isComplete())))));
    }

    private static FirstWaiting of(CaseQueue.Hit hit, List<CaseFile.Exhibit> exhibits) {
        return new FirstWaiting(
                hit.caseId(),
                exhibits.stream()
                        .filter(exhibit -> exhibit.alert().number() == hit.number())
                        .flatMap(CaseFile.Exhibit::transfers)
                        .filter(TransferFile::isWaiting)
                        .min(Comparator.comparingLong(TransferFile::position)));
    }
}
