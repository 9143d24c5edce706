package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Saved;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.Service;
import ringwatch.serve.query.Imports;
import ringwatch.serve.query.Read;

/** No row of a file undoes what others have done since its import began. */
class ImportsBesideChangesTest {
    private static final String FILE = "file";
    private static final Name ACCOUNT = Name.of("A");
    private static final Event OTHER_THING = new Event.Flagged(Name.of("B"), Flag.MULE, false);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);
    private final Host node = cluster.followers().getFirst();

    record Thing(Event one, Event other) {}

    static List<Thing> things() {
        var phone = Name.of("phone:1");
        return List.of(
                new Thing(
                        new Event.Account(ACCOUNT, null, "Alpha", null),
                        new Event.Account(ACCOUNT, null, "Beta", null)),
                new Thing(new Event.Identifier(ACCOUNT, phone, false), new Event.Identifier(ACCOUNT, phone, true)),
                new Thing(new Event.Flagged(ACCOUNT, Flag.MULE, true), new Event.Flagged(ACCOUNT, Flag.MULE, false)),
                new Thing(new Event.HighRisk("IR", true), new Event.HighRisk("IR", false)));
    }

    @ParameterizedTest
    @MethodSource("things")
    void aChangeSinceItBeganStandsThroughRestartsAndItsRowIsNamedInEveryRun(Thing thing) {
        begin(FILE);
        save(thing.other);
        restartAll();
        begin(FILE);

        assertThat(load(FILE, 0, OTHER_THING, thing.one)).containsExactly(1);

        assertThat(saved()).containsExactly(thing.other, OTHER_THING);
        save(new Event.ImportEnded(FILE));
        assertThat(stale(OTHER_THING, thing.one)).containsExactly(1);
        save(thing.one);
        assertThat(stale(OTHER_THING, thing.one)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("things")
    void itsRowsReplaceOlderOnesAndItsOwnThoughOtherChangesLieBetween(Thing thing) {
        save(thing.other);
        begin(FILE);
        load(FILE, 0, thing.one);
        restartAll();
        save(OTHER_THING);
        load(FILE, 1, thing.other);

        assertThat(load(FILE, 2, thing.one)).isEmpty();

        assertThat(saved()).containsExactly(thing.other, thing.one, OTHER_THING, thing.other, thing.one);
    }

    @ParameterizedTest
    @MethodSource("things")
    void aChangeThatAgreesWithAnEarlierRowIsNotUndoneByALaterOne(Thing thing) {
        begin(FILE);
        var first = sift(FILE, thing.other);
        save(thing.other);
        assertThat(offer(FILE, 0, first)).isInstanceOf(Receipt.Loaded.class);

        assertThat(load(FILE, 1, thing.one)).containsExactly(0);
        assertThat(saved()).doesNotContain(thing.one);
    }

    @ParameterizedTest
    @MethodSource("things")
    void aChangeAfterTheShardsWereReadTurnsTheChunkAway(Thing thing) {
        begin(FILE);
        var sifted = sift(FILE, thing.one);
        save(thing.other);

        assertThat(offer(FILE, 0, sifted)).isEqualTo(new Receipt.Outdated());
        assertThat(load(FILE, 0, thing.one)).containsExactly(0);
        assertThat(saved()).containsExactly(thing.other);
    }

    @Test
    void aResumedImportUndoesNoLaterOne() {
        var thing = things().getFirst();
        begin(FILE);
        load(FILE, 0, OTHER_THING);
        begin("later");
        load("later", 0, thing.other);

        assertThat(load(FILE, 1, thing.one)).containsExactly(0);
    }

    @Test
    void theRestOfAFileThatAnEarlierReleaseBeganReplacesNothing() {
        var thing = things().getFirst();
        await(service -> service.intake().load(new Chunk(FILE, 0), node.amendment(List.of(OTHER_THING))));
        save(thing.other);
        begin(FILE);

        assertThat(stale(OTHER_THING, thing.one)).containsExactly(1);
        assertThat(load(FILE, 1, thing.one)).containsExactly(0);
    }

    @Test
    void aRowThatWasReplacedBeforeItBeganIsStaleButNoneThatItReplacedItself() {
        var thing = things().getFirst();
        var flag = things().get(2);
        List.of(thing.one, thing.other, flag.one).forEach(this::save);
        begin(FILE);
        load(FILE, 0, flag.other);

        assertThat(stale(thing.one, thing.other, flag.one)).containsExactly(0);
    }

    private void restartAll() {
        cluster.runFor(Duration.ofSeconds(40));
        cluster.hosts.forEach(cluster.faults::kill);
        cluster.faults.healAll();
        cluster.runUntilCalm();
    }

    private void begin(String file) {
        save(new Event.ImportBegan(file, read(imports -> imports.file(file)).position(), null));
    }

    private void save(Event event) {
        Receipt receipt = await(service -> service.intake().save(node.amendment(List.of(event))));
        assertThat(receipt).isInstanceOf(Receipt.Stored.class);
    }

    /** Gives the rows that are named. */
    private List<Integer> load(String file, int number, Event... rows) {
        var sifted = sift(file, rows);
        assertThat(offer(file, number, sifted)).isInstanceOf(Receipt.Loaded.class);
        return sifted.overtaken();
    }

    private Imports.Sifted sift(String file, Event... rows) {
        return read(imports -> imports.sift(file, List.of(rows)));
    }

    private Receipt offer(String file, int number, Imports.Sifted sifted) {
        var author = node.amendment(List.of()).author();
        return await(service -> service.intake()
                .load(
                        new Chunk(file, number),
                        new Amendment(sifted.rows(), author, Precondition.at(sifted.position()))));
    }

    private List<Integer> stale(Event... rows) {
        return read(imports -> imports.staleAmong(FILE, List.of(rows)));
    }

    private <T> T read(Function<Imports, CompletableFuture<Read<T>>> query) {
        Read<T> read = await(service -> query.apply(service.results().imports()));
        return ((Read.Found<T>) read).value();
    }

    private <T> T await(Function<Service, CompletableFuture<T>> request) {
        var answer = new CompletableFuture<T>();
        node.call(request, given -> answer.complete(given.orElseThrow()));
        cluster.runUntil("it is answered", answer::isDone);
        return answer.join();
    }

    private List<Event> saved() {
        return cluster.witness.saved.stream()
                .map(Saved::event)
                .filter(Event::isReferenceData)
                .toList();
    }
}
