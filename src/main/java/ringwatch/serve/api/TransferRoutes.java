package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static ringwatch.client.Call.WEIGHT_HEADER;

import io.vertx.core.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Name;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.Service;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.iso.Item;
import ringwatch.serve.iso.Pacs002Writer;
import ringwatch.serve.iso.Pacs008Reader;
import ringwatch.serve.iso.Status;
import ringwatch.serve.iso.Totals;

/** The main job: a bank submits transfers and is told their decisions. It never sees an id outside its own space. */
final class TransferRoutes {
    private static final int WARM_UP_ROUNDS = 200;
    private static final String SAMPLE_JSON = """
            {"id":"8a562c67-ca16-48ba-b074-65581be6f011","payer":"de89 3704 0044","payee":"B","amount":1.0,
            "payee_country":"FR"}""";
    private static final String SAMPLE_XML = """
            <FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-05T10:00:00</CreDtTm></GrpHdr><CdtTrfTxInf>
            <IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt><DbtrAcct><Id><IBAN>A</IBAN></Id></DbtrAcct>
            <CdtrAcct><Id><IBAN>B</IBAN></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>""";

    /** What became of a request's valid transfers, in order. By position, the resolutions that it waited for, and its resends that have ended. */
    private record Results(
            String idPrefix,
            List<Outcome> outcomes,
            Map<Long, History.Entry> resolutions,
            Map<Long, TransferFile> ended) {

        Answer withSequel(Answer answer, Outcome outcome) {
            var file = of(outcome, ended);
            var resolution = file == null
                    ? of(outcome, resolutions)
                    : file.history().resolution().orElse(null);
            var resolved = resolution == null ? answer : answer.and(CaseViews.resolution(idPrefix, resolution));
            return file == null ? resolved : resolved.and(CaseViews.money(file));
        }

        Status statusOf(Outcome outcome) {
            var file = of(outcome, ended);
            if (file != null) {
                return TransferStatusRoutes.statusOf(file);
            }
            var resolution = of(outcome, resolutions);
            return resolution == null
                    ? OutcomeViews.status(outcome)
                    : OutcomeViews.status(resolution.action().verb());
        }

        private static <T> @Nullable T of(Outcome outcome, Map<Long, T> byPosition) {
            return !byPosition.isEmpty() && outcome instanceof Outcome.Decided decided
                    ? byPosition.get(decided.row().position())
                    : null;
        }
    }

    private record Refusal(String cause, Reply reply) {}

    private final Service service;
    private final EventParser parser;
    private final FormerNames names;
    private final Currency currency;
    private final ParsedRule<Declarations> declarations = Declarations.Scope.TRANSFER.declarations();
    private final Submitters submitters;
    private final AccountPatterns.Latest patterns = new AccountPatterns.Latest();
    private volatile @Nullable Refusal lastRefusal;

    TransferRoutes(Service service, EventParser parser, FormerNames names, Currency currency) {
        this.service = service;
        this.submitters = new Submitters(service);
        this.parser = parser;
        this.names = names;
        this.currency = currency;
    }

    void addTo(Routes routes) {
        warmUp();
        routes.add("POST", "/v1/transfers", Access.BANK, this::submit);
    }

    /** Reads and answers sample transfers and saves nothing, so that no real one spends its deadline on loading classes. */
    private void warmUp() {
        var json = SAMPLE_JSON.getBytes(UTF_8);
        var xml = SAMPLE_XML.replace("EUR", currency.getCurrencyCode()).getBytes(UTF_8);
        var results = new Results(
                "", List.of(new Outcome.Decided(new Row(Name.of("T"), 1, List.of(), 0, 0))), Map.of(), Map.of());
        var parse = new OldResends(parser, "", false, 0, AccountPatterns.NONE);
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            inJson(RequestRows.read(BodyType.JSON, json, Schema.TRANSFER, Declarations.NONE, parse), results);
            var _ = readXml(xml, RequestRows.of(parse), null).apply(results);
        }
    }

    private CompletionStage<Reply> submit(Call call) {
        submitters.require(call);
        // A large body may wait its turn instead.
        var cause = call.body().isSmall()
                ? service.intake().refusal(call.caller().name(), call.body().fingerprint())
                : null;
        if (cause != null) {
            return refusal(cause).now();
        }
        var fieldNames = service.fieldNames();
        var resends = new OldResends(
                parser, call.idPrefix(), names.mayHaveAny(), fieldNames.position(), patterns.in(service.rules()));
        if (call.body().type() == BodyType.XML) {
            var batch = RequestRows.of(resends);
            var reply = readXml(call.body().take(), batch, wantsXml(call) ? null : results -> inJson(batch, results));
            return decide(call, resends, batch, reply);
        }
        var batch = RequestRows.read(call, declarations.of(fieldNames.json()), resends);
        return decide(call, resends, batch, results -> inJson(batch, results));
    }

    private CompletionStage<Reply> decide(
            Call call, OldResends resends, RequestRows<Transfer> batch, Function<Results, Reply> reply) {
        var patience = Patience.of(service, call);
        call.workers().onBadRows(batch.faults());
        var decided = resends.decide(call, service, batch, valid -> save(call, valid));
        return decided.thenComposeAsync(
                outcomes -> {
                    var timeouts = patience == null ? List.<Row>of() : timeoutsAmong(outcomes);
                    return patience == null || timeouts.isEmpty()
                            ? answer(call, outcomes, Map.of(), reply)
                            : patience.resolutionsOf(timeouts)
                                    .thenCompose(found -> answer(call, outcomes, found, reply));
                },
                call.executor());
    }

    private static List<Row> timeoutsAmong(List<Outcome> outcomes) {
        return outcomes.stream()
                .flatMap(each -> each instanceof Outcome.Decided(Row row, boolean _) && row.timedOut()
                        ? Stream.of(row)
                        : Stream.empty())
                .toList();
    }

    private CompletionStage<Reply> answer(
            Call call, List<Outcome> outcomes, Map<Long, History.Entry> resolutions, Function<Results, Reply> reply) {
        if (!PresentStates.areNeededFor(outcomes)) {
            return answer(new Results(call.idPrefix(), outcomes, resolutions, Map.of()), reply)
                    .now();
        }
        return PresentStates.read(service, outcomes, call.executor())
                .thenApply(
                        now -> answer(new Results(call.idPrefix(), now.outcomes(), resolutions, now.ended()), reply));
    }

    private Reply answer(Results results, Function<Results, Reply> reply) {
        var outcomes = results.outcomes;
        if (!outcomes.isEmpty()
                && outcomes.getFirst() instanceof Outcome.Refused(String cause)
                && outcomes.stream().allMatch(Outcome.Refused.class::isInstance)) {
            return refusal(cause);
        }
        return weighted(reply.apply(results));
    }

    private Reply weighted(Reply reply) {
        int percent = (int) Math.ceil(100 * service.weight());
        return percent >= 100 ? reply : reply.with(Map.of(WEIGHT_HEADER, Integer.toString(percent)));
    }

    private CompletionStage<List<Outcome>> save(Call call, List<Transfer> transfers) {
        if (transfers.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return names.ofTransfers(
                call, transfers, stored -> service.intake().submit(call.caller().name(), stored, call.arrivedNanos()));
    }

    /** A flood gets the same answer again and again, so the last is kept. */
    private Reply refusal(String cause) {
        var last = lastRefusal;
        if (last == null || !last.cause.equals(cause)) {
            last = new Refusal(cause, Problem.refused(cause).reply());
            lastRefusal = last;
        }
        return weighted(last.reply);
    }

    private static Reply inJson(RequestRows<Transfer> batch, Results results) {
        var outcomes = results.outcomes;
        var answers = new ArrayList<Answer>(outcomes.size());
        for (int i = 0; i < outcomes.size(); i++) {
            var answer = OutcomeViews.answer(outcomes.get(i));
            // A row never changes, so one that is stored under another spelling of the id shows that.
            if (outcomes.get(i) instanceof Outcome.Decided(Row row, boolean _)
                    && isUnderOtherId(batch.values().get(i), row)) {
                answer = answer.withId(row.id().toString().substring(results.idPrefix.length()));
            }
            answers.add(results.withSequel(answer, outcomes.get(i)));
        }
        return batch.reply(answers);
    }

    private static boolean isUnderOtherId(Transfer transfer, Row row) {
        var ids = transfer.asRead().otherIds();
        return !ids.isEmpty()
                && (ids.contains(row.id())
                        || Uuids.inCapitalsIfMixed(row.id())
                                .filter(ids::contains)
                                .isPresent());
    }

    /** Adds the message's transactions to the batch, and returns the way to answer them: with a pacs.002, unless one for JSON is given. */
    private Function<Results, Reply> readXml(
            byte[] message, RequestRows<Transfer> batch, @Nullable Function<Results, Reply> inJson) {
        var items = new ArrayList<Item>();
        var summary = Pacs008Reader.read(new ByteArrayInputStream(message), parser, item -> {
            items.add(item);
            batch.add(item);
        });
        Function<Results, Reply> inXml = results -> {
            var id = Pacs002Writer.newId();
            long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            var statuses = batch.results(
                    results.outcomes.stream().map(results::statusOf).toList(), OutcomeViews::status);
            var out = new ByteArrayOutputStream();
            Pacs002Writer.write(
                    new Pacs002Writer.Report(id, nowMicros, summary.version(), items, summary.mismatches()),
                    statuses,
                    out);
            return Reply.ok(Reply.XML, out.toByteArray());
        };
        return Objects.requireNonNullElse(inJson, inXml)
                .andThen(reply -> reply.with(Totals.header(summary.mismatches())));
    }

    private static boolean wantsXml(Call call) {
        return Accept.prefersXml(call.request().getHeader(HttpHeaders.ACCEPT), Reply.NDJSON);
    }
}
