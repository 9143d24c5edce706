package ringwatch.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Clusters;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.pipeline.retention.Cutoffs;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.pipeline.write.Writes;
import ringwatch.store.Aliases;
import ringwatch.store.Direction;
import ringwatch.store.Disk;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryDisk;
import ringwatch.store.MemoryFacts;
import ringwatch.store.SelfPayers;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.legacy.StrayIds;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

class RespellingTest {
    private static final ClusterConfig CONFIG = Clusters.of(5);
    private static final Keys KEYS = new Keys(CONFIG.keySeed(), CONFIG.shards());
    private static final List<Name> ACCOUNTS = IntStream.range(0, 6)
            .boxed()
            .flatMap(n -> List.of("BANKDEFFXXX:" + n, "BANKDEFF:" + n, "PLAIN" + n).stream())
            .map(Name::of)
            .toList();

    /** A node that holds every shard, stopped with its last event saved and not announced. */
    private record Stored(MemoryDisk disk, MemoryFacts facts) {
        static Stored of(List<Event> events) {
            return of(events, events.size());
        }

        /** An earlier release saved the events through a position. */
        static Stored of(List<Event> events, long oldThrough) {
            var stored = new Stored(new MemoryDisk(), new MemoryFacts());
            var edges = RunEdgeStore.open(stored.disk, KEYS, new byte[0]);
            int announced = events.size() - 1;
            for (int position = 1; position <= events.size(); position++) {
                var saved = new Saved(position, events.get(position - 1));
                stored.facts.write(ReferenceData.factsOf(KEYS, saved));
                if (saved.event() instanceof Event.Payment payment) {
                    stored.facts.write(
                            Transfers.factsOf(KEYS.shard(payment.transfer().id()), position, payment));
                    if (position <= announced) {
                        stored.facts.write(
                                SelfPayers.factOf(KEYS, saved).stream().toList());
                        Writes.addEdges(KEYS, edges, position, payment.transfer(), _ -> true);
                    }
                }
            }
            edges.announce(announced, new long[0]);
            stored.facts.flush();
            int[] shards = IntStream.range(0, KEYS.shards()).toArray();
            new Checkpoint(
                            CONFIG.id().toString(),
                            ledger(events),
                            edges.freeze().get(),
                            shards)
                    .writeTo(stored.disk, stored.facts);
            var findings = new Findings(CONFIG.id(), stored.disk);
            IntStream.of(shards)
                    .forEach(shard -> findings.add(findings.search(
                            new GraphWriter.Stores(KEYS, edges, stored.facts, new Cutoffs()),
                            shard,
                            announced,
                            oldThrough,
                            new StrayIds(List.of()))));
            findings.reach(Findings.Stage.LISTED);
            return stored;
        }

        /** Returns whether it got to the end within so many calls of the stores. */
        boolean upgrade(long calls) {
            return upgrade(calls, (failingDisk, failingFacts) -> Respelling.run(CONFIG, 0, failingDisk, failingFacts));
        }

        boolean upgrade(long calls, BiConsumer<Disk, FactStore> rewrite) {
            long[] left = {calls};
            try {
                var failing = failing(Disk.class, disk, left);
                if (Respelling.prepare(CONFIG, failing)) {
                    rewrite.accept(failing, failing(FactStore.class, facts, left));
                }
                return true;
            } catch (PowerLoss _) {
                var random = new Random(calls);
                disk.crash(random);
                facts.crash(random);
                return false;
            }
        }

        List<String> contents() {
            var checkpoint = Checkpoint.readOrFirst(disk, CONFIG, 0);
            var ledger = checkpoint.ledger();
            var lines = new ArrayList<>(
                    List.of(ledger.unannounced().toString(), ledger.decisions().toString()));
            var edges = RunEdgeStore.open(disk, KEYS, checkpoint.manifest());
            var sorted = new TreeSet<String>();
            for (var account : ACCOUNTS) {
                for (var list : Direction.values()) {
                    edges.scan(KEYS.key(account), list, ledger.announcedThrough(), (other, amount, time, ref) -> {
                        assertThat(sorted.add(account + " " + list + List.of(other, amount, time, ref)))
                                .isTrue();
                        return true;
                    });
                }
            }
            lines.addAll(sorted);
            for (int shard = 0; shard < KEYS.shards(); shard++) {
                for (var table : Table.values()) {
                    var place = shard + " " + table + " ";
                    facts.scan(
                            shard,
                            table,
                            FactKey.NONE,
                            FactKey.NONE,
                            (key, value) -> lines.add(place + HexFormat.of().formatHex(key) + " "
                                    + HexFormat.of().formatHex(value)));
                }
            }
            return lines;
        }

        boolean isMule(String account, long position) {
            return new ReferenceData(KEYS, facts)
                    .account(Name.of(account), Span.at(position))
                    .mule()
                    .set();
        }
    }

    private static final class PowerLoss extends RuntimeException {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void storesEndAsIfTheyHadAlwaysHadTodaysNamesWhereverTheRewriteCrashes(long seed) {
        var events = events(seed);
        var expected =
                Stored.of(events.stream().map(OldNames::respell).toList()).contents();
        var old = Stored.of(events);
        assertThat(old.contents()).isNotEqualTo(expected);

        boolean finished = false;
        for (long calls = 0; !finished; calls++) {
            var node = new Stored(old.disk.copy(), old.facts.copy());
            finished = node.upgrade(calls);
            node.upgrade(Long.MAX_VALUE);

            assertThat(node.contents()).as("after a crash at call %d", calls).isEqualTo(expected);
        }
    }

    @Test
    void aLostLegThatAlsoHasAnOldNameIsEnteredOnce() {
        var events = events(5);
        var node = Stored.of(events);
        var findings = new Findings(CONFIG.id(), node.disk);
        findings.addLostLegs(IntStream.range(1, events.size())
                .mapToObj(position -> new Saved(position, events.get(position - 1)))
                .filter(saved -> saved.event() instanceof Event.Payment)
                .toList());
        findings.reach(Findings.Stage.LISTED);

        node.upgrade(Long.MAX_VALUE);

        assertThat(node.contents())
                .isEqualTo(Stored.of(events.stream().map(OldNames::respell).toList())
                        .contents());
    }

    @Test
    void theFilesThatGoAtAStartIncludeNoParcel() {
        var disk = new MemoryDisk();
        disk.replace("parcel-1-a-1", new byte[1]);
        disk.replace("mules", new byte[1]);

        var _ = Respelling.prepare(CONFIG, disk);

        assertThat(disk.list()).contains("parcel-1-a-1").doesNotContain("mules");
    }

    @Test
    void edgesThatWaitInFilesEndTheSameWhereverTheRewriteCrashesAndNoSuchFileStays() {
        var events = events(4);
        var expected =
                Stored.of(events.stream().map(OldNames::respell).toList()).contents();
        var old = Stored.of(events);

        boolean finished = false;
        boolean leftFiles = false;
        for (long calls = 0; !finished; calls++) {
            var node = new Stored(old.disk.copy(), old.facts.copy());
            finished = node.upgrade(calls, (disk, facts) -> new Respelling(CONFIG, 0, disk, facts, 7).run());
            leftFiles |= node.disk.list().stream().anyMatch(name -> name.startsWith("respelt-edges"));
            node.upgrade(Long.MAX_VALUE);

            assertThat(node.contents()).as("after a crash at call %d", calls).isEqualTo(expected);
            assertThat(node.disk.list()).noneMatch(name -> name.startsWith("respelt-edges"));
        }
        assertThat(leftFiles).isTrue();
    }

    @Test
    void aPageIsReadAFewTimesHoweverManyShardsTheNodeHolds() {
        var node = Stored.of(events(1));
        var reads = new HashMap<Object, Integer>();
        var counting = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("read")
                            && arguments[0].toString().startsWith(Findings.FILE + "-")) {
                        reads.merge(arguments[0], 1, Integer::sum);
                    }
                    return method.invoke(node.disk, arguments);
                });

        Respelling.run(CONFIG, 0, counting, node.facts);

        assertThat(reads.values()).isNotEmpty().allMatch(times -> times <= 3);
    }

    @Test
    void aBankWhoseIdsAreThoseOfASmallMessageIsFoundAmongLargerOnesWhereverTheRewriteCrashes() {
        var ids = IntStream.range(0, 512).mapToObj(n -> "MSG" + n / 2 + ":" + (n % 2 + 1));
        var events = Stream.concat(ids, Stream.of("north:1"))
                .<Event>map(
                        id -> new Event.Live(new Transfer(Name.of(id), Name.of("A"), Name.of("B"), 1, 1, false, null)))
                .toList();
        var old = Stored.of(events);
        assertThat(new Findings(CONFIG.id(), old.disk).isEmpty()).isFalse();

        boolean finished = false;
        for (long calls = 0; !finished; calls++) {
            var node = new Stored(old.disk.copy(), old.facts.copy());
            finished = node.upgrade(calls);
            node.upgrade(Long.MAX_VALUE);

            assertThat(IntStream.range(0, KEYS.shards())
                            .boxed()
                            .flatMap(shard -> StrayIds.endingIn(node.facts, shard, "1", 1000).stream()))
                    .hasSize(257)
                    .contains(Name.of("north:1"));
        }
    }

    @Test
    void aFlagStaysIfAnySpellingHadItWhereverTheRewriteCrashes() {
        var events = new ArrayList<Event>();
        List.of("+XXX:1", "+:1", "-:1", "+:2", "+XXX:2", "-XXX:2", "+:3", "+XXX:3", "-:3", "-XXX:3", "+XXX:4", "-XXX:4")
                .forEach(step -> events.add(
                        new Event.Flagged(Name.of("BANKDEFF" + step.substring(1)), Flag.MULE, step.startsWith("-"))));
        events.add(event(new Random(0), 299));

        boolean finished = false;
        for (long calls = 0; !finished; calls++) {
            var node = Stored.of(events);
            finished = node.upgrade(calls);
            node.upgrade(Long.MAX_VALUE);

            assertThat(List.of("BANKDEFF:1", "BANKDEFF:2", "BANKDEFF:3", "BANKDEFF:4", "BANKDEFFXXX:1"))
                    .map(account -> node.isMule(account, events.size()))
                    .containsExactly(true, true, false, false, false);
        }
    }

    @Test
    void aNodeThatAnEarlierReleaseRespeltSearchesAgainUnlessThatWasCutShort() {
        record Listing(int shard, int pages, long announcedThrough) {}
        record Index(Findings.Stage stage, List<Listing> listings) {}
        var earlier = new Sealed<>(Index.class, 1);
        var listings = List.of(new Listing(0, 0, 5));
        var disk = new MemoryDisk();

        disk.replace(Findings.FILE, earlier.seal(new Index(Findings.Stage.LISTED, listings)));
        assertThatThrownBy(() -> Respelling.prepare(CONFIG, disk)).hasMessageContaining("with that release");
        disk.replace(Findings.FILE, earlier.seal(new Index(Findings.Stage.DONE, listings)));
        assertThat(Respelling.prepare(CONFIG, disk)).isFalse();

        assertThat(new Findings(CONFIG.id(), disk).stage()).isEqualTo(Findings.Stage.SEARCHING);
        assertThat(new Findings(CONFIG.id(), disk).listings()).isEmpty();
    }

    @Test
    void aNodeSearchesThoughItsFolderSaysThatAnotherClustersUpgradeIsDone() {
        var disk = new MemoryDisk();
        new Findings(new UUID(7, 7), disk).reach(Findings.Stage.DONE);

        assertThat(Respelling.prepare(CONFIG, disk)).isFalse();

        assertThat(new Findings(CONFIG.id(), disk).stage()).isEqualTo(Findings.Stage.SEARCHING);
    }

    @Test
    void aRespeltActionKeepsEveryOtherField() {
        var old = new Action(Action.Target.ACCOUNT, ACCOUNTS.getFirst(), Action.Verb.EXEMPT, "ana", 1, "why", 2, 3)
                .despite("it is a mule")
                .forTransferAt(4)
                .ofAmount(5)
                .withApproval("ben", 6);

        var now = ((Event.Acted) OldNames.respell(new Event.Acted(old))).action();

        assertThat(now.subject()).isEqualTo(ACCOUNTS.get(1));
        assertThat(now).usingRecursiveComparison().ignoringFields("subject").isEqualTo(old);
    }

    @Test
    void nothingThatWasSavedAfterTheUpgradeIsListed() {
        var findings = new Findings(CONFIG.id(), Stored.of(events(1), 100).disk);

        assertThat(findings.pages().stream().flatMap(page -> page.get().stream()))
                .isNotEmpty()
                .allMatch(saved -> saved.position() <= 100);
    }

    @Test
    void aPaymentThatKeptItsTxIdDoesNotPutItsBanksTxIdsInDoubt() {
        var events = new ArrayList<>(events(1));
        events.set(50, new Event.Live(underUetr("old:")));
        var print = new Fingerprint(Fingerprint.Kind.UETR, 0, 0, 0, 0, Fingerprint.longDigest("new:TX1"));
        events.set(150, new Event.Live(underUetr("new:").with(print, null)));
        var stored = Stored.of(events, 100);

        assertThat(stored.upgrade(Long.MAX_VALUE)).isTrue();

        assertThat(List.of("old:", "new:"))
                .filteredOn(bank -> {
                    var doubt = Aliases.ofUnknownTxId(bank);
                    return !Aliases.of(stored.facts, KEYS.shard(doubt), doubt, events.size())
                            .isEmpty();
                })
                .containsExactly("old:");
    }

    private static Transfer underUetr(String bank) {
        var id = Name.of(bank + "8a562c67-ca16-48ba-b074-65581be6f011");
        return new Transfer(id, Name.of("A"), Name.of("B"), 1, 1, false, null);
    }

    @Test
    void theBackupOfAnUpgradedClusterIsNotUpgradedAgain() {
        var disk = new MemoryDisk();
        var restored = LedgerState.first(CONFIG).restoredInto(CONFIG, new Grant("", "admin", Grant.Role.ADMIN));
        new Checkpoint(CONFIG.id().toString(), restored, new byte[0], new int[0]).writeTo(disk, new MemoryFacts());

        assertThat(Respelling.prepare(CONFIG, disk)).isFalse();

        var findings = new Findings(CONFIG.id(), disk);
        assertThat(findings.stage()).isEqualTo(Findings.Stage.DONE);
        assertThat(findings.edgeCounts()).as("what an empty node asks for").hasSize(CONFIG.shards());
    }

    private static List<Event> events(long seed) {
        var random = new Random(seed);
        return LongStream.range(0, 300)
                .mapToObj(number -> event(random, number))
                .toList();
    }

    private static Event event(Random random, long number) {
        var one = number == 299 ? ACCOUNTS.getFirst() : ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
        var other = ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
        var customer = Name.of(List.of("\\N", "c1", "c2").get(random.nextInt(3)));
        var phone =
                Name.of(List.of("phone:0049301", "phone:+49301", "phone:n/a").get(random.nextInt(3)));
        return switch ((int) (number % 10)) {
            case 0 -> new Event.Account(one, customer, null, "UK");
            case 1 -> new Event.Identifier(customer, phone, false);
            case 2 -> new Event.Flagged(one, Flag.MULE, false);
            case 3 -> new Event.Flagged(phone, Flag.EXEMPT_IDENTIFIER, false);
            default ->
                new Event.Live(new Transfer(
                        Name.of("T" + number),
                        one,
                        other,
                        random.nextLong(1, 1 << 20),
                        random.nextInt(1000),
                        false,
                        null));
        };
    }

    private static LedgerState ledger(List<Event> events) {
        var first = LedgerState.first(CONFIG);
        var last = (Event.Live) events.getLast();
        var owed = new LedgerState.Debt(
                new Subject(events.size(), last.transfer(), first.policy()),
                new BatchId(1, 1),
                new LedgerState.Recorded.Nothing());
        return new LedgerState(
                1,
                1,
                events.size(),
                0,
                events.size() - 1,
                List.of(new Saved(events.size(), last)),
                new LedgerState.Decisions(0, 0, 0, List.of(owed)),
                first.seen(),
                first.policy(),
                first.grants(),
                first.placement(),
                0,
                first.aging(),
                first.announcedCutoff(),
                first.savedBeforeFormats(),
                first.preconditions(),
                List.of(),
                null,
                List.of(),
                null,
                null,
                List.of(),
                List.of());
    }

    /** Counts the calls that change something. The store in memory refuses a key's second value, which RocksDB takes. */
    @SuppressWarnings("unchecked") // The one method named write takes facts.
    private static <T> T failing(Class<T> type, T store, long[] left) {
        var changing = List.of("create", "replace", "delete", "write", "erase", "flush");
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (changing.contains(method.getName()) && left[0]-- == 0) {
                        throw new PowerLoss();
                    }
                    if (method.getName().equals("write")) {
                        ((FactStore) store).erase((List<FactStore.Fact>) arguments[0]);
                    }
                    return method.invoke(store, arguments);
                }));
    }
}
