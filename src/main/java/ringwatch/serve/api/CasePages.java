package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import ringwatch.base.config.Lineage;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.serve.query.Results;

/**
 * The feed of cases. Those that alerts opened go by the alerts' numbers, and those that analysts opened by positions. Once a reader
 * has had one of the latter, its cursor has both, with a dot between.
 */
final class CasePages {
    private final Results results;
    private final Paging alerts;
    private final Paging positions;

    CasePages(Results results, Lineage lineage) {
        this.results = results;
        alerts = new Paging(lineage, Lineage.Fork::alerts);
        positions = new Paging(lineage, Lineage.Fork::positions);
    }

    CompletionStage<Reply> page(Call call) {
        var cursor = Paging.cursor(call);
        int dot = cursor.indexOf('.');
        var ofPositions = dot < 0 ? Cursors.BEFORE_FIRST : cursor.substring(dot + 1);
        long through = alerts.through(call);
        int limit = Paging.limit(call);
        return alerts.<StoredCase>read(
                        call,
                        dot < 0 ? cursor : cursor.substring(0, dot),
                        limit,
                        (after, most) -> results.cases(after, through, most))
                .thenCompose(raised -> opened(
                                call, ofPositions, limit - raised.items().size())
                        .thenApply(opened -> join(raised, opened)))
                .thenApplyAsync(both -> both.reply(Views::oneCase), call.executor());
    }

    /** A reader that takes the cursor for an alert's number gets them only if it asks. */
    private CompletionStage<Paging.Part<StoredCase>> opened(Call call, String cursor, int room) {
        boolean countsAlerts = Paging.isPlain(call) || call.query("through") != null;
        return room > 0 && (!countsAlerts || "true".equals(call.query("opened")))
                ? positions.read(call, cursor, room, (after, most) -> results.openedCases(Math.max(0, after), most))
                : CompletableFuture.completedFuture(new Paging.Part<>(List.of(), cursor));
    }

    private static Paging.Part<StoredCase> join(Paging.Part<StoredCase> raised, Paging.Part<StoredCase> opened) {
        return new Paging.Part<>(
                Stream.concat(raised.items().stream(), opened.items().stream()).toList(),
                opened.next().equals(Cursors.BEFORE_FIRST) ? raised.next() : raised.next() + "." + opened.next());
    }
}
