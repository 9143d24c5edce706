package ringwatch.serve.api;

import java.util.ArrayList;
import java.util.Currency;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Amounts;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Ruling;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.casework.Viewpoint;

/** Tells what releasing or rejecting all of a case's transfers would do, and all that a view of them vouches for. It saves nothing. */
record BulkPreview(Service service, Currency currency) {
    /** With their legs, these come to about one batch of transfers. */
    private static final int ALERTS_PER_PAGE = 125;

    /** What the standings of a page's transfers add up to. */
    private static final class Page {
        private final List<Json.Members> items = new ArrayList<>();
        private final Set<History.Entry> said = new LinkedHashSet<>();
        private final Set<Approvals.Entry> requests = new LinkedHashSet<>();
        private final Set<String> flagChanges = new LinkedHashSet<>();
        private final Set<String> cases = new LinkedHashSet<>();
        private final List<Long> warnings = new ArrayList<>();

        private boolean isWhole = true;

        void add(Standing standing, Json.Members item) {
            items.add(item);
            standing.warnings().forEach(warnings::add);
            said.addAll(standing.file().history().entries());
            said.addAll(standing.around().actions());
            isWhole &= standing.around().isWhole();
            requests.addAll(standing.requests());
            requests.addAll(standing.around().requests());
            said.addAll(standing.caseActions());
            flagChanges.addAll(standing.flagChanges());
            flagChanges.addAll(standing.around().flagChanges());
            standing.cases().forEach(inCase -> cases.add(inCase.status().id()));
        }

        Json.Members view(String ownCase, ChangeViews changes) {
            var others = cases.stream().filter(id -> !id.equals(ownCase)).toList();
            return json -> {
                Json.objects(json, "items", items, each -> each);
                Json.objects(json, "actions", List.copyOf(said), CaseViews::actionWithSubject);
                json.writeBooleanProperty("related_complete", isWhole);
                Json.objects(json, "requests", requests, changes::entry);
                Json.strings(json, "flag_changes", List.copyOf(flagChanges), text -> text);
                Json.strings(json, "other_cases", others, id -> id);
            };
        }
    }

    /** What is still being checked now stays so for this view, so that nothing is paid which it lists as spared. */
    CompletionStage<Reply> ofCase(Call call) {
        return call.read(service.casework().checkedThrough(), through -> through)
                .thenCompose(through -> ofCase(call, through));
    }

    private CompletionStage<Reply> ofCase(Call call, long checkedThrough) {
        var id = call.parameter("id");
        var verb = Choices.one("action", call.query("action"), List.of(Action.Verb.RELEASE, Action.Verb.REJECT));
        var earlier = Seen.parse(call, call.query("seen"))
                .checkedUpTo(checkedThrough)
                .upTo(CaseRoutes.number("alerts_through", call.query("alerts_through"), Seen.UNSTATED));
        long through = earlier.alerts();
        call.reserve((long) ALERTS_PER_PAGE * CaseRoutes.BYTES_PER_ALERT);
        var page = service.casework().caseFile(id, Paging.after(call), ALERTS_PER_PAGE);
        return call.read(page, () -> CaseRoutes.missing("case", id), file -> file)
                .thenCompose(file -> {
                    var files = file.stoppedThrough(through);
                    var positions = files.stream().map(TransferFile::position).collect(Collectors.toSet());
                    var ids = files.stream()
                            .filter(TransferFile::isWaiting)
                            .map(each -> each.transfer().id())
                            .distinct();
                    var sum = new Page();
                    return eachStanding(call, ids.toList(), earlier.checkedThrough(), each -> {
                                if (each.file().isWaiting()
                                        && positions.contains(each.file().position())) {
                                    sum.add(each, item(each.file(), sparedFor(id, verb, call, each)));
                                }
                            })
                            .thenCompose(_ -> WithdrawnEvidence.read(service, call, files))
                            .thenApply(withdrawn -> Reply.ok(json -> {
                                var changes = files.stream().flatMap(each -> withdrawn.inWordsFor(each).stream());
                                sum.view(id, new ChangeViews(currency)).write(json);
                                var seen = earlier.isStated()
                                        ? earlier
                                        : Seen.of(file.read()).upTo(through).checkedUpTo(checkedThrough);
                                (file.goesOnBelow(through)
                                                ? seen.showingAlso(
                                                        sum.warnings.stream().mapToLong(each -> each))
                                                : seen.showingAll())
                                        .asMember(call)
                                        .write(json);
                                Json.strings(
                                        json,
                                        "evidence_changes",
                                        changes.distinct().toList(),
                                        text -> text);
                                json.writeNumberProperty("read_at", file.readAt());
                                json.writeStringProperty(
                                        "next", file.goesOnBelow(through) ? Long.toString(file.next()) : null);
                            }));
                });
    }

    private CompletionStage<Boolean> eachStanding(
            Call call, List<Name> ids, long checkedThrough, Consumer<Standing> take) {
        return ids.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : call.read(service.casework().standings(ids, List.of(call.parameter("id")), checkedThrough), found -> {
                            found.forEach(take);
                            return Standing.unread(ids, found);
                        })
                        .thenCompose(unread -> eachStanding(call, unread, checkedThrough, take));
    }

    private Json.Members item(TransferFile file, @Nullable String spared) {
        return json -> {
            json.writeStringProperty("id", file.transfer().id().toString());
            json.writeNumberProperty("position", file.position());
            json.writeStringProperty("amount", Amounts.format(file.transfer().amountMinor(), currency));
            json.writeStringProperty("spared", spared);
        };
    }

    private @Nullable String sparedFor(String caseId, Action.Verb verb, Call call, Standing standing) {
        var by = call.caller().name();
        var wish = new Action(
                Action.Target.TRANSFER, standing.file().transfer().id(), verb, by, service.nowMicros(), "", 0, 0);
        return switch (ResolutionRules.forAllOfCase(caseId, wish, Viewpoint.ofAll(by), standing)) {
            case Ruling.Allowed _ -> null;
            case Ruling.Refused(var cause) -> throw Actions.refusal(cause);
            case Ruling.Objected(var needed) ->
                Choices.label(needed.objections().getFirst().ground());
            case Ruling.Spared(var cause) -> Choices.label(cause);
        };
    }
}
