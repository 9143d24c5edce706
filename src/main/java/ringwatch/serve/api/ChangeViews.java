package ringwatch.serve.api;

import java.util.Currency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.RuleValues;
import ringwatch.base.input.Times;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Member;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Operation;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Signature;
import ringwatch.base.model.SignedChange;
import ringwatch.cluster.ledger.Approvals;
import tools.jackson.core.JsonGenerator;

/** How changes, and requests for a second approval, look as JSON. */
record ChangeViews(Currency currency) {
    /** A change has the fields with which it is sent. */
    private record What(String kind, Json.Members fields) {
        void write(JsonGenerator json) {
            json.writeStringProperty("kind", kind);
            Json.object(json, "what", fields);
        }
    }

    Json.Members change(SignedChange change) {
        var signature = change.signature();
        // An expiry is saved under the token of the cluster's folder.
        var who = change.event() instanceof Event.Acted(var action) ? action.by() : signature.who();
        return json -> {
            writeSignature(json, change.position(), who, signature);
            json.writeStringProperty("approved_by", signature.approvedBy());
            what(change.event()).write(json);
        };
    }

    Json.Members request(ApprovalRequest request) {
        return entry(new Approvals.Entry(request, Approvals.Status.WAITING, "", 0));
    }

    Json.Members entry(Approvals.Entry entry) {
        var request = entry.request();
        return json -> {
            json.writeStringProperty("id", request.id());
            json.writeStringProperty("approval", Choices.label(entry.status()));
            writeSignature(json, request.position(), request.signature().who(), request.signature());
            json.writeStringProperty("role", Choices.label(request.role()));
            asked(request).write(json);
            if (entry.status() != Approvals.Status.WAITING) {
                json.writeStringProperty("ended_by", entry.endedBy().isEmpty() ? null : entry.endedBy());
                json.writeNumberProperty("ended_position", entry.endedAt());
            }
        };
    }

    /** The answer to a change that waits. */
    Answer accepted(ApprovalRequest request) {
        return new Answer(202, request(request), true);
    }

    static Json.Members grant(Grant grant) {
        return json -> {
            json.writeStringProperty("id", grant.id());
            json.writeStringProperty("name", grant.name());
            json.writeStringProperty("role", Choices.label(grant.role()));
            if (grant.expiresMicros() != 0) {
                json.writeStringProperty("expires_at", Times.format(grant.expiresMicros()));
            }
            if (grant.isSession()) {
                json.writeBooleanProperty("session", true);
            }
        };
    }

    private static void writeSignature(JsonGenerator json, long position, String who, Signature signature) {
        json.writeNumberProperty("position", position);
        json.writeStringProperty("at", Times.format(signature.atMicros()));
        json.writeStringProperty("who", who);
        // Null is how people watch for the token of the cluster's folder.
        boolean isOwn = signature.tokenId() == null && Signature.isOfCluster(who);
        json.writeStringProperty("token_id", isOwn ? "cluster" : signature.tokenId());
    }

    /** Nothing has been released yet, so the objections stand apart from the reason. */
    private What asked(ApprovalRequest request) {
        return request.change() instanceof Event.Acted(var wish)
                        && !wish.overruled().isEmpty()
                ? new What("action", both(action(wish.despite("")), texts("overrules", wish.overruled())))
                : what(request.change().event());
    }

    private What what(Event event) {
        return switch (event) {
            case Event.Account row ->
                new What(
                        "account",
                        texts(
                                "account",
                                row.account(),
                                "customer",
                                row.customer(),
                                "bank",
                                row.bank(),
                                "country",
                                row.country()));
            case Event.Identifier link ->
                row("identifier", link, both(texts("customer", link.customer()), Views.identifier(link.identifier())));
            case Event.Flagged flag ->
                row(
                        "flag",
                        flag,
                        texts("subject", flag.subject(), "flag", flag.flag().label()));
            case Event.HighRisk risk -> row("high_risk", risk, texts("country", risk.country()));
            case Event.Numbered row -> row("numbering", row, numbering(row.numbering()));
            case Event.RulesChanged(var values, var fields) ->
                new What("rules", both(RuleRoutes.settings(values, fields, currency), TextRules.setBy(values)));
            case Event.RetentionChanged(var kept) ->
                new What(
                        "retention",
                        both(
                                texts(
                                        "edges",
                                        RuleValues.window(kept.edgesMicros()),
                                        "records",
                                        RuleValues.window(kept.recordsMicros()),
                                        "shortest_edges",
                                        RetentionRoutes.shortestEdgesOf(kept)),
                                json -> json.writeBooleanProperty("history_by_time", kept.historyByTime())));
            case Event.Acted(var action) -> new What("action", action(action));
            case Event.OutcomeTold(var outcome) -> new What("outcome", outcome(outcome));
            case Event.TokenGranted(var grant) -> new What("token", both(texts("action", "create"), grant(grant)));
            case Event.TokenEnabled(var hash) -> new What("token", texts("action", "enable", "id", Grant.idOf(hash)));
            case Event.TokenRevoked(var hash) -> new What("token", texts("action", "revoke", "id", Grant.idOf(hash)));
            case Event.ProviderChanged(var provider) -> new What("provider", ProviderRoutes.view(provider));
            case Event.SignedIn signIn ->
                new What(
                        "session",
                        both(texts("action", "begin", "subject", signIn.subject()), grant(signIn.session())));
            case Event.SignedOut(var hash) -> new What("session", texts("action", "end", "id", Grant.idOf(hash)));
            case Event.MemberChanged(var member, var verb) -> new What("member", member(member, verb));
            case Event.FileImported(var digest, var name) ->
                new What("import", texts("file", name.isEmpty() ? null : name, "digest", digest));
            case Event.Operated(var operation) -> operated(operation);
            case Event.BackupBegan(var id) -> new What("backup", texts("id", id));
            case Event.Requested(var request) ->
                new What("approval", both(texts("action", "request", "id", request.id()), asked(request)::write));
            case Event.Answered answer ->
                new What(
                        "approval",
                        texts(
                                "action",
                                answer.approves() ? "approve" : answer.withdraws() ? "withdraw" : "decline",
                                "id",
                                answer.requestId()));
            case Event.Payment _,
                    Event.Forgot _,
                    Event.Condition _,
                    Event.Traced _,
                    Event.ImportBegan _,
                    Event.ImportEnded _ -> throw new IllegalArgumentException("No change: " + event);
        };
    }

    private Json.Members action(Action action) {
        return json -> {
            texts(
                            "action",
                            action.verb().label(),
                            Choices.label(action.target()),
                            action.subject(),
                            "why",
                            action.explanation())
                    .write(json);
            if (action.amountMinor() != 0) {
                json.writeStringProperty("amount", Amounts.format(action.amountMinor(), currency));
            }
        };
    }

    private Json.Members outcome(PaymentOutcome outcome) {
        return texts(
                "transfer",
                outcome.transfer(),
                "outcome",
                Choices.label(outcome.kind()),
                "id",
                outcome.returnId().isEmpty() ? null : outcome.returnId(),
                "amount",
                outcome.amountMinor() == 0 ? null : Amounts.format(outcome.amountMinor(), currency),
                "reason",
                outcome.reason().isEmpty() ? null : outcome.reason());
    }

    private static What operated(Operation operation) {
        return switch (operation) {
            case Operation.Rotation(var id, long atMicros) ->
                new What("token", texts("action", "rotate", "id", id, "rotated_at", Times.format(atMicros)));
            case Operation.Loss(int node, long atMicros) ->
                new What(
                        "member",
                        both(
                                texts("action", "lose", "declared_at", Times.format(atMicros)),
                                json -> json.writeNumberProperty("node", node)));
            case Operation.ClockReset(long lastMicros) ->
                new What("clock", texts("action", "reset", "last_stamp", Times.format(lastMicros)));
        };
    }

    private static Json.Members member(Member member, Event.MemberChanged.Step verb) {
        return json -> {
            texts("action", Choices.label(verb), "host", member.host(), "site", member.site())
                    .write(json);
            json.writeNumberProperty("node", member.id());
            json.writeNumberProperty("port", member.port());
        };
    }

    private static Json.Members numbering(Numbering numbering) {
        return json -> {
            json.writeStringProperty("account", numbering.account().toString());
            numbering
                    .qualifiers()
                    .forEach(it -> json.writeStringProperty(it.kind().label(), it.value()));
        };
    }

    private static What row(String kind, Event row, Json.Members fields) {
        return new What(kind, both(fields, json -> json.writeBooleanProperty("remove", row.isRemoval())));
    }

    private static Json.Members both(Json.Members first, Json.Members second) {
        return json -> {
            first.write(json);
            second.write(json);
        };
    }

    /** Takes each name and its value in turn. */
    private static Json.Members texts(@Nullable Object... pairs) {
        return json -> {
            for (int i = 0; i < pairs.length; i += 2) {
                json.writeStringProperty(String.valueOf(pairs[i]), Objects.toString(pairs[i + 1], null));
            }
        };
    }
}
