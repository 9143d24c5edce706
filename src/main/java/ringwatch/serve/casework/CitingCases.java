package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Citations;
import ringwatch.pipeline.sink.Citations.Citation;
import ringwatch.pipeline.sink.Citations.Cited;

/** Finds the cases whose alerts cite some transfers, in the {@link Citations} of the shards. */
final class CitingCases {
    /** For one transfer. */
    static final int MAX_CASES_OF_A_SHARD = 32;

    /** The citations and questions after which {@link #findFirst} stops. One round of questions can add twice as many. */
    static final int BUDGET = 16_384;

    @WireId(715)
    record Citing(List<Cited> transfers, long through) implements Question.Query<Found> {}

    /** @param crowded the transfers that more cases cite than are listed */
    record Found(List<Citation> citations, List<Cited> crowded) {}

    /** Only nodes of 0.4.0 ask it. */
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
        new Search(reads, transfers, through, Long.MAX_VALUE, (found, _) -> done.accept(found)).goOn(0, 0);
    }

    /** The same for as many of the first transfers as bounded work allows, and at least one. It tells how many. */
    void findFirst(Reads reads, List<Cited> transfers, long through, ObjIntConsumer<Found> done) {
        new Search(reads, transfers, through, BUDGET, done).goOn(0, 0);
    }

    private final class Search {
        private final Reads reads;
        private final List<Cited> transfers;
        private final long through;
        private final long budget;
        private final ObjIntConsumer<Found> done;
        private final Found all = new Found(new ArrayList<>(), new ArrayList<>());

        Search(Reads reads, List<Cited> transfers, long through, long budget, ObjIntConsumer<Found> done) {
            this.reads = reads;
            this.transfers = transfers;
            this.through = through;
            this.budget = budget;
            this.done = done;
        }

        void goOn(int from, int questions) {
            if (from == transfers.size() || all.citations.size() + questions >= budget) {
                done.accept(all, from);
                return;
            }
            int shards = archive.keys.shards();
            int to = Math.min(transfers.size(), from + Math.ceilDiv(2 * BUDGET, shards * (MAX_CASES_OF_A_SHARD + 1)));
            reads.askEveryShard(shards, new Citing(transfers.subList(from, to), through), answers -> {
                for (var found : answers) {
                    all.citations.addAll(found.citations);
                    all.crowded.addAll(found.crowded);
                }
                goOn(to, questions + shards);
            });
        }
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
