package ringwatch.serve.api;

import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.serve.Service;
import ringwatch.serve.casework.CaseFile;
import ringwatch.serve.casework.CaseQueue;
import ringwatch.serve.casework.CaseStanding;
import ringwatch.serve.casework.FirstWaiting;
import ringwatch.serve.casework.Listing;
import ringwatch.serve.casework.Rank;
import ringwatch.serve.casework.TimeoutQueue;

/** The queues, and the files of cases and transfers. */
record CaseRoutes(Service service, Currency currency, CaseViews views, Paging rows) {
    static final int MAX_ALERTS = 500;

    private static final int USUAL_ROWS = 50;
    private static final int MAX_ROWS = 200;
    private static final int USUAL_ALERTS = 20;
    static final int BYTES_PER_ALERT = 4096;

    void addTo(Routes routes) {
        routes.add(
                "GET",
                "/v1/decided-transfers",
                Access.ANALYST,
                rows.of(
                        (after, limit) -> service.casework()
                                .withTransfers(service.results().decisions(after, limit)),
                        views::decided));
        routes.add("GET", "/v1/queue", Access.ANALYST, NamedBanks.filtered(service, this::queue));
        routes.add("GET", "/v1/timeouts", Access.ANALYST, NamedBanks.filtered(service, this::timeouts));
        routes.add(
                "GET",
                "/v1/cases/{id}/file",
                Access.ANALYST,
                call -> withStanding(call, (file, standing) -> Reply.ok(views.caseFile(call, file, standing))));
        routes.add(
                "GET",
                "/v1/cases/{id}/file.csv",
                Access.ANALYST,
                call -> withStanding(call, (file, standing) -> csv(call, file, standing)));
        routes.add("GET", "/v1/cases/{id}/transfers", Access.ANALYST, new BulkPreview(service, currency)::ofCase);
        routes.add("GET", "/v1/transfers/{id}/file", Access.ANALYST, this::transferFile);
    }

    static Problem missing(String kind, String id) {
        return new Problem(404, "id: there is no " + kind + " " + BadInput.shown(id));
    }

    static long number(String field, @Nullable String text, long absent) {
        if (text != null && !text.matches("[0-9]{1,18}")) {
            throw new BadInput(field, text, "a whole number");
        }
        return text == null ? absent : Long.parseLong(text);
    }

    private CompletionStage<Reply> queue(Call call) {
        var view = Objects.requireNonNullElse(call.query("view"), "largest");
        var least = call.query("min_amount");
        var filter = new CaseQueue.Filter(
                Choices.one("view", view, List.of(CaseQueue.View.values())),
                Choices.some(call, "reasons", Reason.ALERTED),
                least == null ? 0 : Amounts.parse(least, currency),
                call.caller().name(),
                call.bank());
        return call.read(service.casework().queue(filter, start(call), limit(call, USUAL_ROWS, MAX_ROWS)), rows -> rows)
                .thenCompose(rows -> waitingIfHoldsExpire(call, rows.items())
                        .thenApply(waiting -> Reply.ok(page(rows, row -> views.queued(row, waiting)))));
    }

    private CompletionStage<Listing<FirstWaiting>> waitingIfHoldsExpire(Call call, List<CaseQueue.Row> rows) {
        var ids = rows.stream().map(row -> row.state().id()).toList();
        return service.casework().rules().holdForMicros() == 0
                ? CompletableFuture.completedFuture(new Listing<>(List.of(), false))
                : call.read(service.casework().firstWaitingIn(ids), waiting -> waiting);
    }

    private CompletionStage<Reply> timeouts(Call call) {
        var checks = Choices.some(call, "late_check", List.of(TimeoutQueue.LateCheck.values()));
        int limit = limit(call, USUAL_ROWS, MAX_ROWS);
        return call.read(
                        service.casework()
                                .timeouts(
                                        new TimeoutQueue.Filter(checks, _ -> true, call.bank(), start(call)),
                                        Long.MAX_VALUE,
                                        limit),
                        page -> page)
                .thenCompose(page -> timeouts(call, page));
    }

    private CompletionStage<Reply> timeouts(Call call, TimeoutQueue.Page page) {
        var files = page.rows().items().stream().map(row -> row.standing().file());
        var seen = new Seen(page.read().position(), page.read().alerts(), page.checkedThrough(), 0, null);
        return WithdrawnEvidence.read(service, call, files.toList())
                .thenApply(withdrawn -> Reply.ok(json -> {
                    page(page.rows(), row -> views.timeout(call, row, withdrawn))
                            .write(json);
                    seen.asMember(call).write(json);
                    json.writeNumberProperty("checked_through", page.checkedThrough());
                    json.writeNumberProperty("read_at", page.read().position());
                }));
    }

    /** The file is read first, so its view vouches for nothing that the standing lacks. */
    private CompletionStage<Reply> withStanding(Call call, BiFunction<CaseFile, CaseStanding, Reply> reply) {
        var id = call.parameter("id");
        int limit = limit(call, USUAL_ALERTS, MAX_ALERTS);
        call.reserve((long) limit * BYTES_PER_ALERT);
        return call.read(
                        service.casework().caseFile(id, Paging.after(call), limit),
                        () -> missing("case", id),
                        file -> file)
                .thenCompose(file -> call.read(
                        service.casework().caseStanding(id),
                        () -> missing("case", id),
                        standing -> reply.apply(file, standing)));
    }

    private Reply csv(Call call, CaseFile file, CaseStanding standing) {
        var csv = Reply.ok(
                "text/csv; charset=utf-8",
                CaseCsv.of(file, standing.around().actions(), currency, Paging.after(call) == 0));
        return file.next() == 0 ? csv : csv.with(Map.of("ringwatch-next", Long.toString(file.next())));
    }

    private CompletionStage<Reply> transferFile(Call call) {
        return new TransferInPath(service, call).storedId().thenCompose(id -> transferFile(call, id));
    }

    private CompletionStage<Reply> transferFile(Call call, Name id) {
        return views.standingOf(call, id)
                .thenApply(found -> Reply.ok(found.orElseThrow(() -> missing("transfer", id.toString()))));
    }

    static <T> Json.Members listing(Listing<T> listing, Function<T, Json.Members> view) {
        return json -> {
            Json.objects(json, "items", listing.items(), view);
            json.writeBooleanProperty("complete", listing.complete());
        };
    }

    private <T> Json.Members page(Listing<T> listing, Function<T, Json.Members> view) {
        var next = listing.next();
        return json -> {
            listing(listing, view).write(json);
            json.writeStringProperty(
                    "next",
                    next == null ? null : Long.toHexString(next.major()) + "." + Long.toHexString(next.minor()));
        };
    }

    private Rank start(Call call) {
        var text = call.query("after");
        if (text == null) {
            return Rank.FIRST;
        }
        if (!text.matches("[0-7]?[0-9a-f]{1,15}\\.[0-9a-f]{1,15}")) {
            throw Cursors.bad("after", text);
        }
        var parts = text.split("\\.", 2);
        return new Rank(Long.parseLong(parts[0], 16), Long.parseLong(parts[1], 16));
    }

    private static int limit(Call call, int usual, int most) {
        long limit = number("limit", call.query("limit"), usual);
        if (limit < 1 || limit > most) {
            throw new BadInput("limit", Long.toString(limit), "a number from 1 to " + most);
        }
        return (int) limit;
    }
}
