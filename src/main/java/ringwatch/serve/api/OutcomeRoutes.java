package ringwatch.serve.api;

import java.io.ByteArrayInputStream;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.model.Action;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.OutcomeRequest.Fate;
import ringwatch.serve.Service;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.iso.FollowUp;
import ringwatch.serve.iso.FollowUpReader;
import ringwatch.serve.iso.References;
import ringwatch.store.Aliases;

/** What became of payments, and reports of fraud, as JSON, pacs.002, pacs.004 and camt.056. A bank's token finds only its own transfers. */
final class OutcomeRoutes {
    private static final int MAX_REASON_CHARS = 35;
    private static final Pattern OTHER_AMOUNT = Pattern.compile("^(?!amount$).*(?i:amount|amt|sum|value|returned)");

    private static final String UNPROVEN =
            "the one with that id has another amount, message or end-to-end id, or nothing else to show that it is meant."
                    + " A UETR, a message's or end-to-end id that it was saved with, or its amount and payer's account would. Or send it as JSON";

    /** A line, and the message's transaction that it came from, if any. */
    private record Statement(
            OutcomeRequest.Line line, @Nullable FollowUp source) {}

    /** @param withUnknownTxIds those that have payments which any {@code TxId} could mean */
    private record IdSpaces(List<String> prefixes, List<String> withUnknownTxIds) {}

    private final Service service;
    private final EventParser parser;
    private final Currency currency;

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
        var statement = new Statement(lineFor(call, call.parameter("id"), null).reporting(why), null);
        return OutcomeRequest.save(
                        service, List.of(statement.line), call.caller().name(), call.author(), call.executor())
                .thenApply(fates -> fates.getFirst() instanceof Fate.Failed(var receipt)
                        ? OutcomeViews.failure(receipt).reply()
                        : answer(call, statement, fates.getFirst()).reply());
    }

    private CompletionStage<Reply> ofOne(Call call) {
        var id = call.parameter("id");
        return save(call, RequestRows.read(BodyType.JSON, call.body().take(), row -> {
            var named = row.get("transfer");
            if (named != null && !named.equals(id)) {
                throw new BadInput("transfer", named, "the one in the path, or none");
            }
            return fromJson(call, id, row);
        }));
    }

    private CompletionStage<Reply> ofMany(Call call) {
        if (call.body().type() != BodyType.XML) {
            return save(
                    call,
                    RequestRows.read(
                            call.body().type(),
                            call.body().take(),
                            row -> fromJson(call, required(row, "transfer"), row)));
        }
        var document = call.body().take();
        return idPrefixes(call)
                .thenCompose(prefixes -> idSpaces(call, prefixes))
                .thenCompose(spaces -> {
                    var rows = RequestRows.<Statement>ofValues();
                    FollowUpReader.read(
                            new ByteArrayInputStream(document), each -> rows.addValue(() -> fromXml(each, spaces)));
                    return save(call, rows);
                });
    }

    /** A message does not say whose payment it is about, so for the hub every bank's could be meant. */
    private CompletionStage<List<String>> idPrefixes(Call call) {
        if (!call.idPrefix().isEmpty()) {
            return CompletableFuture.completedFuture(List.of(call.idPrefix()));
        }
        return call.read(
                service.casework().banks(),
                banks -> Stream.concat(Stream.of(""), banks.stream().map(bank -> bank + ":"))
                        .toList());
    }

    private CompletionStage<IdSpaces> idSpaces(Call call, List<String> prefixes) {
        return call.read(
                service.casework()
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
        var lines = statements.stream().map(Statement::line).toList();
        return OutcomeRequest.save(service, lines, call.caller().name(), call.author(), call.executor())
                .thenApply(fates -> {
                    if (!fates.isEmpty()
                            && fates.stream().allMatch(Fate.Failed.class::isInstance)
                            && fates.getFirst() instanceof Fate.Failed(var receipt)
                            && !(receipt instanceof Receipt.Unknown)) {
                        throw OutcomeViews.failure(receipt);
                    }
                    return rows.reply(IntStream.range(0, fates.size())
                            .mapToObj(i -> answer(call, statements.get(i), fates.get(i)))
                            .toList());
                });
    }

    private Statement fromJson(Call call, String transfer, Fields row) {
        var kind = Choices.one("outcome", row.get("outcome"), List.of(PaymentOutcome.Kind.values()));
        long amountMinor = parser.amountIfAny(row);
        if (amountMinor == 0 && kind == PaymentOutcome.Kind.RETURNED && row instanceof JsonRow json) {
            // A misspelt amount would return all of it, for good.
            json.nameWith(OTHER_AMOUNT).ifPresent(name -> {
                throw new BadInput(BadInput.shown(name) + ": unknown field, expected amount");
            });
        }
        var reason = Objects.requireNonNullElse(row.get("reason"), "");
        if (reason.length() > MAX_REASON_CHARS || !BadInput.shown(reason).equals(reason)) {
            throw new BadInput("reason", reason, "a code of up to " + MAX_REASON_CHARS + " characters");
        }
        var returnId = kind == PaymentOutcome.Kind.RETURNED ? Names.id("id", required(row, "id")) : "";
        var wish = new OutcomeRules.Wish(kind, returnId, amountMinor, 0, reason);
        return new Statement(lineFor(call, transfer, wish), null);
    }

    /** The id is exact, but that a UETR is found in any letter case. */
    private static OutcomeRequest.Line lineFor(Call call, String transfer, OutcomeRules.@Nullable Wish wish) {
        var exact = Name.of(call.idPrefix() + transfer);
        return new OutcomeRequest.Line(
                List.of(exact, Name.of(call.idPrefix() + References.uetr(transfer))),
                known -> known.stream()
                        .filter(it -> it.id().equals(exact) || it.print().kind() == Fingerprint.Kind.UETR)
                        .limit(1)
                        .toList(),
                wish);
    }

    private Statement fromXml(FollowUp source, IdSpaces spaces) {
        if (source.obstacle().isPresent()) {
            return new Statement(new OutcomeRequest.Line(List.of(), known -> known, null), source);
        }
        var prefixes = spaces.prefixes;
        var ids = source.ids();
        var prefixOf = new LinkedHashMap<Name, String>();
        for (var id : ids) {
            prefixes.forEach(prefix -> prefixOf.put(Name.of(prefix + id), prefix));
        }
        var aliases = source.loneTxId().stream()
                .flatMap(txId -> prefixes.stream().map(prefix -> Aliases.ofTxId(prefix, txId)))
                .toList();
        Function<Transfer, String> idInItsSpace = it -> Optional.ofNullable(prefixOf.get(it.id()))
                .or(() -> Uuids.inCapitalsIfMixed(it.id()).map(prefixOf::get))
                .map(prefix -> it.id().toString().substring(prefix.length()))
                .or(source::loneTxId)
                .orElseThrow();
        var fitness = source.fitness(
                currency,
                it -> isNamedBy(idInItsSpace.apply(it), it, prefixes)
                        && !spaces.withUnknownTxIds.contains(Aliases.idPrefixOf(it)));
        Function<Transfer, FollowUp.Fit> fit = it -> fitness.apply(it, idInItsSpace.apply(it));
        return new Statement(
                new OutcomeRequest.Line(
                        Stream.concat(prefixOf.keySet().stream(), aliases.stream())
                                .toList(),
                        known -> {
                            if (!aliases.isEmpty() && known.size() >= Aliases.MAX_IDS) {
                                return known;
                            }
                            var left = known.stream()
                                    .filter(it -> fit.apply(it) != FollowUp.Fit.NONE)
                                    .toList();
                            return left.size() == 1 && fit.apply(left.getFirst()) == FollowUp.Fit.DOUBTFUL
                                    ? List.of()
                                    : left;
                        },
                        source.outcome(currency).orElse(null),
                        source.fraudReason()
                                .map(code -> "Recalled with the reason " + code)
                                .orElse(null)),
                source);
    }

    /** Whether the sender chose the id, or has put the bank's name before it. The ids in the hub's own messages are its banks'. */
    private static boolean isNamedBy(String id, Transfer transfer, List<String> prefixes) {
        return prefixes.size() == 1
                ? !prefixes.getFirst().isEmpty() || !transfer.print().hasKey()
                : id.equals(transfer.id().toString())
                        && prefixes.stream().anyMatch(prefix -> !prefix.isEmpty() && id.startsWith(prefix));
    }

    private Answer answer(Call call, Statement statement, Fate fate) {
        Function<Name, String> shown =
                id -> id.toString().substring(call.idPrefix().length());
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
            case Fate.Reported(var id, var caseId) ->
                new Answer(200, json -> {
                    json.writeStringProperty("transfer", shown.apply(id));
                    json.writeStringProperty("case", caseId);
                });
            case Fate.Found(var file) ->
                new Answer(200, json -> {
                    json.writeStringProperty(
                            "transfer", shown.apply(file.transfer().id()));
                    json.writeStringProperty(
                            "ignored", Objects.requireNonNull(statement.source).whyNoOutcome());
                });
            case Fate.Unmatched(boolean contradicted) ->
                new Problem(
                                404,
                                "transfer: none matches, because "
                                        + Optional.ofNullable(statement.source)
                                                .flatMap(FollowUp::obstacle)
                                                .orElse(
                                                        contradicted && statement.source != null
                                                                ? UNPROVEN
                                                                : "none is saved under that id"))
                        .answer();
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
