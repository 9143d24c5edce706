package ringwatch.serve.api;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Lineage;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.cluster.ledger.Premise;
import ringwatch.serve.Service;
import ringwatch.serve.casework.CaseFile;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.TimeoutQueue;
import ringwatch.serve.casework.TransferFile;

/**
 * Releases and rejections. Each is judged on its transfer's {@link Standing}, and saved on the condition that this has
 * not changed at its place in the log. If it has, it is judged again.
 */
final class ResolutionRoutes {
    /** With these two bounds a bulk release fits in one entry of the log. */
    private static final int MAX_BULK = 1000;

    private static final int MAX_BULK_WHY_CHARS = 200;
    private static final int MAX_TRIES = 8;

    private final Service service;
    private final Actions actions;
    private final Paging positions;

    ResolutionRoutes(Service service, Actions actions, Lineage lineage) {
        this.positions = new Paging(lineage, Lineage.Fork::positions);
        this.service = service;
        this.actions = actions;
    }

    void addTo(Routes routes, SameHistory sameHistory) {
        routes.add("POST", "/v1/transfers/{id}/actions", Access.ANALYST, sameHistory.guard(this::onTransfer));
        routes.add("POST", "/v1/cases/{id}/transfers", Access.ANALYST, sameHistory.guard(this::resolveCase));
        routes.add("POST", "/v1/timeouts/release", Access.ANALYST, sameHistory.guard(this::releaseClean));
        routes.add("GET", "/v1/resolutions", Access.ANY_TOKEN, this::resolutions);
    }

    /**
     * An action on one transfer, and what its author knew.
     *
     * @param position the transfer's, or 0 for whichever has the id
     * @param despite she overrules the objections through this position
     */
    private record Request(Action action, long position, long seen, long alertsThrough, long despite) {
        Request pinnedTo(long transferPosition) {
            return new Request(action, transferPosition, seen, alertsThrough, despite);
        }
    }

    private CompletionStage<Reply> onTransfer(Call call, JsonRow row) {
        var request = new Request(
                actions.parse(call, row, Action.Target.TRANSFER, call.parameter("id")),
                CaseRoutes.number("position", row.get("position"), 0),
                Actions.seenIfGiven(row),
                Actions.alertsThrough(row),
                CaseRoutes.number("despite", row.get("despite"), 0));
        return onTransfer(call, request, MAX_TRIES);
    }

    private CompletionStage<Reply> onTransfer(Call call, Request request, int triesLeft) {
        return standings(call, List.of(request.action.subject()), triesLeft).thenCompose(found -> {
            if (found.isEmpty()) {
                throw CaseRoutes.missing("transfer", call.parameter("id"));
            }
            var standing = found.getFirst();
            long position = standing.file().position();
            if (request.position != 0 && request.position != position) {
                throw new Problem(409, "action: refused, because the id now belongs to another transfer");
            }
            var history = standing.file().history();
            // A resend must equal what was stored, which names no transfer if an older release stored it.
            var attempt = new Actions.Attempt(
                    history.resolution()
                            .filter(_ -> request.action.verb().resolvesTransfer())
                            .map(entry ->
                                    request.action.forTransferAt(entry.action().transferPosition()))
                            .orElse(request.action),
                    null);
            if (request.action.verb().resolvesTransfer() && history.resolution().isEmpty()) {
                refuseIfStale(request, standing);
                var objections = objectionsTo(request.action.verb(), standing);
                if (objections.stream().anyMatch(objection -> objection.position() > request.despite)) {
                    return objected(objections).now();
                }
                var action = objections.isEmpty() ? request.action : request.action.despite(textOf(objections));
                attempt = attempt(action, standing);
            }
            return actions.act(call, attempt, history)
                    .thenCompose(entry -> entry.isPresent()
                            ? Reply.ok(CaseViews.action(entry.get())).now()
                            : onTransfer(call, request.pinnedTo(position), triesLeft - 1));
        });
    }

    private static Actions.Attempt attempt(Action resolution, Standing standing) {
        return new Actions.Attempt(
                resolution.forTransferAt(standing.file().position()), standing.condition(resolution.verb()));
    }

    private static void refuseIfStale(Request request, Standing standing) {
        if (!standing.file().wasStopped()) {
            throw new Problem(409, "action: the transfer is neither held nor in review");
        }
        standing.cases()
                .forEach(history -> Actions.refuse(history.changeByColleague(request.action.by(), request.seen)));
        for (var finding : standing.file().findings()) {
            if (finding.number() > request.alertsThrough) {
                throw new Problem(
                        409,
                        "action: refused, because the transfer has raised a %s alert since, in case %s"
                                .formatted(finding.kind().label(), finding.caseId()));
            }
        }
    }

    private static List<Standing.Objection> objectionsTo(Action.Verb verb, Standing standing) {
        return verb == Action.Verb.RELEASE ? standing.objections() : List.of();
    }

    private static String textOf(List<Standing.Objection> objections) {
        return objections.stream().map(Standing.Objection::text).collect(Collectors.joining(", and "));
    }

    private static Reply objected(List<Standing.Objection> objections) {
        var problem = new Problem(409, "action: refused, because " + textOf(objections)).answer();
        long last = objections.stream()
                .mapToLong(Standing.Objection::position)
                .max()
                .orElseThrow();
        return new Answer(409, json -> {
                    problem.members().write(json);
                    json.writeNumberProperty("despite", last);
                })
                .reply();
    }

    private CompletionStage<Reply> releaseClean(Call call, JsonRow row) {
        var isMeant = among(row.get("only"));
        var bulk = new Bulk(
                call,
                Action.Verb.RELEASE,
                row,
                standing -> standing.file().findings().isEmpty());
        long through = CaseRoutes.number("checked_through", row.get("checked_through"), Long.MAX_VALUE);
        var clean = service.casework().timeouts(List.of(TimeoutQueue.LateCheck.CLEAN), through, MAX_BULK);
        return call.read(clean, TimeoutQueue.Page::rows).thenCompose(listing -> {
            var files =
                    listing.items().stream().map(timeout -> timeout.standing().file());
            return bulk.resolve(
                            files.filter(file -> isMeant.test(file.position())).toList())
                    .thenApply(_ -> Reply.ok(json -> {
                        json.writeNumberProperty("released", bulk.resolved);
                        json.writeBooleanProperty("more", listing.items().size() == MAX_BULK || !listing.complete());
                    }));
        });
    }

    /** @param positions with commas between, or null for all */
    private static Predicate<Long> among(@Nullable String positions) {
        return positions == null
                ? _ -> true
                : Arrays.stream(positions.split(","))
                        .map(text -> CaseRoutes.number("only", text, 0))
                        .collect(Collectors.toSet())::contains;
    }

    /** Goes through one page of a case's alerts. It releases no transfer that another case has a claim on. */
    private CompletionStage<Reply> resolveCase(Call call, JsonRow row) {
        var id = call.parameter("id");
        var verb = Choices.one("action", row.get("action"), List.of(Action.Verb.RELEASE, Action.Verb.REJECT));
        long through = Actions.alertsThrough(row);
        long seen = Actions.seenIfGiven(row);
        var bulk = new Bulk(call, verb, row, standing -> {
            var findings = standing.file().findings();
            for (int i = 0; i < findings.size(); i++) {
                if (findings.get(i).caseId().equals(id)) {
                    Actions.refuse(standing.cases()
                            .get(i)
                            .changeByColleague(call.caller().name(), seen));
                }
            }
            refuseIfResolved(
                    standing.file().history().changeByColleague(call.caller().name(), seen));
            return verb == Action.Verb.REJECT || findings.size() == 1;
        });
        var page = service.casework().caseFile(id, Paging.after(call), CaseRoutes.MAX_ALERTS);
        return call.read(page, () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    if (verb == Action.Verb.RELEASE) {
                        refuseIfAllIsFraud(file, through);
                    }
                    var files = file.exhibits().stream()
                            .filter(exhibit -> exhibit.alert().number() <= through)
                            .map(CaseFile.Exhibit::subject)
                            .toList();

                    boolean more = file.next() != 0 && file.next() < through;
                    if (seen != Long.MAX_VALUE) {
                        bulk.untouchedCase = new Premise.Untouched(Name.of(id), file.readAt());
                    }
                    // Only the first page looks at the whole case, or each would read all that those before it
                    // resolved.
                    return refuseIfColleagueResolved(service, call, id, Paging.after(call) == 0 ? seen : Long.MAX_VALUE)
                            .thenCompose(_ -> bulk.resolve(files))
                            .thenApply(_ -> Reply.ok(json -> {
                                json.writeNumberProperty("resolved", bulk.resolved);
                                json.writeNumberProperty("in_other_cases", bulk.passedOver);
                                bulk.objected.forEach(
                                        (ground, count) -> json.writeNumberProperty(Choices.label(ground), count));
                                json.writeStringProperty("next", more ? Long.toString(file.next()) : null);
                            }));
                });
    }

    /** A page of a case is out of date once a colleague has released or rejected one of the case's transfers. */
    static CompletionStage<Boolean> refuseIfColleagueResolved(Service service, Call call, String caseId, long readAt) {
        if (readAt == Long.MAX_VALUE) {
            return CompletableFuture.completedFuture(true);
        }
        return call.read(
                service.casework().resolvedByColleague(caseId, call.caller().name(), readAt), found -> {
                    refuseIfResolved(found.items().stream().findFirst());
                    if (!found.complete()) {
                        throw new Problem(
                                409, "action: refused, because too much has happened since the case was read");
                    }
                    return true;
                });
    }

    private static void refuseIfResolved(Optional<History.Entry> byColleague) {
        byColleague.map(History.Entry::action).ifPresent(action -> {
            var deed = action.verb() == Action.Verb.RELEASE ? "released" : "rejected";
            throw new Problem(
                    409,
                    "action: refused, because %s has since %s the case's transfer %s"
                            .formatted(action.by(), deed, action.subject()));
        });
    }

    private static void refuseIfAllIsFraud(CaseFile file, long through) {
        var state = file.state();
        Actions.refuse(state.history()
                .confirmation()
                .filter(entry -> through <= entry.action().alertsThrough()
                        || state.lastClosing()
                                .filter(Action.Verb.CONFIRM::equals)
                                .isPresent()));
    }

    /** One call's resolutions of many transfers, and their counts. It overrules no objection. */
    private final class Bulk {
        private final Call call;
        private final Action.Verb verb;
        private final String why;
        private final Predicate<Standing> wanted;
        private final Map<Standing.Ground, Integer> objected = new EnumMap<>(Standing.Ground.class);

        /** Of the transfers that are meant. By the time of the save, an id may belong to a later one. */
        private final Set<Long> positions = new HashSet<>();

        /** Null unless its author sent her view of a case. No colleague had resolved any of its transfers by this position. */
        private Premise.@Nullable Untouched untouchedCase;

        private int resolved;
        private int passedOver;

        Bulk(Call call, Action.Verb verb, JsonRow row, Predicate<Standing> wanted) {
            this.call = call;
            this.verb = verb;
            this.why = Actions.why(row, verb, MAX_BULK_WHY_CHARS);
            this.wanted = wanted;
        }

        /** If it is cut short after some were saved, the problem says so. */
        CompletionStage<Boolean> resolve(List<TransferFile> files) {
            files.forEach(file -> positions.add(file.position()));
            return resolve(
                            files.stream()
                                    .map(file -> file.transfer().id())
                                    .distinct()
                                    .toList(),
                            MAX_TRIES)
                    .exceptionallyCompose(failure -> CompletableFuture.failedStage(
                            resolved > 0 && failure.getCause() instanceof Problem problem
                                    ? problem.afterSaving("Before that, this call resolved " + resolved)
                                    : failure));
        }

        private CompletionStage<Boolean> resolve(List<Name> ids, int triesLeft) {
            if (ids.isEmpty()) {
                return CompletableFuture.completedFuture(true);
            }
            return standings(call, ids, triesLeft).thenCompose(standings -> {
                var attempts = standings.stream()
                        .filter(this::admit)
                        .map(this::attempt)
                        .toList();
                return save(attempts, standings).thenCompose(entries -> {
                    resolved +=
                            (int) entries.stream().filter(History.Entry::counts).count();
                    var saved = entries.stream()
                            .map(entry -> entry.action().subject())
                            .collect(Collectors.toSet());
                    var left = attempts.stream()
                            .map(attempt -> attempt.action().subject())
                            .filter(id -> !saved.contains(id));
                    return resolve(left.toList(), triesLeft - 1);
                });
            });
        }

        private CompletionStage<List<History.Entry>> save(List<Actions.Attempt> attempts, List<Standing> standings) {
            var earlier = untouchedCase;
            if (earlier == null || attempts.isEmpty()) {
                return actions.save(call, attempts, null);
            }
            var premise = new Premise.Untouched(
                    earlier.subject(),
                    standings.stream().mapToLong(Standing::readAt).min().orElseThrow());
            untouchedCase = premise;
            return refuseIfColleagueResolved(service, call, earlier.subject().toString(), earlier.readAt())
                    .thenCompose(_ -> actions.save(call, attempts, premise));
        }

        private boolean admit(Standing standing) {
            if (!positions.contains(standing.file().position())) {
                return false;
            }
            boolean isWanted = wanted.test(standing);
            if (standing.file().history().resolution().isPresent()) {
                return false;
            } else if (!isWanted) {
                passedOver++;
                return false;
            }
            var objection = objectionsTo(verb, standing).stream().findFirst();
            objection.ifPresent(first -> objected.merge(first.ground(), 1, Integer::sum));
            return objection.isEmpty();
        }

        private Actions.Attempt attempt(Standing standing) {
            var id = standing.file().transfer().id();
            return ResolutionRoutes.attempt(
                    new Action(Action.Target.TRANSFER, id, verb, call.caller().name(), service.nowMicros(), why, 0, 0),
                    standing);
        }
    }

    private CompletionStage<List<Standing>> standings(Call call, List<Name> ids, int triesLeft) {
        if (triesLeft == 0) {
            throw Problem.unavailable("cases and flags keep changing while this is being saved");
        }
        return call.read(service.casework().standings(ids), found -> found);
    }

    /** A bank learns what became of its transfers, but not who decided it or why. */
    private CompletionStage<Reply> resolutions(Call call) {
        var prefix = call.idPrefix();
        var bank = prefix.isEmpty() ? "" : call.caller().name();
        return positions
                .<History.Entry>of(
                        (after, limit) -> service.casework().resolutions(bank, after, limit), entry -> json -> {
                            json.writeStringProperty(
                                    "id", entry.action().subject().toString().substring(prefix.length()));
                            if (entry.action().transferPosition() != 0) {
                                json.writeNumberProperty(
                                        "transfer_position", entry.action().transferPosition());
                            }
                            (bank.isEmpty() ? CaseViews.action(entry) : CaseViews.deed(entry)).write(json);
                        })
                .handle(call);
    }
}
