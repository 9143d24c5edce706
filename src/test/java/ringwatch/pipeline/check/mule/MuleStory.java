package ringwatch.pipeline.check.mule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.OneProcessGraph;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.store.Edges;
import ringwatch.store.MemoryDisk;

/** A mule check on a graph in one process, and the words in which its stories are told. */
abstract class MuleStory {
    static final Thresholds LIMITS = new Thresholds(100, 10_000, 200, 100, 64, 64, 0, 10, 1 << 30, 2, 10, 1 << 30);
    static final int MANY = 5_000;

    final OneProcessGraph graph = new OneProcessGraph(newKeys(), 1);
    Supplier<Object> holdings = () -> graph;
    MuleCheck check = graph.start(newCheck(graph.edges()));
    int transfers;

    Keys newKeys() {
        return new Keys(1, 8);
    }

    MuleCheck newCheck(Edges edges) {
        var files = Optional.of(new FilterFiles(new MemoryDisk(), "cluster"));
        return MuleChecks.alone(
                graph.keys(), edges, graph.facts(), () -> holdings.get(), LIMITS, files, Turns.UNCOUNTED);
    }

    void restart(MemoryDisk from, Thresholds limits, long heapBytes, IntSupplier format) {
        graph.settle();
        graph.stop(check);
        check = graph.restart(
                new MuleCheck(
                        graph.keys(),
                        graph.edges(),
                        graph.facts(),
                        holdings,
                        limits,
                        Optional.of(new FilterFiles(from, "cluster")),
                        Turns.UNCOUNTED,
                        new HeapAccount(heapBytes),
                        format,
                        () -> IntStream.range(0, graph.keys().shards())
                                .mapToObj(graph.edges()::largestAccounts)
                                .flatMapToLong(LongStream::of)),
                List.of());
        graph.settle();
    }

    List<String> mayBeHighRisk(String... payees) {
        return Stream.of(payees)
                .filter(payee -> {
                    var paid = pay("A", payee);
                    graph.announce();
                    return check.rowMayBeHighRisk(paid);
                })
                .toList();
    }

    long questionsToJudge(Subject subject, boolean near) {
        long before = graph.reads().questions();
        assertThat(judge(subject).isPresent()).isEqualTo(near);
        return graph.reads().questions() - before;
    }

    Optional<Evidence> judge(Subject subject) {
        return graph.judge(check, subject);
    }

    void manyShare(String identifier) {
        for (int i = 0; i < MANY; i++) {
            share("S" + i, identifier);
        }
        graph.settle();
    }

    void manyPay(String account) {
        for (int i = 0; i < MANY; i++) {
            pay(account + i, account);
        }
    }

    Subject pay(String payer, String payee) {
        transfers++;
        var transfer =
                new Transfer(Name.of("T" + transfers), Name.of(payer), Name.of(payee), 100, transfers, false, null);
        return graph.subjectOf(graph.save(new Event.Live(transfer)));
    }

    void own(String account, String customer) {
        graph.save(new Event.Account(Name.of(account), Name.of(customer), null, null));
    }

    void share(String account, String identifier) {
        own(account, "owner of " + account);
        graph.save(new Event.Identifier(Name.of("owner of " + account), Name.of(identifier), false));
    }

    void flag(String subject, Flag flag) {
        graph.save(new Event.Flagged(Name.of(subject), flag, false));
    }

    void prepareFlag(String mule) {
        check.prepare(List.of(new Event.Flagged(Name.of(mule), Flag.MULE, false)));
    }

    static List<Name> names(String... texts) {
        return List.of(texts).stream().map(Name::of).toList();
    }
}
