package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.serve.Service;
import ringwatch.serve.casework.CaseStanding;
import ringwatch.serve.casework.ResolutionRules;
import ringwatch.serve.casework.Ruling;
import ringwatch.serve.casework.TransferFile;

/**
 * Releases or rejects the transfers that one page of a case's alerts cites.
 *
 * @param next the cursor of the next page, or 0
 */
record CaseResolution(@Nullable BulkResolution bulk, List<TransferFile> transfers, long next) {
    /** For a closing that resolves nothing. */
    static final CaseResolution NONE = new CaseResolution(null, List.of(), 0);

    /** It fails if its author has missed something of the case itself. */
    static CompletionStage<CaseResolution> of(
            Service service, Call call, JsonRow row, Action.Verb verb, String why, Seen seen, CaseStanding standing) {
        var state = standing.state();
        // A position alone does not say which page it is from. Each has what was done to the case itself.
        var view = Seen.isPosition(row.get("seen"))
                ? seen.showingOnly(state.remarks()).of(call)
                : seen.of(call).alsoShown(standing.remarks());
        if (verb == Action.Verb.RELEASE) {
            Actions.refuse(ResolutionRules.confirmationOfAll(state, seen.alerts()));
        }
        if (seen.isStated()) {
            Actions.refuseIfMissed(seen.showingAll().of(call), standing.bearings(verb), verb);
        }
        var bulk = new BulkResolution(
                service,
                call,
                verb,
                why,
                seen,
                List.of(state.id()),
                (wish, each) -> ResolutionRules.forAllOfCase(state.id(), wish, view, each));
        return call.read(
                service.casework().caseFile(state.id(), Paging.after(call), CaseRoutes.MAX_ALERTS),
                () -> CaseRoutes.missing("case", state.id()),
                file -> new CaseResolution(
                        bulk, file.stoppedThrough(seen.alerts()), file.goesOnBelow(seen.alerts()) ? file.next() : 0));
    }

    /** What it would save now. */
    CompletionStage<List<Actions.Attempt>> weigh() {
        return bulk == null ? CompletableFuture.completedFuture(List.of()) : bulk.weigh(transfers);
    }

    /**
     * Resolves what is left. Its answer begins with {@code before}.
     *
     * @param saved what its caller has saved of that which was weighed
     */
    CompletionStage<Reply> finish(Actions.Effect saved, boolean isAll, Json.Members before) {
        if (bulk == null) {
            return Reply.ok(before).now();
        }
        bulk.count(saved);
        if (isAll) {
            return reply(bulk, before).now();
        }
        bulk.forgetSpared();
        return bulk.resolve(transfers).thenApply(_ -> reply(bulk, before));
    }

    private Reply reply(BulkResolution bulk, Json.Members before) {
        return bulk.reply(json -> {
            before.write(json);
            json.writeNumberProperty("resolved", bulk.resolved());
            bulk.spared(Ruling.Cause.IN_OTHER_CASES).write(json);
            json.writeStringProperty("next", next == 0 ? null : Long.toString(next));
        });
    }
}
