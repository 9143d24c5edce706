package ringwatch.serve.api;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import ringwatch.base.config.Lineage;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.serve.query.Results;

/**
 * The feed of cases. Its cursor has up to three parts, with dots between: the number of an alert, for the cases that alerts opened;
 * a position, for those that analysts opened; and {@link Results.OpenedPage#forgotten} as the reader knows it, from its start or
 * from a 410.
 */
final class CasePages {
    private final Results results;
    private final Paging alerts;

    /** Never plain: an opening has no alert of its own by which a reader could notice a restore. */
    private final Cursors positions;

    CasePages(Results results, Lineage lineage) {
        this.results = results;
        alerts = new Paging(lineage, Lineage.Fork::alerts);
        positions = Cursors.of(lineage, Lineage.Fork::positions);
    }

    CompletionStage<Reply> page(Call call) {
        var cursor = List.of(Paging.cursor(call).split("\\.", 3));
        Cursors.refuseUnlessSame("after", Paging.cursor(call), withinBackup(call, cursor));
        long through = alerts.through(call);
        return alerts.<StoredCase, Paging.Part<StoredCase>>read(
                        call,
                        cursor.getFirst(),
                        Paging.limit(call),
                        (after, most) -> results.cases(after, through, most),
                        raised -> raised)
                .thenCompose(raised -> wantsOpened(call)
                        ? withOpened(call, cursor, raised)
                        : CompletableFuture.completedFuture(raised))
                .thenApplyAsync(both -> both.reply(Views::oneCase), call.executor());
    }

    private String withinBackup(Call call, List<String> cursor) {
        var parts = new ArrayList<>(cursor);
        parts.set(0, alerts.cursors(call).withinBackup("after", cursor.getFirst()));
        if (cursor.size() > 1 && wantsOpened(call)) {
            parts.set(1, positions.withinBackup("after", cursor.get(1)));
        }
        return String.join(".", parts);
    }

    /** A reader that takes the cursor for an alert's number gets them only if it asks. */
    private static boolean wantsOpened(Call call) {
        return (!Paging.isPlain(call) && call.query("through") == null) || "true".equals(call.query("opened"));
    }

    private CompletionStage<Paging.Part<StoredCase>> withOpened(
            Call call, List<String> cursor, Paging.Part<StoredCase> raised) {
        boolean begins = cursor.equals(List.of("0"));
        long after = cursor.size() > 1 ? positions.parse("after", cursor.get(1)) : 0;
        long knownForgotten = cursor.size() > 2 ? Cursors.number("after", cursor.get(2)) : 0;
        return call.read(
                results.openedCases(after, Paging.limit(call) - raised.items().size()),
                () -> Cursors.bad("after", Paging.cursor(call)),
                opened -> {
                    if (raised.missed() || (!begins && opened.forgotten() > knownForgotten)) {
                        var ofAlerts = raised.missed() ? raised.next() : cursor.getFirst();
                        return new Paging.Part<>(List.of(), text(ofAlerts, after, opened.forgotten()), true);
                    }
                    return new Paging.Part<>(
                            Stream.concat(raised.items().stream(), opened.items().stream())
                                    .toList(),
                            text(raised.next(), opened.next(), Math.max(knownForgotten, opened.forgotten())),
                            false);
                });
    }

    private String text(String ofAlerts, long position, long forgotten) {
        var two = ofAlerts + "." + positions.text(position);
        return forgotten > 0 ? two + "." + forgotten : position > 0 ? two : ofAlerts;
    }
}
