package ringwatch.serve.api;

import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.serve.Service;
import ringwatch.serve.casework.CaseFile;
import ringwatch.serve.casework.CaseQueue;
import ringwatch.serve.casework.CaseStanding;
import ringwatch.serve.casework.CaseState;
import ringwatch.serve.casework.DecidedTransfers;
import ringwatch.serve.casework.FirstWaiting;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.Listing;
import ringwatch.serve.casework.Sentence;
import ringwatch.serve.casework.Standing;
import ringwatch.serve.casework.StrengthSentence;
import ringwatch.serve.casework.TimeoutQueue;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.casework.Warnings;

/** How casework looks as JSON. */
record CaseViews(Service service, Currency currency) {
    /** What was done, and when. */
    static Json.Members deed(History.Entry entry) {
        return json -> {
            json.writeNumberProperty("position", entry.position());
            json.writeStringProperty("action", entry.action().verb().label());
            json.writeStringProperty("at", Times.format(entry.action().atMicros()));
        };
    }

    static Json.Members action(History.Entry entry) {
        return json -> {
            deed(entry).write(json);
            json.writeStringProperty("by", entry.action().by());
            if (!entry.action().approvedBy().isEmpty()) {
                json.writeStringProperty("approved_by", entry.action().approvedBy());
            }
            json.writeStringProperty("why", entry.action().explanation());
            json.writeBooleanProperty("counts", entry.counts());
        };
    }

    /** A bank is not told who resolved its transfer, or why. */
    static Json.Members resolution(String idPrefix, History.Entry entry) {
        return json -> Json.object(json, "resolution", idPrefix.isEmpty() ? action(entry) : deed(entry));
    }

    static Json.Members actionWithSubject(History.Entry entry) {
        return json -> {
            action(entry).write(json);
            json.writeStringProperty(
                    Choices.label(entry.action().target()),
                    entry.action().subject().toString());
        };
    }

    static Json.Members outcome(OutcomeSink.Told told, Currency currency) {
        var outcome = told.outcome();
        return json -> {
            json.writeNumberProperty("position", told.position());
            json.writeStringProperty("outcome", Choices.label(outcome.kind()));
            json.writeStringProperty("at", Times.format(outcome.atMicros()));
            if (!outcome.returnId().isEmpty()) {
                json.writeStringProperty("id", outcome.returnId());
                json.writeStringProperty("amount", Amounts.format(outcome.amountMinor(), currency));
            }
            if (!outcome.reason().isEmpty()) {
                json.writeStringProperty("reason", outcome.reason());
            }
        };
    }

    /** Whether its money moved, and its outcomes once it has one. */
    Json.Members movement(TransferFile file, boolean withNames) {
        return json -> {
            money(file).write(json);
            outcomes(file, withNames).write(json);
        };
    }

    static Json.Members money(TransferFile file) {
        return json -> {
            json.writeStringProperty("money", Choices.label(file.movement()));
            file.outcomes().kind().ifPresent(kind -> json.writeStringProperty("outcome", Choices.label(kind)));
        };
    }

    private Json.Members outcomes(TransferFile file, boolean withNames) {
        return json -> file.outcomes().kind().ifPresent(kind -> {
            if (kind == PaymentOutcome.Kind.RETURNED) {
                json.writeStringProperty("returned", Amounts.format(file.returnedMinor(), currency));
            }
            Json.objects(json, "outcomes", file.outcomes().entries(), told -> _ -> {
                outcome(told, currency).write(json);
                if (withNames) {
                    json.writeStringProperty("by", told.outcome().by());
                }
            });
        });
    }

    static String status(Optional<Action.Verb> outcome) {
        return outcome.map(verb -> verb == Action.Verb.CONFIRM ? "confirmed" : "false_alarm")
                .orElse("open");
    }

    Json.Members transfer(TransferFile file) {
        return json -> {
            json.writeStringProperty("id", file.transfer().id().toString());
            Views.transfer(file.stored(), currency).write(json);
            var alerts = Stream.concat(
                    file.strongFindings().stream().map(strong -> brief(file, strong.kind(), "strong", strong.number())),
                    file.weakAlerts().stream()
                            .map(weak -> brief(file, weak.evidence().kind(), "weak", weak.number())));
            Json.objects(json, "alerts", alerts.toList(), members -> members);
            json.writeStringProperty(
                    "resolution",
                    file.history()
                            .resolution()
                            .map(entry -> entry.action().verb().label())
                            .orElse(null));
            Json.objects(json, "actions", file.history().entries(), CaseViews::action);
            deadline(file).write(json);
            movement(file, true).write(json);
        };
    }

    /** Nothing unless the transfer waits and holds expire. The time left is by the cluster's clock, so no reader needs her own. */
    Json.Members deadline(TransferFile file) {
        var row = file.stored().row();
        return row != null && file.isWaiting() ? deadline(row) : _ -> {};
    }

    Json.Members deadline(Row ofWaiting) {
        long holdForMicros = service.casework().rules().holdForMicros();
        if (holdForMicros == 0) {
            return _ -> {};
        }
        long endMicros = ofWaiting.decidedAtMicros() + holdForMicros;
        long leftMicros = Math.max(0, endMicros - service.nowMicros());
        return json -> {
            json.writeStringProperty("expires_at", Times.format(endMicros));
            json.writeNumberProperty("seconds_left", Math.ceilDiv(leftMicros, TimeUnit.SECONDS.toMicros(1)));
            json.writeBooleanProperty("overdue", leftMicros == 0);
        };
    }

    private static Json.Members brief(TransferFile file, Reason kind, String strength, long number) {
        return json -> {
            json.writeStringProperty("kind", kind.label());
            json.writeStringProperty("strength", strength);
            file.caseOf(kind).ifPresent(id -> json.writeStringProperty("case", id));
            json.writeNumberProperty("number", number);
        };
    }

    /** A transfer's file, unless it does not exist. */
    CompletionStage<Optional<Json.Members>> standingOf(Call call, Name id) {
        return call.read(service.casework().standings(List.of(id)), found -> found)
                .thenCompose(found -> WithdrawnEvidence.read(
                                service,
                                call,
                                found.stream().map(Standing::file).toList())
                        .thenApply(
                                withdrawn -> found.stream().findFirst().map(each -> standing(call, each, withdrawn))));
    }

    /** All that someone should see before changing an account's flags. */
    CompletionStage<Json.Members> standingOfAccount(Call call, Name account) {
        return call.read(service.casework().accountStanding(account), standing -> json -> {
            Seen.of(standing.read()).asMember(call).write(json);
            Json.objects(json, "actions", standing.history().entries(), CaseViews::action);
            related(standing.around(), standing.requests()).write(json);
        });
    }

    /** All that someone should see before a verdict, but for the alerts. Nothing if a retention has forgotten the case. */
    CompletionStage<Optional<Json.Members>> standingOfCase(Call call, Name id) {
        return call.read(
                service.casework().caseStandingIfAny(id.toString()),
                found -> found.map(standing -> json -> {
                    state(standing.state()).write(json);
                    said(standing.state(), standing.around()).write(json);
                }));
    }

    private Json.Members said(CaseState state, Warnings around) {
        return json -> {
            Json.objects(json, "actions", state.history().entries(), CaseViews::action);
            related(around, around.requests()).write(json);
            Json.strings(json, "flag_changes", around.flagChanges(), text -> text);
        };
    }

    /** A transfer, with all that someone should see before releasing or rejecting it. */
    private Json.Members standing(Call call, Standing standing, WithdrawnEvidence withdrawn) {
        return json -> {
            transfer(standing.file()).write(json);
            mark(call, Seen.of(standing.read())).write(json);
            var citing = standing.cases().stream().filter(inCase -> !inCase.isOwn());
            Json.objects(json, "cited_by", citing.toList(), inCase -> _ -> {
                json.writeStringProperty("case", inCase.status().id());
                json.writeStringProperty("status", status(inCase.status().outcome()));
                json.writeNumberProperty("number", inCase.number());
            });
            Json.objects(json, "objections", standing.objections(), objection -> _ -> {
                json.writeStringProperty("ground", Choices.label(objection.ground()));
                json.writeStringProperty("text", objection.text());
                json.writeStringProperty("case", objection.caseId().orElse(null));
            });
            Json.objects(json, "case_actions", standing.caseActions(), CaseViews::actionWithSubject);
            Json.strings(json, "flag_changes", standing.flagChanges(), text -> text);
            Json.strings(json, "evidence_changes", withdrawn.inWordsFor(standing.file()), text -> text);
            var releases = standing.requests().stream().filter(Standing::isForRelease);
            var others = Stream.concat(
                    standing.requests().stream().filter(entry -> !Standing.isForRelease(entry)),
                    standing.around().requests().stream());
            Json.objects(json, "requests", releases.toList(), new ChangeViews(currency)::entry);
            related(standing.around(), others.toList()).write(json);
        };
    }

    private static Json.Members mark(Call call, Seen seen) {
        return json -> {
            seen.asMember(call).write(json);
            json.writeNumberProperty("read_at", seen.position());
            json.writeNumberProperty("alerts_through", seen.alerts());
        };
    }

    private Json.Members related(Warnings around, List<Approvals.Entry> requests) {
        return json -> {
            Json.objects(json, "related_actions", around.actions(), CaseViews::actionWithSubject);
            json.writeBooleanProperty("related_complete", around.isWhole());
            Json.objects(json, "related_requests", requests, new ChangeViews(currency)::entry);
        };
    }

    Json.Members timeout(Call call, TimeoutQueue.Row row, WithdrawnEvidence withdrawn) {
        return json -> {
            standing(call, row.standing(), withdrawn).write(json);
            json.writeStringProperty("late_check", row.check().label());
        };
    }

    Json.Members decided(DecidedTransfers.Item item) {
        return json -> {
            Views.rowWithId(item.row()).write(json);
            var transfer = item.transfer();
            if (transfer != null) {
                Views.payment(transfer, currency).write(json);
            }
        };
    }

    /** @param waiting is incomplete unless holds expire */
    Json.Members queued(CaseQueue.Row row, Listing<FirstWaiting> waiting) {
        var own = waiting.items().stream()
                .filter(each -> each.caseId().equals(row.state().id()))
                .findFirst();
        return json -> {
            state(row.state()).write(json);
            json.writeNumberProperty("seen", row.state().history().lastPosition());
            Json.object(json, "alert", alert(row.alert()));
            own.flatMap(FirstWaiting::transfer).ifPresent(file -> deadline(file).write(json));
            if (own.isEmpty() && waiting.complete()) {
                json.writeBooleanProperty("none_waits", true);
            }
        };
    }

    Json.Members caseFile(Call call, CaseFile file, CaseStanding standing) {
        return json -> {
            state(file.state()).write(json);
            mark(call, Seen.of(file.read()).showingOnly(standing.remarks())).write(json);
            json.writeNumberProperty(
                    "confirmed_through",
                    file.state()
                            .history()
                            .confirmation()
                            .map(entry -> entry.action().alertsThrough())
                            .orElse(0L));
            json.writeNumberProperty("closed_through", file.state().closedThrough());
            said(file.state(), standing.around()).write(json);
            Json.objects(json, "alerts", file.exhibits(), this::exhibit);
            json.writeStringProperty("next", file.next() == 0 ? null : Long.toString(file.next()));
        };
    }

    private static Json.Members state(CaseState state) {
        return json -> {
            json.writeStringProperty("id", state.id());
            json.writeStringProperty("status", status(state.outcome()));
            json.writeStringProperty("owner", state.history().owner().orElse(null));
            json.writeNumberProperty("alert_count", state.alerts());
            json.writeNumberProperty("open_alert_count", state.openAlerts());
        };
    }

    private Json.Members alert(Alert alert) {
        return json -> {
            Views.alert(alert).write(json);
            json.writeNumberProperty("number", alert.number());
            json.writeStringProperty("amount", Amounts.format(alert.amountMinor(), currency));
        };
    }

    Json.Members exhibit(CaseFile.Exhibit exhibit) {
        return json -> {
            alert(exhibit.alert()).write(json);
            json.writeStringProperty("summary", Sentence.of(exhibit, currency));
            json.writeStringProperty("why_strength", StrengthSentence.of(exhibit, currency));
            Json.strings(json, "countries", exhibit.countries(), country -> country);
            Json.object(json, "subject", transfer(exhibit.subject()));
            Json.objects(json, "legs", exhibit.legs(), this::transfer);
        };
    }
}
