package ringwatch.serve.api;

import io.vertx.core.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Service;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.iso.Pacs002Writer;
import ringwatch.serve.iso.Status;
import ringwatch.serve.query.Read;

/** What has become of a transfer by now, in JSON or as a pacs.002. A bank is not told who resolved it, or why. */
record TransferStatusRoutes(Service service, Currency currency, CaseViews views) {

    void addTo(Routes routes) {
        routes.add("GET", "/v1/transfers/{id}", Access.ANY_TOKEN, this::show);
    }

    private CompletionStage<Reply> show(Call call) {
        var id = call.parameter("id");
        Problem.requireReady(service.status());
        Supplier<RuntimeException> missing =
                () -> new Problem(404, "id: no transfer is saved as " + BadInput.shown(id));
        var patience = Patience.of(service, call);
        Function<StoredTransfer, CompletionStage<TransferFile>> read =
                stored -> call.read(Read.after(service.fileOf(stored), this::withAllOutcomes), missing, file -> file);
        return call.read(new TransferInPath(service, call).find(), missing, stored -> stored)
                .thenCompose(read)
                .thenCompose(file -> patience != null && file.isWaiting()
                        ? patience.outlast(file).thenCompose(_ -> read.apply(file.stored()))
                        : CompletableFuture.completedFuture(file))
                .thenApply(file -> reply(call, id, file));
    }

    private CompletableFuture<Read<TransferFile>> withAllOutcomes(TransferFile file) {
        return file.outcomes().listsAll()
                ? CompletableFuture.completedFuture(new Read.Found<>(file))
                : service.casework().lookups().withAllOutcomes(file);
    }

    private Reply reply(Call call, String id, TransferFile file) {
        int status = file.lacksRow() ? 202 : 200;
        if ("xml".equals(call.query("format"))
                || Accept.prefersXml(call.request().getHeader(HttpHeaders.ACCEPT), Reply.JSON)) {
            var out = new ByteArrayOutputStream();
            var report = Pacs002Writer.Report.onSaved(
                    Pacs002Writer.newId(),
                    service.nowMicros(),
                    id,
                    file.transfer().print().origin());
            Pacs002Writer.write(report, List.of(statusOf(file)), out);
            return new Reply(status, Reply.XML, out.toByteArray(), Map.of());
        }
        boolean isBank = !call.idPrefix().isEmpty();
        return new Answer(status, json -> {
                    Views.transfer(file.stored(), currency).write(json);
                    file.history()
                            .resolution()
                            .ifPresent(entry ->
                                    CaseViews.resolution(call.idPrefix(), entry).write(json));
                    views.deadline(file).write(json);
                    views.movement(file, !isBank).write(json);
                })
                .withId(id)
                .reply();
    }

    /** The code follows from whether the money moved. ISO 20022 has none for a return, which leaves a payment settled. */
    static Status statusOf(TransferFile file) {
        var outcome = file.outcomes().standingKind();
        var code = switch (file.movement()) {
            case WAITING -> Status.Code.PDNG;
            case PAID -> outcome.isPresent() ? Status.Code.ACSC : Status.Code.ACCP;
            case UNDONE -> file.returnedMinor() > 0 ? Status.Code.ACSC : Status.Code.RJCT;
        };
        return outcome.map(Choices::label)
                .or(() -> file.history()
                        .resolution()
                        .map(entry -> entry.action().verb().label()))
                .map(reason -> new Status(code, reason, ""))
                .orElseGet(() -> asChecked(file, code));
    }

    private static Status asChecked(TransferFile file, Status.Code code) {
        if (file.stored().payment() instanceof Event.History) {
            return new Status(code, "history", "Imported, and so never checked.");
        }
        var row = file.stored().row();
        var first =
                OutcomeViews.status(row == null ? new Outcome.Undecided(file.position()) : new Outcome.Decided(row));
        return new Status(code, first.reason(), first.details());
    }
}
