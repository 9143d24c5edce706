package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Reason;
import ringwatch.serve.casework.Bearing.Warning;

/**
 * What was said of all the transfers and accounts that a case has.
 *
 * @param index only for the query loop
 * @param histories of those with a remark, and without their resolutions
 * @param isWhole no remark is left out. Otherwise one bearing stands for the earlier ones
 * @param resolutions the last of each person, and the last rejection of each bank
 * @param flags see {@link CaseFlags}. They are news only to whoever would lift a protection
 */
public record CaseWarnings(
        CaseState state,
        CaseIndex index,
        List<History> histories,
        boolean isWhole,
        List<Bearing> onTransfers,
        List<Bearing> onAccounts,
        List<Deed> resolutions,
        List<Bearing> flags) {

    /** The remarks, in the order of the index's subjects. */
    static CaseWarnings of(CaseState state, CaseIndex index, CaseIndex.Found found, List<History> histories) {
        var falseAlarm = state.history().falseAlarm();
        long endedAt = falseAlarm.map(History.Entry::position).orElse(0L);
        long cleared = falseAlarm.map(entry -> entry.action().alertsThrough()).orElse(0L);
        var onTransfers = new ArrayList<Bearing>();
        var onAccounts = new ArrayList<Bearing>();
        var said = histories.stream().map(History::withoutResolutions).toList();
        for (int i = 0; i < said.size(); i++) {
            var member = found.remarked().get(i);
            boolean isCleared = member.lastAlert() <= cleared;
            var into = member.subject().target() == Action.Target.TRANSFER ? onTransfers : onAccounts;
            var reports = said.get(i).positionsOf(Action.Verb.REPORT);
            Bearing.allOf(said.get(i), Long.MAX_VALUE).forEach(each -> {
                boolean isReport = reports.contains(each.position());
                boolean hasEnded = each.position() < endedAt && (isCleared || (isReport && isOfReports(state)));
                into.add(each.as(hasEnded ? Warning.NONE : isReport ? Warning.REPORT : each.warning()));
            });
        }
        found.omitted()
                .forEach(last -> onTransfers.add(new Bearing(
                        last.position(),
                        0,
                        "",
                        last.position() < endedAt ? Warning.NONE : last.isReport() ? Warning.REPORT : Warning.LOOSENING,
                        "more has been said in case " + state.id() + " than its file lists")));
        return new CaseWarnings(
                state,
                index,
                said,
                found.omitted().isEmpty(),
                onTransfers,
                onAccounts,
                found.resolutions(),
                found.flags());
    }

    /** Whether a false alarm on it ends reports. */
    static boolean isOfReports(CaseState state) {
        return Reason.CaseKind.REPORT.has(state.id());
    }

    Stream<Bearing> bearings() {
        return Stream.concat(onTransfers.stream(), onAccounts.stream());
    }

    /** A note on another payer is news to whoever resolves one, but speaks against no payment except that payer's. */
    Stream<Bearing> bearingsOnItsTransfers() {
        return Stream.concat(onTransfers.stream(), onAccounts.stream().map(each -> each.as(Warning.NONE)));
    }
}
