package ringwatch.serve.api;

import java.util.Currency;
import java.util.Objects;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.store.AccountView;

/** How results look as JSON. A transfer's id is left to the caller, since a bank and the hub call it differently. */
final class Views {
    private Views() {}

    static Json.Members row(Row row) {
        return json -> {
            json.writeNumberProperty("position", row.position());
            json.writeStringProperty("decision", row.decision().label());
            Json.strings(json, "reasons", row.reasons(), Reason::label);
            Json.strings(json, "weak_reasons", row.weakReasons(), Reason::label);
            Json.strings(json, "watched_reasons", row.watchedReasons(), Reason::label);
            json.writeStringProperty("decided_at", Times.format(row.decidedAtMicros()));
            json.writeNumberProperty("rules_version", row.rulesVersion());
        };
    }

    static Json.Members rowWithId(Row row) {
        return json -> {
            json.writeStringProperty("id", row.id().toString());
            row(row).write(json);
        };
    }

    static Json.Members position(long position) {
        return json -> json.writeNumberProperty("position", position);
    }

    static Json.Members payment(Transfer transfer, Currency currency) {
        return json -> {
            json.writeStringProperty("payer", transfer.payer().toString());
            json.writeStringProperty("payee", transfer.payee().toString());
            json.writeStringProperty("amount", Amounts.format(transfer.amountMinor(), currency));
            json.writeStringProperty("currency", currency.getCurrencyCode());
            json.writeStringProperty("time", Times.format(transfer.timeMicros()));
        };
    }

    static Json.Members transfer(StoredTransfer stored, Currency currency) {
        var transfer = stored.payment().transfer();
        var row = stored.row();
        return json -> {
            payment(transfer, currency).write(json);
            json.writeStringProperty("payee_country", transfer.payeeCountry());
            if (stored.payment() instanceof Event.History) {
                json.writeBooleanProperty("history", true);
            }
            (row == null ? position(stored.position()) : row(row)).write(json);
        };
    }

    static Json.Members evidence(Evidence evidence) {
        return json -> {
            json.writeStringProperty("kind", evidence.kind().label());
            json.writeStringProperty("strength", evidence.strength());
            Json.strings(json, "transfers", evidence.transfers(), Name::toString);
            Json.strings(json, "accounts", evidence.accounts(), Name::toString);
            if (evidence.kind().caseKind().hasLinks()) {
                Json.strings(json, "links", evidence.links(), link -> link);
            }
        };
    }

    static Json.Members alert(Alert alert) {
        return json -> {
            json.writeStringProperty("id", alert.id());
            json.writeStringProperty("transfer", alert.transfer().toString());
            evidence(alert.evidence()).write(json);
            if (!alert.evidence().weak()) {
                json.writeStringProperty("case", alert.caseId());
            }
            if (alert.watched()) {
                json.writeBooleanProperty("watched", true);
            }
            json.writeNumberProperty("announced_through", alert.announcedThrough());
            json.writeStringProperty("made_at", Times.format(alert.madeAtMicros()));
        };
    }

    static Json.Members oneCase(StoredCase found) {
        var evidence = found.first().evidence();
        var kind = evidence.kind().caseKind();
        return json -> {
            json.writeStringProperty("id", found.id());
            json.writeStringProperty("kind", kind.label());
            Json.strings(json, "accounts", kind.accountsIn(evidence), Name::toString);
            json.writeStringProperty("opened_at", Times.format(found.first().madeAtMicros()));
            Json.strings(json, "alerts", found.alerts(), id -> id);
            if (found.moreAfter() != 0) {
                json.writeStringProperty("alerts_next", Long.toString(found.moreAfter()));
            }
        };
    }

    static Json.Members account(AccountView view) {
        var row = Objects.requireNonNullElse(view.row(), new Event.Account(view.account(), null, null, null));
        return json -> {
            json.writeStringProperty("account", view.account().toString());
            json.writeStringProperty("customer", Objects.toString(row.customer(), null));
            json.writeStringProperty("bank", row.bank());
            json.writeStringProperty("country", row.country());
            Json.strings(json, "flags", view.flags(), Flag::label);
            Json.objects(json, "identifiers", view.identifiers(), Views::identifier);
        };
    }

    static Json.Members identifier(Name identifier) {
        var kindAndValue = identifier.toString().split(":", 2);
        return json -> {
            json.writeStringProperty("kind", kindAndValue[0]);
            json.writeStringProperty("value", kindAndValue[1]);
        };
    }
}
