package ringwatch.cluster.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.cluster.placement.PaperCluster.SHARDS;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Member;

/** No site has three seats or every copy of a shard, whatever happens to the nodes. */
class SiteRuleTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRoundCrowdsASiteAndEveryCrowdIsUndoneInTheEnd(boolean isPatient) {
        IntStream.range(0, Integer.getInteger("seeds", 300)).parallel().forEach(seed -> play(seed, isPatient));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"abcab", "aabbc", "aaabbbccc", "abcabcabc", "aaaabbbccc", "ABCABabc", "AAABCaabbcc", "abcde"})
    void aNewClusterHasOneCopyInEachOfThreeSitesAndMovesNothing(String sites) {
        var cluster = new PaperCluster(sites, new Random(1));

        cluster.settle();

        assertThat(cluster.placement.version()).isZero();
        assertThat(crowds(cluster)).isEmpty();
        assertThat(cluster.placement.copies()).allMatch(nodes -> mostInASite(cluster, nodes) == 1);
    }

    @Test
    void aLoneNodeInAThirdSiteIsNotGivenTheWholeGraphOfALargeCluster() {
        var cluster = new PaperCluster("aaaabbbbc", new Random(1));

        assertThat(crowds(cluster)).isEmpty();
        assertThat(cluster.placement.shardsOf(8).cardinality()).isEqualTo(3 * SHARDS / 9);
    }

    @Test
    void aSiteThatIsAwayIsRebuiltOnlyOnceAllOfItFitsAndGetsItsShareBack() {
        var cluster = new PaperCluster("abcabcabc", new Random(1));
        var first = cluster.placement.copies();
        IntStream.range(0, 9).forEach(node -> cluster.capacities.put(node, node == 1 ? 5 : 6));
        cluster.down.addAll(cluster.nodesIn("a"));
        cluster.settle();
        assertThat(cluster.placement.copies()).isEqualTo(first);

        cluster.capacities.put(1, 6);
        cluster.settle();
        assertThat(cluster.placement.copies()).allMatch(nodes -> nodes.stream().allMatch(cluster::isUp));
        assertThat(crowds(cluster)).isEmpty();

        cluster.down.clear();
        cluster.settle();
        assertThat(cluster.placement.copies()).allMatch(nodes -> mostInASite(cluster, nodes) == 1);
    }

    @Test
    void aSiteGivesUpItsLastSeatAndItsLastNodeOnlyOnceAllOfItIsDeclaredLost() {
        var cluster = new PaperCluster("abcabcab", new Random(1));
        cluster.down.addAll(List.of(2, 5));
        cluster.lost.add(5);
        assertThat(cluster.resize(new Resize.Remove(5))).isTrue();
        assertThat(cluster.resize(new Resize.Remove(2))).isFalse();
        cluster.settle();
        assertThat(cluster.seated).contains(2);

        cluster.lost.add(2);
        assertThat(cluster.resize(new Resize.Remove(2))).isTrue();
        cluster.settle();

        assertThat(cluster.nodesIn("c")).isEmpty();
        assertThat(cluster.placement.copies()).allMatch(nodes -> mostInASite(cluster, nodes) == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void withTwoSitesEachLogOnlyNodeGetsItsSeatBack(int node) {
        var cluster = new PaperCluster("ABABAbab", new Random(1));
        cluster.down.add(node);
        cluster.settle();
        assertThat(cluster.seated).doesNotContain(node);

        cluster.down.clear();
        cluster.settle();

        assertThat(cluster.seated).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void aNodeWithoutASiteCannotJoinNodesThatHaveOne() {
        var cluster = new PaperCluster("abcab", new Random(1));

        assertThat(new Resize.Add(new Member(5, "new", 1, true)).objection(cluster.placement, Set.of()))
                .get()
                .asString()
                .contains("HOST@SITE");
    }

    private static void play(int seed, boolean isPatient) {
        var random = new Random(seed);
        int sites = random.nextInt(3, 5);
        var cluster = drawCluster(random, sites);
        cluster.isPatient = isPatient;
        assertThat(crowds(cluster)).as("Seed %d at first", seed).isEmpty();
        for (int step = 0; step < 150; step++) {
            disturb(cluster, (char) ('a' + random.nextInt(sites)), seed % 3 == 0);
            var before = crowds(cluster);
            boolean binds = cluster.placement.sites().binds();
            cluster.round();
            // Only new names can crowd a site, or leave too few sites.
            assertThat(seed % 3 == 0 || (binds && before.isEmpty()))
                    .as("Seed %d", seed)
                    .isTrue();
            assertThat(binds ? crowds(cluster) : before)
                    .as("Seed %d: %s", seed, cluster.placement)
                    .isSubsetOf(before);
            assertThat(IntStream.range(0, SHARDS))
                    .allMatch(shard -> cluster.onDisk(shard).size() >= 3);
        }
        cluster.down.clear();
        cluster.capacities.clear();
        cluster.settle();
        assertThat(cluster.placement.moving())
                .as("Seed %d: %s", seed, cluster.placement)
                .isZero();
        if (cluster.placement.sites().binds()) {
            assertThat(crowds(cluster))
                    .as("Seed %d in the end: %s", seed, cluster.placement)
                    .isEmpty();
        }
    }

    private static PaperCluster drawCluster(Random random, int sites) {
        while (true) {
            int nodes = random.nextInt(5, 14);
            int logOnly = nodes >= 8 && random.nextBoolean() ? 5 : 0;
            var letters = new StringBuilder();
            IntStream.range(0, nodes)
                    .forEach(id -> letters.append((char) ((id < logOnly ? 'A' : 'a') + random.nextInt(sites))));
            var cluster = new PaperCluster(letters.toString(), random);
            if (cluster.placement.sites().binds()) {
                return cluster;
            }
        }
    }

    private static void disturb(PaperCluster cluster, char site, boolean mayRename) {
        int node = cluster.pick(cluster.placement.members()).id();
        switch (cluster.random.nextInt(24)) {
            case 0, 1, 2 -> cluster.down.add(node);
            case 3 -> cluster.down.addAll(cluster.nodesIn(Character.toString(site)));
            case 4, 5 -> cluster.down.remove(node);
            case 6, 7, 8 -> cluster.down.clear();
            case 9, 10, 11 -> cluster.capacities.put(node, cluster.random.nextInt(SHARDS));
            case 12 -> cluster.capacities.clear();
            case 13 -> cluster.resize(new Resize.Add(PaperCluster.member(cluster.placement.nextId(), site)));
            case 14 -> cluster.resize(new Resize.Remove(node));
            case 15 ->
                cluster.resize(mayRename ? new Resize.Locate(node, Character.toString(site)) : new Resize.Remove(node));
            default -> {}
        }
    }

    /** What some site has too much of, as planned and as it is. */
    private static Set<String> crowds(PaperCluster cluster) {
        var crowds = new TreeSet<String>();
        if (Math.max(mostInASite(cluster, cluster.placement.seats()), mostInASite(cluster, cluster.seated)) > 2) {
            crowds.add("seats");
        }
        for (int shard = 0; shard < SHARDS; shard++) {
            if (mostInASite(
                            cluster,
                            cluster.placement.copies().get(shard).reversed().subList(0, 3))
                    > 2) {
                crowds.add("plan of shard " + shard);
            }
            if (mostInASite(cluster, cluster.onDisk(shard))
                    == cluster.onDisk(shard).size()) {
                crowds.add("disks of shard " + shard);
            }
        }
        return crowds;
    }

    private static long mostInASite(PaperCluster cluster, Collection<Integer> nodes) {
        return Collections.max(cluster.placement.members().stream()
                .filter(member -> nodes.contains(member.id()))
                .collect(groupingBy(member -> String.valueOf(member.site()), counting()))
                .values());
    }
}
