package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.sink.RuleVersions;
import ringwatch.serve.casework.CaseFile.Exhibit;
import ringwatch.serve.query.AccountLookup;
import ringwatch.store.Edges;
import ringwatch.store.Ref;
import ringwatch.store.Selection;
import ringwatch.store.reference.AccountState;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/**
 * Reads the {@link Grading} of alerts. The search for a strong finding leaves no trace when it fails, so the evidence of a weak
 * alert is examined here, when someone looks at it. Nothing is decided by that.
 */
record Gradings(Archive archive, Edges edges) {
    @WireId(724)
    record RulesOf(long version) implements Question.Query<Rules> {}

    /** Whether an account or an identifier weakens some evidence. */
    interface Suspicion extends Question.Query<Boolean> {
        Name name();
    }

    /** A span of time, ends included. */
    record Times(long fromMicros, long toMicros) {}

    /** @param uncounted the positions of the judged transfer and of the evidence */
    @WireId(725)
    record IsBusy(Name name, Times times, long amountMinor, int limit, List<Long> uncounted, long position)
            implements Suspicion {}

    @WireId(726)
    record IsWidelyHeld(Name name, long position) implements Suspicion {}

    private record Asked(int exhibit, Suspicion suspicion) {}

    private record InRing(Alert alert, Name account) {}

    void serve(Answers answers) {
        answers.serve(
                RulesOf.class,
                Rules.class,
                (_, ask) -> RuleVersions.graded(archive.facts, ask.version).orElse(Rules.DEFAULT));
        answers.serve(IsBusy.class, Boolean.class, (_, ask) -> isBusy(ask));
        answers.serve(IsWidelyHeld.class, Boolean.class, (_, ask) -> {
            var holders = archive.reference.holdersOf(ask.name, null, Span.at(ask.position), ReferenceData.PAGE_NAMES);
            return holders.names().size() > Rules.MAX_HOLDERS;
        });
    }

    /** In the order of the exhibits. */
    void read(Reads reads, List<Exhibit> exhibits, Consumer<List<Grading>> done) {
        var versions = exhibits.stream().map(Gradings::versionOf).distinct().toList();
        reads.<Long, Rules>askAll(
                versions,
                _ -> RuleVersions.SHARD,
                RulesOf::new,
                allRules -> readUntrusted(reads, exhibits, untrusted -> {
                    var gradings = new ArrayList<Grading>();
                    var asked = new ArrayList<Asked>();
                    for (var exhibit : exhibits) {
                        var rules = allRules.get(versions.indexOf(versionOf(exhibit)));
                        suspicions(exhibit, rules).forEach(each -> asked.add(new Asked(gradings.size(), each)));
                        gradings.add(new Grading(
                                rules,
                                new ArrayList<>(),
                                new ArrayList<>(),
                                isWeakRing(exhibit.alert())
                                        && !untrusted.contains(exhibit.alert().number())));
                    }
                    reads.<Asked, Boolean>askAll(
                            asked, each -> archive.keys.shard(each.suspicion.name()), Asked::suspicion, holds -> {
                                IntStream.range(0, asked.size())
                                        .filter(holds::get)
                                        .mapToObj(asked::get)
                                        .forEach(each -> {
                                            var grading = gradings.get(each.exhibit);
                                            (each.suspicion instanceof IsBusy ? grading.busy() : grading.widelyHeld())
                                                    .add(each.suspicion.name());
                                        });
                                done.accept(gradings);
                            });
                }));
    }

    /** Gives the numbers of the weak rings that have an account that was not trusted. */
    private void readUntrusted(Reads reads, List<Exhibit> exhibits, Consumer<Set<Long>> done) {
        var asked = exhibits.stream()
                .map(Exhibit::alert)
                .filter(Gradings::isWeakRing)
                .flatMap(alert -> alert.evidence().accounts().stream().map(account -> new InRing(alert, account)))
                .toList();
        reads.<InRing, AccountState>askAll(
                asked,
                each -> archive.keys.shard(each.account),
                each -> new AccountLookup.StateOf(each.account, each.alert.position()),
                states -> done.accept(IntStream.range(0, asked.size())
                        .filter(i -> !states.get(i).trusted())
                        .mapToObj(i -> asked.get(i).alert.number())
                        .collect(Collectors.toSet())));
    }

    private static boolean isWeakRing(Alert alert) {
        return alert.evidence().weak() && alert.evidence().kind() == Reason.RING;
    }

    /** No alert is ahead of its row. */
    private static long versionOf(Exhibit exhibit) {
        var row = exhibit.subject().stored().row();
        return row == null ? 0 : row.rulesVersion();
    }

    private static Stream<Suspicion> suspicions(Exhibit exhibit, Rules rules) {
        return exhibit.alert().evidence().weak()
                        && exhibit.isWhole()
                        && Explanation.of(exhibit) instanceof Explanation.Graded graded
                ? graded.suspicions(exhibit, rules)
                : Stream.of();
    }

    static Suspicion isBusy(Exhibit exhibit, Rules rules, Name account, Times times, long amountMinor) {
        var uncounted = exhibit.transfers().map(TransferFile::position).toList();
        return new IsBusy(
                account,
                times,
                amountMinor,
                rules.busyLimit(),
                uncounted,
                exhibit.alert().position());
    }

    private boolean isBusy(IsBusy ask) {
        var activity = new Activity(
                archive.keys.key(ask.name),
                Activity.leastCountedAt(ask.amountMinor),
                ask.times.fromMicros,
                ask.times.toMicros,
                Selection.Order.ANY,
                ask.limit + 1 + ask.uncounted.size(),
                0,
                ask.position,
                0);
        return activity.in(edges).stream()
                        .filter(edge -> !ask.uncounted.contains(Ref.position(edge.ref())))
                        .count()
                > ask.limit;
    }
}
