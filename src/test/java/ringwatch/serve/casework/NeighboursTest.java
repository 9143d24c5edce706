package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.OneProcessReads;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.retention.Kept;
import ringwatch.pipeline.write.Writes;
import ringwatch.serve.casework.Surroundings.Count;
import ringwatch.serve.query.AccountLookup;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFacts;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;

class NeighboursTest {
    private static final Keys KEYS = new Keys(1, 1);

    private final OneProcessReads.Node node = new OneProcessReads.Node();

    @ParameterizedTest
    @CsvSource({
        "12000, 11990, 10, true, 10, true",
        "12000, 1000, 10000, false, 11000, true",
        "130000, 20000, 10000, false, 100000, false"
    })
    void noCountOfAHubIncludesWhatIsForgottenButNotYetErased(
            int saved, int forgotten, int fromNeighbour, boolean isExact, int onItsPage, boolean isExactThere) {
        var facts = new MemoryFacts();
        var edges = RunEdgeStore.open(new MemoryDisk(), KEYS, new byte[0]);
        for (int position = 1; position <= saved; position++) {
            var transfer = new Transfer(
                    Name.of("T" + position), Name.of("P" + position), Name.of("HUB"), 1, position, false, null);
            Writes.addEdges(KEYS, edges, position, transfer, _ -> true);
            facts.write(Transfers.factsOf(0, position, new Event.History(transfer)));
        }
        edges.announce(saved, new long[0]);
        var cutoffs = new Cutoffs();
        cutoffs.add(new Cutoff(saved + 1, forgotten, 0, 0, 0, 0, 0));
        var kept = new Kept(facts, cutoffs);
        var readers = new Readers(KEYS, kept.of(edges), kept, () -> KEYS);
        readers.serve(node);
        new AccountLookup(KEYS, kept.of(edges), kept).serve(node);
        var moment = new Inquiries.Moment(saved, saved, 0, false, 0, cutoffs.latest());

        var hub = around(readers, "P" + saved, moment).get(2).listed().getFirst();
        assertThat(hub.transfers()).isEqualTo(new Count(fromNeighbour, isExact));
        assertThat(around(readers, "HUB", moment).get(1).count()).isEqualTo(new Count(onItsPage, isExactThere));
    }

    private List<Surroundings.Group> around(Readers readers, String account, Inquiries.Moment moment) {

        var reads = new OneProcessReads(List.of(node), new SplittableRandom(1));
        var centre = new Surroundings.Thing(Surroundings.Kind.ACCOUNT, Name.of(account));
        return Office.<Surroundings>await(reads, done -> readers.neighbours.around(centre, null, moment, reads, done))
                .groups();
    }
}
