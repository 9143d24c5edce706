package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.Graded;
import ringwatch.pipeline.check.LogTail;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.LateCopy;
import ringwatch.pipeline.check.mule.filter.ReadLinks;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.MemoryDisk;
import ringwatch.store.reference.ReferenceData;
import ringwatch.tools.oracle.Oracle;

/** Compares the check with brute force on small worlds in which everything changes while checks are under way. */
@ParameterizedClass
@ValueSource(ints = {4, 5})
@Execution(ExecutionMode.CONCURRENT)
class MuleOracleTest {
    private static final int WORLDS = Integer.getInteger("worlds", 400);
    private static final String GERMAN_IBAN = "DE89370400440532013000";
    private static final int EVENTS = 300;

    @Parameter
    int format;

    @Test
    void agreesWithBruteForceThroughChangesRestartsSlowReadsAndCollisions() {
        long checks = 0;
        long rowsSpared = 0;
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, found);
            checks += world.run();
            rowsSpared += world.rowsSpared;
        }
        System.out.println(checks + " checks, found " + found);
        assertThat(rowsSpared).isGreaterThan(checks / 10);
        assertThat(found.get(Reason.MULE)).isPositive();
        assertThat(found.get(Reason.NEAR_MULE)).isBetween(checks / 10, checks * 9 / 10);
    }

    @Test
    void agreesWhileOldTransfersCeaseToBeSteps() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS / 2; seed++) {
            var world = new World(seed, found);
            world.keptPositions = 5 + seed % 100;
            world.run();
        }
        assertThat(found.get(Reason.NEAR_MULE)).isPositive();
    }

    /** Flags come before, during and long after the reads for them, or never. */
    @Test
    void agreesWhileAccountsArePreparedForTheirFlags() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, found);
            world.preparePercent = seed % 2 == 0 ? 4 : 15;
            world.run();
        }
        assertThat(found.get(Reason.NEAR_MULE)).isPositive();
    }

    /** A copy may be older or newer than the start, and arrive at any moment of the node's own reads. */
    @Test
    void agreesWhileNodesThatStartWithoutAFilterCopyOne() {
        int adopted = 0;
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, new EnumMap<>(Reason.class), seed % 4 == 0 ? 2 : 0);
            world.copiesFilters = true;
            world.preparePercent = seed % 3 == 0 ? 4 : 0;
            world.keptPositions = seed % 5 == 0 ? 50 : Long.MAX_VALUE;
            world.run();
            adopted += world.adopted;
        }
        assertThat(adopted).isGreaterThan(WORLDS / 2);
    }

    /** The rows and identifiers that mules are given also come before, during and long after the reads for them. */
    @Test
    void agreesWhileLinksArePrepared() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS + WORLDS / 4; seed++) {
            var world = new World(seed, found);
            world.liftsExemptions = seed >= WORLDS;
            world.preparePercent = seed % 2 == 0 ? 0 : 4;
            world.linkPercent = seed % 3 == 0 ? 4 : 15;
            world.run();
        }
        assertThat(found.get(Reason.NEAR_MULE)).isPositive();
    }

    /** A few busy accounts are flagged and cleared over and over, while some reads take longer than all of that. */
    @Test
    void agreesWhileReadsOvertakeEachOther() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, found, 1 + (int) (seed % 3));
            world.keptPositions = seed % 5 == 0 ? 50 : Long.MAX_VALUE;
            world.run();
        }
        assertThat(found.get(Reason.NEAR_MULE)).isPositive();
    }

    /** Every filter is full early on. Keys seldom collide, so that no chance mark hides one that is missing. */
    @Test
    void agreesWhileFiltersOverflow() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, found, (int) (seed % 3), Long.MAX_VALUE, true);
            world.copiesFilters = seed % 4 == 0;
            world.preparePercent = seed % 7 < 2 ? 4 : 0;
            world.linkPercent = seed % 7 == 1 ? 4 : 0;
            world.keptPositions = seed % 5 == 0 ? 50 : Long.MAX_VALUE;
            world.startsEarly = seed % 11 < 3;
            world.isGraded = seed % 13 < 4;
            world.save(world.isGraded ? world.anyGradedRules() : Graded.change(Rules.DEFAULT));
            world.run();
        }
        assertThat(found.get(Reason.NEAR_MULE)).isPositive();
    }

    /** Until the upgrade, quiet mules become hubs too. Filters are replaced for their size. */
    @Test
    void agreesWhileFiltersRunOutOfRoom() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, found, (int) (seed % 3), 500L << (seed % 7));
            world.upgradedAt = Math.max(world.upgradedAt, EVENTS / 2);
            world.preparePercent = seed % 2 == 0 ? 0 : 4;
            world.keptPositions = seed % 5 == 0 ? 50 : Long.MAX_VALUE;
            world.run();
        }
        assertThat(found.get(Reason.NEAR_MULE)).isPositive();
    }

    @Test
    void agreesOnStrengthWhileRulesChangeAndTransfersAreRejected() {
        var shapes = new HashSet<String>();
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, new EnumMap<>(Reason.class), seed % 4 == 0 ? 2 : 0);
            world.isGraded = true;
            world.keptPositions = seed % 3 == 0 ? 20 + seed % 100 : Long.MAX_VALUE;
            world.save(world.anyGradedRules());
            world.run();
            shapes.addAll(world.shapes);
        }

        for (var steps : List.of("1 + 0", "2 + 0", "1 + 1", "0 + 1", "0 + 2")) {
            assertThat(shapes).contains("strong by " + steps);
        }
        assertThat(shapes).contains("weak by 1 + 0", "weak by 2 + 0", "weak by 1 + 1", "weak by 0 + 1");
    }

    @Test
    void agreesOnStrengthWherePaymentsAreAlsoImported() {
        var shapes = new HashSet<String>();
        for (long seed = 0; seed < WORLDS / 2; seed++) {
            var world = new World(seed, new EnumMap<>(Reason.class), seed % 4 == 0 ? 2 : 0);
            world.isGraded = true;
            world.hasTwins = true;
            world.startsEarly = seed % 3 == 0;
            world.save(world.anyGradedRules());
            world.run();
            shapes.addAll(world.shapes);
        }

        assertThat(shapes).contains("strong by 1 + 0", "strong by 2 + 0", "weak by 2 + 0");
    }

    /** Flags, links, rejections and void legs all come between the base and the transfer. */
    @Test
    void agreesAfterAHeadStart() {
        var found = new EnumMap<Reason, Long>(Reason.class);
        var shapes = new HashSet<String>();
        int headStarts = 0;
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, found, seed % 4 == 0 ? 2 : 0);
            world.startsEarly = true;
            world.isGraded = seed % 3 > 0;
            world.keptPositions = seed % 5 == 0 ? 50 : Long.MAX_VALUE;
            world.save(world.isGraded ? world.anyGradedRules() : Graded.change(Rules.DEFAULT));
            world.run();
            shapes.addAll(world.shapes);
            headStarts += world.headStarts;
        }
        assertThat(headStarts).isGreaterThan(10 * WORLDS);
        assertThat(shapes).contains("strong by 1 + 0", "strong by 2 + 0", "weak by 2 + 0", "weak by 1 + 1");
    }

    /** What a node tells may be lost, outdated on its way, ahead of the hearer, or meant for an earlier start. */
    @Test
    void agreesWhileNodesTellEachOtherTheLinksOfNeighbours() {
        int told = 0;
        for (long seed = 0; seed < WORLDS; seed++) {
            var world = new World(seed, new EnumMap<>(Reason.class), (int) (seed % 3));
            world.tellsLinks = true;
            world.copiesFilters = seed % 4 == 0;
            world.run();
            told += world.told;
        }
        assertThat(told).isGreaterThan(WORLDS);
    }

    private record Node(MuleCheck check, MemoryDisk disk) {}

    private final class World {
        private static final int MAX_ROUNDS = 100_000;
        private static final List<String> SLOW_KINDS =
                List.of("SketchPage", "SketchPage", "SketchPage", "MuleEdges", "MuleLeg", "Related", "Related");

        private final long seed;
        private final Map<Reason, Long> found;
        private final SplittableRandom random;
        private final int suspects;
        private final int accounts;
        private final int transferPercent;
        private final int backgroundPercent;
        private final Thresholds limits;
        private final OneProcessGraph graph;
        private final Oracle oracle = new Oracle();
        private final List<Node> nodes = new ArrayList<>();
        private final List<Saved> log = new ArrayList<>();
        private final List<Subject> subjects = new ArrayList<>();
        private final List<Event> removals = new ArrayList<>();
        private final Set<Name> flaggedSuspects = new HashSet<>();
        private long keptPositions = Long.MAX_VALUE;
        private final List<BooleanSupplier> copies = new ArrayList<>();
        private final List<List<ReadLinks>> tellings = new ArrayList<>();
        private boolean tellsLinks;
        private int told;
        private boolean copiesFilters;
        private boolean liftsExemptions;
        private int adopted;
        private boolean isGraded;
        private boolean hasTwins;
        private boolean startsEarly;
        private final LogTail tail;
        private final LongArrayList voids = new LongArrayList();
        private int headStarts;

        /** Of graded findings: the strength, and how many steps are transfers and how many links. */
        private final Set<String> shapes = new HashSet<>();

        private final int keyBits;
        private int upgradedAt = format == 4 ? Integer.MAX_VALUE : 0;
        private int preparePercent;
        private int linkPercent;
        private int rowsSpared;
        private int strangers;
        private int begun;
        private int ended;

        World(long seed, Map<Reason, Long> found) {
            this(seed, found, 0);
        }

        World(long seed, Map<Reason, Long> found, int suspects) {
            this(seed, found, suspects, Long.MAX_VALUE);
        }

        World(long seed, Map<Reason, Long> found, int suspects, long sharedBytes) {
            this(seed, found, suspects, sharedBytes, false);
        }

        World(long seed, Map<Reason, Long> found, int suspects, long sharedBytes, boolean overflows) {
            this.suspects = suspects;
            this.seed = seed;
            this.found = found;
            random = new SplittableRandom(seed);
            accounts = oneOf(12, 40, 120);
            transferPercent = oneOf(10, 30, 60);
            backgroundPercent = oneOf(10, 50, 100);
            limits = new Thresholds(
                    oneOf(1, 4, 1_000),
                    oneOf(1, 1_000),
                    overflows ? oneOf(8, 1_000, 1_000, 1_000) : oneOf(2, 8, 1_000),
                    oneOf(1, 3, 1_000),
                    suspects > 0 ? oneOf(1, 100, 100) : oneOf(1, 3, 100),
                    overflows ? oneOf(4, 16, 100) : oneOf(2, 100),
                    oneOf(0, 30, 1_000),
                    suspects > 0 ? oneOf(200, 1 << 30, 1 << 30) : oneOf(0, 200, 100_000),
                    overflows ? 1 + random.nextInt(1_500) : oneOf(300, 3_000, 1 << 20, 1 << 20),
                    oneOf(suspects > 0 && chance(70) ? 3 : 0, 10, 1_000),
                    oneOf(5, 9, 20),
                    sharedBytes);
            int shards = oneOf(1, 5);
            keyBits = overflows
                    ? oneOf(7, Long.SIZE, Long.SIZE, Long.SIZE)
                    : oneOf(suspects > 0 ? Long.SIZE : 4, 7, Long.SIZE);
            graph = new OneProcessGraph(new Keys(seed, shards, keyBits), seed);
            tail = new LogTail(graph.keys());
        }

        long run() {
            startNode(new MemoryDisk(), 0);
            startNode(new MemoryDisk(), 0);
            for (int i = 0; i < EVENTS; i++) {
                if (preparePercent > 0 && chance(preparePercent)) {
                    prepare();
                }
                if (linkPercent > 0 && chance(linkPercent)) {
                    prepareLinks();
                }
                if (suspects > 0) {
                    stirSuspects();
                }
                if (startsEarly && chance(15)) {
                    saveVoid();
                }
                if (tellsLinks) {
                    tellLinks();
                }
                save(nextEvent());
                if (chance(10)) {
                    anyNode().check.save();
                }
                if (chance(2) && (suspects == 0 || seed % 4 == 0)) {
                    restart(anyNode());
                }
                if (copiesFilters) {
                    copyFilters();
                }
                if (chance(50)) {
                    announceAndJudge();
                }
                for (int rounds = random.nextInt(6); rounds > 0; rounds--) {
                    runRound();
                }
            }
            for (int i = 0; i < strangers; i++) {
                save(transfer(Name.of("F" + subjects.size()), Name.of("N" + i)));
                announceAndJudge();
            }
            for (int rounds = 0; rounds < MAX_ROUNDS && ended < begun; rounds++) {
                graph.background().releaseOne();
                runRound();
            }
            assertThat(ended).as("checks ended with seed %d", seed).isEqualTo(begun);
            return ended;
        }

        private void tellLinks() {
            if (chance(40)) {
                var coming = account();
                anyNode().check.filters().expectNeighbours(List.of(coming), tellings::add);
                removals.add(new Event.Account(coming, customer(), null, null));
            }
            if (!tellings.isEmpty() && chance(60)) {
                anyNode()
                        .check
                        .filters()
                        .adoptLinks(tellings.get(
                                tellings.size() - 1 - random.nextInt(1 + random.nextInt(tellings.size()))));
                told++;
            }
        }

        private void copyFilters() {
            if (chance(3)) {
                graph.stop(nodes.removeLast().check);
                startNode(new MemoryDisk(), Math.min(log.size(), random.nextInt(30)));
            }
            if (copies.isEmpty()) {
                LateCopy.of(
                                nodes.getFirst().check.filters(),
                                nodes.getLast().check.filters())
                        .ifPresent(copies::add);
            }
            if (!copies.isEmpty() && chance(40) && copies.removeFirst().getAsBoolean()) {
                adopted++;
            }
        }

        private void prepare() {
            var flag = new Event.Flagged(account(), Flag.MULE, false);
            var flags = List.<Event>of(flag, new Event.Flagged(account(), Flag.MULE, false));
            nodes.stream().filter(_ -> chance(80)).forEach(node -> node.check.prepare(flags));
            removals.addAll(List.of(flag, new Event.Flagged(flag.subject(), Flag.MULE, true)));
            if (chance(20)) {
                save(flag);
            }
        }

        private void prepareLinks() {
            var links = List.<Event>of(
                    new Event.Account(account(), customer(), null, null),
                    new Event.Identifier(customer(), identifier(), false),
                    new Event.Identifier(customer(), identifier(), false));
            var lifts = links.stream()
                    .skip(1)
                    .map(link ->
                            new Event.Flagged(((Event.Identifier) link).identifier(), Flag.EXEMPT_IDENTIFIER, true));
            var coming = liftsExemptions ? Stream.concat(links.stream(), lifts).toList() : links;
            nodes.stream().filter(_ -> chance(80)).forEach(node -> node.check.prepare(coming));
            for (var link : links) {
                if (chance(20)) {
                    save(link);
                } else {
                    removals.add(link);
                }
            }
        }

        private void stirSuspects() {
            int number = random.nextInt(1 + random.nextInt(suspects));
            var suspect = Name.of("S" + number);
            // The first deals only with strangers, so that no other way to a mule hides a gap among its transfers.
            boolean isApart = number == 0;
            if (chance(flaggedSuspects.contains(suspect) ? 2 : 8)) {
                graph.announce();
                var flag = new Event.Flagged(suspect, Flag.MULE, false);
                nodes.stream().filter(_ -> chance(80)).forEach(node -> node.check.prepare(List.of(flag)));
            } else if (chance(10)) {
                boolean remove = !flaggedSuspects.add(suspect) && flaggedSuspects.remove(suspect);
                save(new Event.Flagged(suspect, Flag.MULE, remove));
                if (!remove) {
                    shiftHolds();
                }
            } else if (chance(30)) {
                save(transfer(isApart || chance(50) ? Name.of("N" + strangers++) : account(), suspect));
            } else if (!isApart && chance(20)) {
                save(new Event.Account(suspect, customer(), null, null));
            } else if (strangers > 0 && chance(5)) {
                save(new Event.Account(stranger(), customer(), null, null));
            } else if (strangers > 0) {
                save(transfer(Name.of("F" + subjects.size()), stranger()));
                announceAndJudge();
            }
            if (chance(3)) {
                shiftHolds();
            }
        }

        private void shiftHolds() {
            if (!graph.background().releaseOne() || chance(30)) {
                graph.background().holdOne(SLOW_KINDS.get(random.nextInt(SLOW_KINDS.size())));
            }
        }

        private Name stranger() {
            return Name.of("N" + (strangers - 1 - random.nextInt(1 + random.nextInt(strangers))));
        }

        private Event anyGradedRules() {
            return Graded.change(Graded.anyRules(random, 20, oneOf(100, 101)));
        }

        private Event transfer(Name payer, Name payee) {
            long amount = isGraded ? oneOf(1, 49, 50, 51, 99, 100, 101, 5_000) : 100;
            return new Event.Live(new Transfer(
                    Name.of("T" + subjects.size()),
                    payer,
                    payee,
                    amount,
                    random.nextInt(isGraded ? 20 : 5),
                    false,
                    null));
        }

        private Node anyNode() {
            return nodes.get(random.nextInt(nodes.size()));
        }

        /** Its checkpoint may lie before or after its stored filter, whose files may be damaged or gone. */
        private void restart(Node node) {
            graph.stop(node.check);
            nodes.remove(node);
            if (chance(15)) {
                node.disk.corrupt(random);
            }
            startNode(chance(10) ? new MemoryDisk() : node.disk, Math.min(log.size(), random.nextInt(60)));
        }

        private void startNode(MemoryDisk disk, int replayed) {
            var files = Optional.of(new FilterFiles(disk, "cluster"));
            var check = new MuleCheck(
                    graph.keys(),
                    graph.edges(),
                    graph.facts(),
                    () -> graph,
                    limits,
                    files,
                    Turns.UNCOUNTED,
                    new HeapAccount(limits.sharedBytes()),
                    () -> log.size() < upgradedAt ? 4 : 5,
                    LongStream::empty);
            LateCopy.expectAt(check.filters());
            check.filters().awaitToldNeighboursIf(() -> tellsLinks);
            nodes.add(new Node(graph.restart(check, log.subList(log.size() - replayed, log.size())), disk));
        }

        private void runRound() {
            graph.reads().runRound();
            if (chance(backgroundPercent)) {
                graph.background().runRound();
            }
        }

        private void save(Event event) {
            if (hasTwins && event instanceof Event.Live(var payment)) {
                Graded.anyCopies(random, payment, random.nextInt(20)).forEach(this::saveAlone);
            } else {
                saveAlone(event);
            }
        }

        private void saveAlone(Event event) {
            var saved = graph.save(event);
            oracle.add(saved);
            log.add(saved);
            tail.onSaved(List.of(saved));
            if (event instanceof Event.Live) {
                subjects.add(graph.subjectOf(saved));
            }
            if (saved.position() > keptPositions && chance(10)) {
                save(new Event.Forgot(
                        new Cutoff(saved.position() + 1, saved.position() - keptPositions, 0, 0, 0, 0, 0)));
            }
        }

        /** The log shows a transfer, where the graph gets no leg. */
        private void saveVoid() {
            var saved = graph.save(new Event.TokenRevoked(""));
            oracle.add(saved);
            log.add(saved);
            tail.onSaved(List.of(new Saved(saved.position(), transfer(account(), account()))));
            voids.add(saved.position());
        }

        /** Its answer may come before the notice or after it. */
        private void judge(Check check, Subject subject) {
            long base = startsEarly ? Math.max(0, subject.position() - random.nextInt(1, 12)) : 0;
            var atBase = new Subject(base, subject.transfer(), subject.policy());
            var start = startsEarly && tail.reaches(base) ? check.headStart(atBase, graph.reads()) : null;
            if (start == null) {
                check.judge(subject, graph.reads(), verdict -> verify(subject, verdict));
                return;
            }
            headStarts++;
            start.onSaved(subject.position(), tail.above(base), graph.reads());
            tail.onAnnounced(voids.toLongArray());
            if (chance(70)) {
                runRound();
            }
            start.judge(subject, graph.reads(), verdict -> verify(subject, verdict));
        }

        private void announceAndJudge() {
            graph.announce();
            if (!subjects.isEmpty()) {
                var subject = chance(90) ? subjects.getLast() : subjects.get(random.nextInt(subjects.size()));
                begun++;
                judge(anyNode().check, subject);
                verifyCountry(subject);
            }
        }

        private void verifyCountry(Subject subject) {
            var payee = subject.transfer().payee();
            if (!anyNode().check.rowMayBeHighRisk(subject)) {
                rowsSpared++;
                var row = new ReferenceData(graph.keys(), graph.facts()).row(payee, subject.position());
                if (row != null
                        && row.country() != null
                        && subject.policy().highRiskCountries().contains(row.country())) {
                    assertThat(Iban.country(payee))
                            .as("seed %d, %s", seed, subject)
                            .contains(row.country());
                }
            }
        }

        private void verify(Subject subject, Optional<Evidence> verdict) {
            ended++;
            var expected = oracle.reasons(subject.position()).stream()
                    .filter(reason -> reason == Reason.MULE || reason == Reason.NEAR_MULE)
                    .findAny();
            assertThat(verdict.map(Evidence::kind))
                    .as("seed %d, %s", seed, subject)
                    .isEqualTo(expected);
            // Accounts that share a key look busier than they are, so a finding may pass for weak.
            verdict.filter(evidence -> !evidence.weak() || keyBits == Long.SIZE).ifPresent(evidence -> {
                if (subject.policy().rules().graded()) {
                    shapes.add(
                            evidence.strength() + " by " + evidence.transfers().size() + " + "
                                    + evidence.links().size());
                }
                assertThat(oracle.fault(subject.position(), evidence))
                        .as("seed %d, %s", seed, evidence)
                        .isEmpty();
                found.merge(evidence.kind(), 1L, Long::sum);
            });
        }

        private Event nextEvent() {
            if (isGraded && chance(10) && !subjects.isEmpty()) {
                return chance(20)
                        ? anyGradedRules()
                        : Graded.anyAction(random, subjects.get(random.nextInt(subjects.size())));
            } else if (isGraded && seed % 2 == 0 && chance(25)) {
                // Customers without accounts keep two identifiers at about the most holders that a strong step allows.
                return new Event.Identifier(
                        Name.of("X" + random.nextInt(12)), Name.of("phone:" + random.nextInt(2)), chance(25));
            } else if (chance(transferPercent)) {
                return transfer(account(), account());
            } else if (!removals.isEmpty() && chance(15)) {
                return removals.remove(random.nextInt(removals.size()));
            } else if (chance(5)) {
                return new Event.HighRisk(country(), chance(40));
            } else if (chance(45)) {
                return new Event.Account(
                        account(), chance(90) ? customer() : null, null, chance(70) ? country() : null);
            } else if (chance(60)) {
                var given = new Event.Identifier(customer(), identifier(), false);
                removals.add(new Event.Identifier(given.customer(), given.identifier(), true));
                return given;
            }
            var flag = List.of(Flag.MULE, Flag.EXEMPT_ACCOUNT, Flag.EXEMPT_IDENTIFIER)
                    .get(random.nextInt(3));
            var subject = flag == Flag.EXEMPT_IDENTIFIER ? identifier() : account();
            removals.add(new Event.Flagged(subject, flag, true));
            return new Event.Flagged(subject, flag, false);
        }

        /** Low numbers are the busy ones. */
        private Name account() {
            int number = random.nextInt(1 + random.nextInt(accounts));
            return Name.of(number == 1 ? GERMAN_IBAN : "A" + number);
        }

        private String country() {
            return List.of("DE", "IR", "KP", "MM").get(random.nextInt(4));
        }

        private Name customer() {
            return Name.of("C" + random.nextInt(accounts / 2));
        }

        private Name identifier() {
            return Name.of("phone:" + random.nextInt(1 + random.nextInt(accounts / 2)));
        }

        private boolean chance(int percent) {
            return random.nextInt(100) < percent;
        }

        private int oneOf(int... choices) {
            return choices[random.nextInt(choices.length)];
        }
    }
}
