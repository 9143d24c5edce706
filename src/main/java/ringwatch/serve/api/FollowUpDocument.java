package ringwatch.serve.api;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.serve.OutcomeRequest;
import ringwatch.serve.OutcomeRequest.Fate;
import ringwatch.serve.Service;
import ringwatch.serve.api.OutcomeRoutes.Statement;
import ringwatch.serve.casework.OutcomeRules;
import ringwatch.serve.casework.Sought;
import ringwatch.serve.iso.Bulk;
import ringwatch.serve.iso.FollowUp;
import ringwatch.serve.iso.FollowUpReader;
import ringwatch.serve.iso.Totals;

/** Turns one request's pacs.002, pacs.004 and camt.056 into lines: one for each transaction, and for each payment that a group's status covers. */
final class FollowUpDocument {
    private final Service service;
    private final Call call;
    private final FollowUp.Context context;
    private final List<FollowUp> items = new ArrayList<>();
    private final List<Totals.Mismatch> mismatches;
    private final Map<FollowUp, Bulk> bulks = new HashMap<>();
    private final Map<FollowUp, Name> paymentsOfListed = new HashMap<>();
    private final BulkLookup lookup;

    FollowUpDocument(Service service, Call call, FollowUp.Context context, byte[] document) {
        this.service = service;
        this.call = call;
        this.context = context;
        this.lookup = new BulkLookup(call, service.casework());
        this.mismatches = FollowUpReader.read(new ByteArrayInputStream(document), item -> {
            // A group beside its transactions may get no line.
            if (items.size() == 2 * Intake.MAX_EVENTS) {
                throw RequestRows.tooMany();
            }
            items.add(item);
        });
        items.forEach(item -> unlessFaulty(() -> item.bulk(context)).ifPresent(bulk -> bulks.put(item, bulk)));
    }

    List<Totals.Mismatch> mismatches() {
        return mismatches;
    }

    CompletionStage<RequestRows<Statement>> rows() {
        var open = items.stream()
                .map(bulks::get)
                .filter(bulk -> bulk != null && !bulk.isAllListed())
                .toList();
        return lookup.read(
                        open.stream().flatMap(bulk -> bulk.aliases().stream()).toList())
                .thenCompose(_ -> findListed(open))
                .thenApply(_ -> {
                    var rows = RequestRows.<Statement>ofValues();
                    items.forEach(item -> add(item, rows));
                    return rows;
                });
    }

    /** A listed transaction has a status of its own, so its payment must be known before the group's is applied. */
    private CompletionStage<Void> findListed(List<Bulk> open) {
        var listed = new ArrayList<FollowUp>();
        var lines = new ArrayList<OutcomeRequest.Line>();
        open.stream()
                .filter(bulk ->
                        !lookup.ledToBy(bulk.aliases()).orElse(List.of()).isEmpty())
                .flatMap(bulk -> bulk.listed().stream())
                .distinct()
                .forEach(item -> unlessFaulty(() -> item.soughtIn(context)).ifPresent(sought -> {
                    listed.add(item);
                    lines.add(new OutcomeRequest.Line(sought, null, null));
                }));
        return OutcomeRequest.save(service, lines, call.caller(), call.author(), OutcomeRequest.ANYHOW, call.executor())
                .thenAccept(fates -> {
                    for (int i = 0; i < fates.size(); i++) {
                        if (fates.get(i) instanceof Fate.Found(var id)) {
                            paymentsOfListed.put(listed.get(i), id);
                        } else if (fates.get(i) instanceof Fate.Failed(var receipt)) {
                            throw OutcomeViews.failure(receipt);
                        }
                    }
                });
    }

    private void add(FollowUp item, RequestRows<Statement> rows) {
        var bulk = bulks.get(item);
        if (bulk == null) {
            rows.addValue(() -> statement(item));
        } else if (!bulk.isAllListed()) {
            var cover = cover(item, bulk);
            addUnlisted(item, cover.payments(), rows);
            cover.doubt()
                    .ifPresent(cause -> rows.addFault(new Problem(
                            409, "GrpSts: not applied, because " + cause + ". Send those outcomes as JSON")));
            cover.gap().ifPresent(cause -> rows.addFault(OutcomeRoutes.unmatched(cause)));
        }
    }

    /** The group's outcome is read once, since that looks through all of its transactions. */
    private void addUnlisted(FollowUp group, List<Name> payments, RequestRows<Statement> rows) {
        try {
            var wish = group.outcome(context).orElse(null);
            var whyIgnored = wish == null ? group.whyNoOutcome() : "";
            payments.forEach(id -> rows.addValue(
                    () -> new Statement(new OutcomeRequest.Line(new Sought.ById(id), wish, null), whyIgnored)));
        } catch (BadInput fault) {
            if (!payments.isEmpty()) {
                rows.addFault(new Problem(400, String.valueOf(fault.getMessage())));
            }
        }
    }

    private Bulk.Cover cover(FollowUp group, Bulk bulk) {
        var known = lookup.ledToBy(bulk.aliases());
        if (known.isEmpty()) {
            return Bulk.Cover.inDoubt("the request's groups have over " + Intake.MAX_EVENTS + " payments");
        }
        var ofListed = new HashSet<Name>();
        var unmatched = new ArrayList<FollowUp>();
        for (var listed : bulk.listed()) {
            Optional.ofNullable(paymentsOfListed.get(listed))
                    .ifPresentOrElse(ofListed::add, () -> unmatched.add(listed));
        }
        var cover = bulk.among(known.get(), ofListed, unmatched.size());
        var kind = kindOf(group);
        boolean mayBeAnException =
                unmatched.stream().anyMatch(listed -> !kindOf(listed).equals(kind));
        return mayBeAnException && !cover.payments().isEmpty()
                ? Bulk.Cover.inDoubt(
                        "a transaction with another status matches no payment, and may be any of the group's")
                : cover;
    }

    private Optional<PaymentOutcome.Kind> kindOf(FollowUp item) {
        return unlessFaulty(() -> item.outcome(context)).map(OutcomeRules.Wish::kind);
    }

    private Statement statement(FollowUp source) {
        var sought = source.soughtIn(context).orElseThrow(() -> OutcomeRoutes.unmatched(source.obstacle()));
        var wish = source.outcome(context).orElse(null);
        var report = source.fraudReason()
                .map(code -> "Recalled with the reason " + code)
                .orElse(null);
        return new Statement(new OutcomeRequest.Line(sought, wish, report), wish == null ? source.whyNoOutcome() : "");
    }

    /** The item's own line gives the fault. */
    private static <T> Optional<T> unlessFaulty(Supplier<Optional<T>> reading) {
        try {
            return reading.get();
        } catch (BadInput _) {
            return Optional.empty();
        }
    }
}
