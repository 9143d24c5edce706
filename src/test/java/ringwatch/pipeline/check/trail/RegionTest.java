package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.store.Edges;

/** Grows proofs while transfers keep coming, and holds each against plain reachability. */
final class RegionTest {
    private static final int ACCOUNTS = 24;

    @Test
    void proofNeverCoversATransferWithAWayBack() {
        long proofs = IntStream.range(0, 400).mapToLong(RegionTest::proofsIn).sum();

        assertThat(proofs).isGreaterThan(100_000);
    }

    @Test
    void mendingOneExitDoesNotCoverAnotherThatOpenedMeanwhile() {
        var region = listed(Region.around(1, Heading.FORWARD, null, 10)).withBase(10);
        region.follow(1, 2);
        region.onAnnounced(11);
        var mending = region.aroundExits(11);
        region.follow(1, 9);
        List.of(region, mending).forEach(each -> each.onAnnounced(12));

        var mended = listed(mending).withBase(12);

        assertThat(mended.rulesOut(new Ends(11, 9, 1))).isTrue();
        assertThat(mended.rulesOut(new Ends(12, 9, 1))).isFalse();
    }

    @Test
    void anExitThatBecameAMemberWhileTheRegionGrewNeedsNoMending() {
        var region = Region.around(1, Heading.FORWARD, null, 10);
        region.follow(1, 2);
        region.onAnnounced(11);
        region.absorb(
                region.nextRound(),
                List.of(new Edges.Slice(new long[] {2, 1, 1, 1}, Edges.Cut.past(0), 0)),
                _ -> false);

        var proven = listed(region).withBase(11);

        assertThat(proven.hasExits()).isFalse();
        assertThat(proven.rulesOut(new Ends(11, 9, 1))).isTrue();
    }

    /** Its one unlisted account turns out to have no legs. */
    private static Region listed(Region region) {
        region.absorb(region.nextRound(), List.of(Listed.NOTHING), _ -> false);
        return region;
    }

    private static long proofsIn(int seed) {
        var random = new SplittableRandom(seed);
        var keys = new Keys(seed, 4);
        var bank = new Bank(keys, 1, 1, Bank.LIMITS, DeadEnds.Limits.DEFAULT);
        var prover = new Prover(keys, random.nextInt(8) == 0 ? 20 : 1000);
        var share = new SenderShare("", 1);
        var open = new ArrayList<Ends>();
        var closed = new ArrayList<Ends>();
        var legs = new ArrayList<Subject>();
        long proofs = 0;
        for (int i = 0; i < 80; i++) {
            int payer = random.nextInt(ACCOUNTS - 1);
            int payee = random.nextInt(15) == 0 ? random.nextInt(ACCOUNTS) : random.nextInt(payer + 1, ACCOUNTS);
            var subject = bank.pay("A" + payer, "A" + payee, 100, random.nextInt(50));
            var ends = Ends.of(keys, subject);
            legs.add(subject);
            (leadsBack(legs) ? open : closed).add(ends);
            bank.graph.announce();
            prover.onAnnounced(
                    ends.position(), List.of(new Saved(ends.position(), new Event.Live(subject.transfer()))));
            var claim = new HardSearch(share, new Reader(keys, subject, bank.graph.reads()), ends, () -> {}, () -> {});
            claim.level = 0;
            share.claims.add(claim);
            share.waiting.getFirst().add(claim);
            for (int steps = random.nextInt(12); steps > 0; steps--) {
                if (prover.hasWork(share, ends.position())) {
                    prover.step(new Notice(ends.position(), bank.graph.reads()::slowly), share, _ -> {});
                }
                bank.graph.reads().runRound();
                assertThat(open.stream().filter(prover::rulesOut))
                        .as("seed %s", seed)
                        .isEmpty();
            }
            proofs += closed.stream().filter(prover::rulesOut).count();
        }
        return proofs;
    }

    /** Whether any path leads from the last transfer's payee to its payer. */
    private static boolean leadsBack(List<Subject> legs) {
        var last = legs.getLast().transfer();
        var reached = new HashSet<>(Set.of(last.payee()));
        for (int before = 0; before < reached.size(); ) {
            before = reached.size();
            legs.stream()
                    .filter(leg -> reached.contains(leg.transfer().payer()))
                    .forEach(leg -> reached.add(leg.transfer().payee()));
        }
        return reached.contains(last.payer());
    }
}
