package ringwatch.serve.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Halving;
import ringwatch.serve.casework.Ruling;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.TransferFile;

/** Saves one call's resolutions of many transfers as a rule allows them, and counts those that it does not. */
final class BulkResolution {
    static final int MAX_PER_BATCH = 1000;

    static final int MAX_WHY_CHARS = 200;

    private final Service service;
    private final Actions actions;
    private final Call call;
    private final Action.Verb verb;
    private final String why;
    private final Seen seen;
    private final BiFunction<Action, Standing, Ruling> rule;
    private final Map<String, Integer> spared = new TreeMap<>();

    /** The one whose transfers they are, if any. */
    private final List<String> cases;

    private int resolved;
    private int requested;

    BulkResolution(
            Service service,
            Call call,
            Action.Verb verb,
            String why,
            Seen seen,
            List<String> cases,
            BiFunction<Action, Standing, Ruling> rule) {
        this.service = service;
        this.actions = new Actions(service);
        this.call = call;
        this.verb = verb;
        this.why = why;
        this.seen = seen;
        this.rule = rule;
        this.cases = cases;
    }

    int resolved() {
        return resolved;
    }

    /** Whether all that it saved waits for a second approval. The same call again would then get no further. */
    boolean onlyAsked() {
        return resolved == 0 && requested > 0;
    }

    /** Those that were asked for before count as waiting too, and are not asked for again. */
    Reply reply(Json.Members counts) {
        int waiting =
                requested + Objects.requireNonNullElse(spared.remove(Choices.label(Ruling.Cause.AWAITING_APPROVAL)), 0);
        return waiting == 0
                ? Reply.ok(counts)
                : new Answer(202, json -> {
                            counts.write(json);
                            json.writeNumberProperty("awaiting_approval", waiting);
                        })
                        .reply();
    }

    /** How many still wait, by the cause or the first objection. One cause is named even if it spared none. */
    Json.Members spared(Ruling.Cause always) {
        spared.putIfAbsent(Choices.label(always), 0);
        return json -> spared.forEach(json::writeNumberProperty);
    }

    /** If it is cut short after some were saved, the problem says so. */
    CompletionStage<Boolean> resolve(List<TransferFile> files) {
        var positions = positionsOf(files);
        var ids = idsOf(files);
        var halving = new Halving<Name>(batch -> tryOnce(batch, positions), _ -> {
            throw Actions.keepsChanging();
        });
        CompletionStage<Boolean> all = CompletableFuture.completedFuture(true);
        for (int from = 0; from < ids.size(); from += MAX_PER_BATCH) {
            var batch = ids.subList(from, Math.min(ids.size(), from + MAX_PER_BATCH));
            all = all.thenCompose(_ -> halving.save(batch));
        }
        return all.exceptionallyCompose(failure -> CompletableFuture.failedStage(
                resolved > 0 && failure.getCause() instanceof Problem problem
                        ? problem.afterSaving("Before that, this call resolved " + resolved)
                        : failure));
    }

    /** Judges all as {@link #resolve} would, and saves nothing. It fails if that would be refused. */
    CompletionStage<List<Actions.Attempt>> weigh(List<TransferFile> files) {
        return weighAll(idsOf(files), positionsOf(files), new ArrayList<>());
    }

    /** Takes those of its attempts that somebody else has saved. */
    void count(Actions.Effect effect) {
        resolved += (int) effect.entries().stream()
                .filter(entry -> entry.counts() && entry.action().verb() == verb)
                .count();
        requested += (int) effect.requests().stream()
                .filter(each -> each.subject().orElseThrow().target() == Action.Target.TRANSFER)
                .count();
    }

    /** For a call that goes on to judge them all again, and then finds its own requests waiting. */
    void forgetSpared() {
        spared.clear();
        requested = 0;
    }

    private CompletionStage<List<Actions.Attempt>> weighAll(
            List<Name> ids, Set<Long> positions, List<Actions.Attempt> into) {
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(into);
        }
        int count = Math.min(ids.size(), MAX_PER_BATCH);
        return judge(ids.subList(0, count), positions).thenCompose(judged -> {
            into.addAll(judged.attempts);
            return weighAll(
                    Stream.concat(judged.unread.stream(), ids.stream().skip(count))
                            .toList(),
                    positions,
                    into);
        });
    }

    /** Gives those that must be judged again. */
    private CompletionStage<List<Name>> tryOnce(List<Name> ids, Set<Long> positions) {
        return judge(ids, positions)
                .thenCompose(judged -> actions.save(call, judged.attempts).thenApply(effect -> {
                    count(effect);
                    var left = judged.attempts.stream()
                            .filter(_ -> effect.isEmpty())
                            .map(attempt -> attempt.action().subject());
                    return Stream.concat(left, judged.unread.stream()).toList();
                }));
    }

    private record Judged(List<Actions.Attempt> attempts, List<Name> unread) {}

    private CompletionStage<Judged> judge(List<Name> ids, Set<Long> positions) {
        return call.read(service.casework().standings(ids, cases, seen.checkedThrough()), found -> found)
                .thenCompose(standings -> {
                    var attempts = standings.stream()
                            .filter(standing ->
                                    positions.contains(standing.file().position()))
                            .flatMap(this::attempt)
                            .toList();
                    var rejected = attempts.stream()
                            .filter(_ -> verb == Action.Verb.REJECT)
                            .map(attempt -> attempt.action().transferPosition())
                            .collect(Collectors.toSet());
                    var toReject =
                            standings.stream().map(Standing::file).filter(file -> rejected.contains(file.position()));
                    return actions.refuseIfWithdrawn(call, toReject.toList(), seen.position())
                            .thenApply(evidence ->
                                    new Judged(restingOn(evidence, attempts), Standing.unread(ids, standings)));
                });
    }

    /** By the time of the save, an id may belong to a later transfer. */
    private static Set<Long> positionsOf(List<TransferFile> files) {
        return files.stream().map(TransferFile::position).collect(Collectors.toSet());
    }

    private static List<Name> idsOf(List<TransferFile> files) {
        return files.stream().map(file -> file.transfer().id()).distinct().toList();
    }

    /** They are saved all or none, so the first can carry it for all. */
    private static List<Actions.Attempt> restingOn(Precondition evidence, List<Actions.Attempt> attempts) {
        return Stream.concat(
                        attempts.stream().limit(1).map(first -> first.and(evidence)),
                        attempts.stream().skip(1))
                .toList();
    }

    private Stream<Actions.Attempt> attempt(Standing standing) {
        var wish = actions.of(
                call, seen, Action.Target.TRANSFER, standing.file().transfer().id(), verb, why);
        return switch (rule.apply(wish, standing)) {
            case Ruling.Allowed(var action) ->
                Stream.of(new Actions.Attempt(asRecorded(action), preconditionOf(standing)));
            case Ruling.Refused(var cause) -> throw Actions.refusal(cause);
            case Ruling.Objected(var needed) ->
                spare(needed.objections().getFirst().ground());
            case Ruling.Spared(var cause) -> cause == Ruling.Cause.NOT_WAITING ? Stream.of() : spare(cause);
        };
    }

    /** That its own case is open is no news to the record. Only a request names it, so that its approval can tell all others. */
    private Action asRecorded(Action allowed) {
        return service.casework().rules().needsApprovalToRelease(allowed.amountMinor()) ? allowed : allowed.despite("");
    }

    private Precondition preconditionOf(Standing standing) {
        var work = cases.stream().filter(_ -> seen.isStated()).<Thing>map(id -> new Thing.CaseWork(Name.of(id)));
        return Precondition.allOf(List.of(
                standing.precondition(verb), new Precondition(standing.read().position(), work.toList())));
    }

    private Stream<Actions.Attempt> spare(Enum<?> cause) {
        spared.merge(Choices.label(cause), 1, Integer::sum);
        return Stream.of();
    }
}
