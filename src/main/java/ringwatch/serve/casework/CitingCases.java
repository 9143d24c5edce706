package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Citations.Citation;
import ringwatch.pipeline.sink.Citations.Cited;

/** Finds the cases whose alerts cite some transfers, in the {@link Citations} of the shards. */
final class CitingCases {
    /** For one transfer. */
    static final int MAX_CASES_OF_A_SHARD = 32;

    @WireId(715)
    record Citing(List<Cited> transfers, long through) implements Question.Query<Found> {}

    /** @param crowded the transfers that more cases cite than are listed */
    record Found(List<Citation> citations, List<Cited> crowded) {}

    @WireId(718)
    record CitedIn(String caseId, List<Cited> transfers) implements Question.Query<Some> {}

    record Some(List<Cited> transfers) {}

    private final Archive archive;
    private final Citations index;

    CitingCases(Archive archive) {
        this.archive = archive;
        this.index = new Citations(archive.keys, archive.facts);
    }

    void serve(Answers answers) {
        answers.serve(Citing.class, Found.class, this::answer);
        answers.serve(
                CitedIn.class,
                Some.class,
                (shard, ask) -> new Some(ask.transfers.stream()
                        .filter(transfer -> index.isInCase(shard, transfer, ask.caseId))
                        .toList()));
    }

    /** By the alerts through a number. */
    void find(Reads reads, List<Cited> transfers, long through, Consumer<Found> done) {
        goOn(reads, transfers, through, new Found(new ArrayList<>(), new ArrayList<>()), done);
    }

    /** Gives those of the transfers that one case cites. */
    void citedIn(Reads reads, String caseId, List<Cited> transfers, Consumer<List<Cited>> done) {
        reads.<List<Cited>, Some>askAll(
                transfers.stream()
                        .gather(Gatherers.windowFixed(ListMerge.MAX_STEPS))
                        .toList(),
                _ -> AlertSink.shardOf(archive.keys, caseId),
                part -> new CitedIn(caseId, part),
                parts -> done.accept(
                        parts.stream().flatMap(part -> part.transfers.stream()).toList()));
    }

    private void goOn(Reads reads, List<Cited> left, long through, Found all, Consumer<Found> done) {
        if (left.isEmpty()) {
            done.accept(all);
            return;
        }
        var part = left.subList(0, Math.min(left.size(), ListMerge.MAX_STEPS));
        reads.askEveryShard(archive.keys.shards(), new Citing(part, through), answers -> {
            for (var found : answers) {
                all.citations.addAll(found.citations);
                all.crowded.addAll(found.crowded);
            }
            goOn(reads, left.subList(part.size(), left.size()), through, all, done);
        });
    }

    private Found answer(int shard, Citing ask) {
        var found = new Found(new ArrayList<>(), new ArrayList<>());
        for (var transfer : ask.transfers) {
            var citations = index.of(shard, transfer, ask.through, MAX_CASES_OF_A_SHARD + 1);
            found.citations.addAll(citations);
            if (citations.size() > MAX_CASES_OF_A_SHARD) {
                found.crowded.add(transfer);
            }
        }
        return found;
    }
}
