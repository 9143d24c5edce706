package ringwatch.serve.api;

import java.util.Currency;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.input.NonValues;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.OutcomeRequest.Fate;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Duplicates;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.iso.FollowUp;
import ringwatch.serve.iso.IdSpaces;
import ringwatch.serve.iso.Totals;
import ringwatch.store.Aliases;

/** What became of payments, and reports of fraud, as JSON, pacs.002, pacs.004 and camt.056. A bank's token finds only its own transfers, and can report those that it received. */
final class OutcomeRoutes {
    private static final int MAX_REASON_CHARS = 35;

    /** About what a line holds until it is answered, beyond its share of the body: its statement, its fate and its answer. */
    private static final int LINE_BYTES = 1024;

    /** A line, and why it is ignored if it is neither an outcome nor a report. */
    record Statement(OutcomeRequest.Line line, String whyIgnored) {}

    private final Service service;
    private final EventParser parser;
    private final Currency currency;
    private final ParsedRule<Declarations> declarations = Declarations.Scope.OUTCOME.declarations();

    OutcomeRoutes(Service service, EventParser parser, Currency currency) {
        this.parser = parser;
        this.service = service;
        this.currency = currency;
    }

    void addTo(Routes routes) {
        routes.add("POST", "/v1/transfers/{id}/outcome", Access.BANK, this::ofOne);
        routes.add("POST", "/v1/outcomes", Access.BANK, this::ofMany);
        routes.add("POST", "/v1/transfers/{id}/report", Access.ANY_TOKEN, this::report);
    }

    private CompletionStage<Reply> report(Call call) {
        var why = Actions.why(call.json(), Action.Verb.REPORT, Actions.MAX_WHY_CHARS);
        var of = call.query("of");
        var prefix = of == null ? call.idPrefix() : Names.tokenName("of", of) + ":";
        var sought = new Sought.ById(Name.of(prefix + call.parameter("id")));
        var statement = new Statement(new OutcomeRequest.Line(sought, null, why), "");
        boolean isHers = call.caller().role().isStaff() || prefix.equals(call.idPrefix());
        Supplier<CompletionStage<Precondition>> right =
                isHers ? OutcomeRequest.ANYHOW : () -> new OwnAccounts(service, call).received(sought);
        return OutcomeRequest.save(
                        service, List.of(statement.line), call.caller(), call.author(), right, call.executor())
                .thenApply(fates -> fates.getFirst() instanceof Fate.Failed(var receipt)
                        ? OutcomeViews.failure(receipt).reply()
                        : answer(prefix, statement, fates.getFirst()).reply());
    }

    private CompletionStage<Reply> ofOne(Call call) {
        var id = call.parameter("id");
        return save(call, RequestRows.read(BodyType.JSON, call.body().take(), Schema.OUTCOME, declared(), row -> {
            var named = row.get("transfer");
            if (named != null && !named.equals(id)) {
                throw new BadInput("transfer", named, "the one in the path, or none");
            }
            return fromJson(call, id, row, duplicates());
        }));
    }

    private CompletionStage<Reply> ofMany(Call call) {
        if (call.body().type() != BodyType.XML) {
            var duplicates = duplicates();
            return save(
                    call,
                    RequestRows.read(
                            call, declared(), row -> fromJson(call, required(row, "transfer"), row, duplicates)));
        }
        var document = call.body().take();
        return idPrefixes(call)
                .thenCompose(prefixes -> idSpaces(call, prefixes))
                .thenCompose(spaces -> {
                    var context = new FollowUp.Context(spaces, currency, parser.zone(), duplicates());
                    var read = new FollowUpDocument(service, call, context, document);
                    return read.rows()
                            .thenCompose(rows -> save(call, rows))
                            .thenApply(reply -> reply.with(Totals.header(read.mismatches())));
                });
    }

    private Duplicates duplicates() {
        return DuplicateCodes.in(service.rules());
    }

    private Declarations declared() {
        return declarations.of(service.fieldNames().json());
    }

    /** A message does not say whose payment it is about, so for the hub every bank's could be meant. */
    private CompletionStage<List<String>> idPrefixes(Call call) {
        if (!call.idPrefix().isEmpty()) {
            return CompletableFuture.completedFuture(List.of(call.idPrefix()));
        }
        return call.read(
                service.casework().lookups().banks(),
                banks -> Stream.concat(Stream.of(""), banks.stream().map(bank -> bank + ":"))
                        .toList());
    }

    private CompletionStage<IdSpaces> idSpaces(Call call, List<String> prefixes) {
        return call.read(
                service.casework()
                        .lookups()
                        .aliasesInUse(
                                prefixes.stream().map(Aliases::ofUnknownTxId).toList()),
                inUse -> new IdSpaces(
                        prefixes,
                        prefixes.stream()
                                .filter(prefix -> inUse.contains(Aliases.ofUnknownTxId(prefix)))
                                .toList()));
    }

    private CompletionStage<Reply> save(Call call, RequestRows<Statement> rows) {
        var statements = rows.values();
        if (!call.memory().tryGrow((long) LINE_BYTES * (statements.size() + rows.faults()))) {
            throw Problem.refused("too many outcomes of this token are under way");
        }
        var lines = statements.stream().map(Statement::line).toList();
        return OutcomeRequest.save(service, lines, call.caller(), call.author(), OutcomeRequest.ANYHOW, call.executor())
                .thenApply(fates -> {
                    if (!fates.isEmpty()
                            && fates.stream().allMatch(Fate.Failed.class::isInstance)
                            && fates.getFirst() instanceof Fate.Failed(var receipt)
                            && !(receipt instanceof Receipt.Unknown)) {
                        throw OutcomeViews.failure(receipt);
                    }
                    return rows.reply(IntStream.range(0, fates.size())
                            .mapToObj(i -> answer(call.idPrefix(), statements.get(i), fates.get(i)))
                            .toList());
                });
    }

    private Statement fromJson(Call call, String transfer, Fields row, Duplicates duplicates) {
        var kind = Choices.one("outcome", row.get("outcome"), List.of(PaymentOutcome.Kind.values()));
        long amountMinor = parser.amountIfAny(row);
        var reason = Objects.requireNonNullElse(row.get("reason"), "");
        if (reason.length() > MAX_REASON_CHARS || !BadInput.shown(reason).equals(reason)) {
            throw new BadInput("reason", reason, "a code of up to " + MAX_REASON_CHARS + " characters");
        }
        boolean isOfReturn = kind == PaymentOutcome.Kind.RETURNED || kind == PaymentOutcome.Kind.RETURN_REJECTED;
        var returnId = isOfReturn ? Names.id("id", required(row, "id")) : "";
        var wish = new OutcomeRules.Wish(kind, returnId, amountMinor, reason, duplicates.in(reason));
        var sought = new Sought.ById(Name.of(call.idPrefix() + transfer), account(row, "payer"), account(row, "payee"));
        return new Statement(new OutcomeRequest.Line(sought, wish, null), "");
    }

    static @Nullable Name account(Fields row, String field) {
        var text = row.get(field);
        return text == null || text.isBlank() || NonValues.isNone(text) ? null : Name.of(Names.anyAccount(field, text));
    }

    static Problem unmatched(String cause) {
        return new Problem(404, "transfer: none matches, because " + cause);
    }

    private Answer answer(String idPrefix, Statement statement, Fate fate) {
        Function<Name, String> shown = id -> id.toString().substring(idPrefix.length());
        return switch (fate) {
            case Fate.Saved(var told) ->
                new Answer(
                        200,
                        json -> {
                            json.writeStringProperty(
                                    "transfer", shown.apply(told.outcome().transfer()));
                            CaseViews.outcome(told, currency).write(json);
                        },
                        true);
            case Fate.Requested(var request) -> new ChangeViews(currency).accepted(request);
            case Fate.Reported(var id, var caseId, boolean stands) ->
                new Answer(200, json -> {
                    json.writeStringProperty("transfer", shown.apply(id));
                    json.writeStringProperty("case", caseId);
                    if (!stands) {
                        json.writeBooleanProperty("stands", false);
                    }
                });
            case Fate.Found(var id) ->
                new Answer(200, json -> {
                    json.writeStringProperty("transfer", shown.apply(id));
                    json.writeStringProperty("ignored", statement.whyIgnored);
                });
            case Fate.Unmatched(var cause) -> unmatched(cause).answer();
            case Fate.Ambiguous(var ids) ->
                new Problem(
                                409,
                                "transfer: it could be "
                                        + ids.stream().map(shown).collect(Collectors.joining(" or "))
                                        + ". Send it as JSON, with the one that is meant")
                        .answer();
            case Fate.Refused(var cause) -> new Problem(409, "outcome: refused, because " + cause).answer();
            case Fate.Failed(var receipt) -> OutcomeViews.failure(receipt).answer();
        };
    }

    private static String required(Fields row, String field) {
        var text = row.get(field);
        if (text == null || text.isEmpty()) {
            throw BadInput.missing(
                    field, field.equals("id") ? "an id of the return, which tells a resend" : "a transfer's id");
        }
        return text;
    }
}
