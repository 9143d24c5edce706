package ringwatch.pipeline.check.party;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.sink.Closings;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.Table;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Reports;
import ringwatch.store.reference.Reports.Filed;
import ringwatch.store.reference.Span;

/**
 * Tells whether enough reports stand against one transfer's payee. That usually takes one round: the reports from the payee's shard, and
 * the verdicts on its case. Those judge every earlier report against it, also one that has a case of its own.
 */
final class ReportSearch {
    private static final int PAGE_REPORTS = 64;

    /** The reports are those through {@code through}, and the account is as at {@code position}. */
    @WireId(571)
    record Against(Name payee, @Nullable Name from, long through, long position) implements Question<Listed> {}

    record Listed(boolean isExempt, @Nullable String bank, Reports.Page page) {}

    @WireId(572)
    record VerdictsOn(String caseId, long position) implements Question<Verdicts> {}

    /** The positions of the last false alarm and the last confirmation that no reopening has undone, or 0. */
    record Verdicts(long falseAlarmAt, long confirmedAt) {
        Verdicts and(Verdicts other) {
            return new Verdicts(Math.max(falseAlarmAt, other.falseAlarmAt), Math.max(confirmedAt, other.confirmedAt));
        }
    }

    private record Acted(long position, Action action) {}

    private final Keys keys;
    private final Subject subject;
    private final Agenda agenda;
    private final Name payee;
    private final String payeesCase;
    private Verdicts ofPayee = new Verdicts(0, 0);

    /** The first that stands, but is not enough by itself. */
    private @Nullable Filed ofOneBank;

    ReportSearch(Keys keys, Subject subject, Agenda agenda) {
        this.keys = keys;
        this.subject = subject;
        this.agenda = agenda;
        this.payee = subject.transfer().payee();
        this.payeesCase = Alert.caseOfReportsAgainst(payee);
    }

    static void serve(Answers answers, Keys keys, Facts facts) {
        var reference = new ReferenceData(keys, facts);
        var reports = new Reports(keys, facts);
        answers.serve(Against.class, Listed.class, (_, ask) -> {
            var state = reference.account(ask.payee, Span.at(ask.position));
            return new Listed(
                    state.exempt().set(),
                    state.rows().isEmpty() ? null : state.rows().getFirst().bank(),
                    reports.against(ask.payee, ask.from, ask.through, PAGE_REPORTS));
        });
        answers.serve(VerdictsOn.class, Verdicts.class, (shard, ask) -> {
            var actions = new ArrayList<Acted>();
            facts.scanNumbers(
                    shard,
                    Table.ACTIONS,
                    Indexes.actionsPrefix(keys, Action.Target.CASE, Name.of(ask.caseId)),
                    0,
                    ask.position,
                    (key, value) -> actions.add(new Acted(FactKey.number(key), Indexes.ACTION.decode(value))));
            var closings = Closings.among(actions, Acted::action);
            return new Verdicts(lastOf(Action.Verb.FALSE_ALARM, closings), lastOf(Action.Verb.CONFIRM, closings));
        });
    }

    /** Answers are used in the order of their questions, so the verdicts are known before any report is weighed. */
    void begin() {
        agenda.ask(keys.shard(Name.of(payeesCase)), new VerdictsOn(payeesCase, subject.position()), verdicts -> {
            ofPayee = verdicts;
            if (verdicts.confirmedAt > verdicts.falseAlarmAt) {
                // A reporter's newer report hides the one that was confirmed.
                agenda.defer(() -> list(null, verdicts.confirmedAt));
            }
        });
        list(null, subject.position());
    }

    private void list(@Nullable Name from, long through) {
        agenda.ask(keys.shard(payee), new Against(payee, from, through, subject.position()), listed -> {
            if (listed.isExempt) {
                return;
            }
            listed.page.reports().stream()
                    .filter(filed -> filed.judgedFrom() > ofPayee.falseAlarmAt)
                    .forEach(filed -> agenda.add(() -> judge(filed, listed.bank)));
            if (listed.page.next() != null) {
                agenda.add(() -> list(listed.page.next(), through));
            }
        });
    }

    private void judge(Filed filed, @Nullable String payeesBank) {
        var caseId = filed.report().caseId();
        if (caseId.equals(payeesCase)) {
            weigh(filed, ofPayee, payeesBank);
        } else {
            agenda.ask(keys.shard(Name.of(caseId)), new VerdictsOn(caseId, subject.position()), own -> {
                if (own.confirmedAt > own.falseAlarmAt && own.confirmedAt < filed.judgedFrom()) {
                    agenda.defer(() -> list(null, own.confirmedAt));
                }
                weigh(filed, own.and(ofPayee), payeesBank);
            });
        }
    }

    private void weigh(Filed filed, Verdicts verdicts, @Nullable String payeesBank) {
        var by = filed.action().by();
        if (filed.judgedFrom() < verdicts.falseAlarmAt) {
            return;
        } else if (!filed.report().isOfBank() || by.equals(payeesBank) || filed.judgedFrom() < verdicts.confirmedAt) {
            finish(Stream.of(filed));
        } else if (ofOneBank == null) {
            ofOneBank = filed;
        } else if (!by.equals(ofOneBank.action().by())) {
            finish(Stream.of(ofOneBank, filed));
        }
    }

    /** A report outlasts its transfer, which is then not cited. */
    private void finish(Stream<Filed> enough) {
        var cited = enough.map(Filed::action)
                .filter(action -> action.transferPosition() > subject.forgottenThrough())
                .sorted(Comparator.comparingLong(Action::transferPosition))
                .toList();
        agenda.finish(new Evidence(
                Reason.REPORTED,
                cited.stream().map(Action::subject).distinct().toList(),
                List.of(payee),
                List.of(),
                cited.isEmpty() ? 0 : cited.getLast().transferPosition()));
    }

    private static long lastOf(Action.Verb verb, List<Acted> closings) {
        return closings.stream()
                .filter(closing -> closing.action.verb() == verb)
                .mapToLong(Acted::position)
                .max()
                .orElse(0);
    }
}
