package ringwatch.serve.casework;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.serve.casework.Bearing.Warning;

/** What people have done, said and asked about the things around a subject: its accounts, its legs, or its case. */
public record Remarks(List<History> histories, List<Approvals.Entry> requests, List<Thing> reads) {
    static final Remarks NONE = new Remarks(List.of(), List.of(), List.of());

    public List<History.Entry> actions() {
        return histories.stream().flatMap(history -> history.entries().stream()).toList();
    }

    /** Of all that may be a warning in some transfer's standing. */
    LongStream positions() {
        return LongStream.concat(
                actions().stream()
                        .filter(entry -> !entry.action().verb().resolvesTransfer())
                        .mapToLong(History.Entry::position),
                requests.stream().mapToLong(Approvals.Entry::endedAt).filter(position -> position > 0));
    }

    /** @param since as in {@link Bearing#allOf} */
    Stream<Bearing> bearings(long since) {
        return Stream.concat(
                histories.stream().flatMap(history -> Bearing.allOf(history, since)),
                requests.stream().flatMap(entry -> Requests.bearingsOf(entry, Warning.NONE)));
    }
}
