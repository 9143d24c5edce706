package ringwatch.serve.casework;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.store.reference.FlagState;

/**
 * The new mules and lost exemptions among one case's accounts that came as rows, from a bank or as reference data. No action tells of
 * those. Entering a row twice is harmless. Owned by the query loop.
 */
final class CaseFlags {
    /** If any is news to somebody, so is one of the newest. */
    private static final int NEWEST = 16;

    /** A change of a mule flag or an account's exemption, which may only repeat its value. */
    record Row(long position, Event.Flagged flag, boolean hasAction) implements CaseIndex.News {}

    /** It tells a change from a repeat, as a nightly file has thousands of. */
    private final Set<Event.Flagged> set = new HashSet<>();

    private final NavigableMap<Long, String> news = new TreeMap<>();

    /** An account as it is now. What came before the position is news to no page of the case. */
    void add(Standing.Flags flags, History history, long caseBeganAt) {
        add(flags.account(), Flag.MULE, flags.mule(), history, caseBeganAt);
        add(flags.account(), Flag.EXEMPT_ACCOUNT, flags.exempt(), history, caseBeganAt);
    }

    private void add(Name account, Flag kind, FlagState state, History history, long caseBeganAt) {
        var flag = new Event.Flagged(account, kind, !state.set());
        var _ = changes(flag);
        if (state.since() > caseBeganAt && history.setterOfFlagAt(state.since()).isEmpty()) {
            list(state.since(), flag);
        }
    }

    void hear(Row row) {
        if (changes(row.flag) && !row.hasAction) {
            list(row.position, row.flag);
        }
    }

    List<Bearing> bearings() {
        return news.entrySet().stream()
                .map(each -> new Bearing(each.getKey(), 0, "", Bearing.Warning.NONE, each.getValue()))
                .toList();
    }

    /** In keys of its index, of which each flag takes the room of several. */
    int size() {
        return 6 * set.size();
    }

    private boolean changes(Event.Flagged flag) {
        var setting = new Event.Flagged(flag.subject(), flag.flag(), false);
        return flag.remove() ? set.remove(setting) : set.add(setting);
    }

    private void list(long position, Event.Flagged flag) {
        if (!flag.loosens()) {
            news.put(
                    position,
                    flag.subject() + (flag.remove() ? " has lost its exemption" : " has been flagged as a mule")
                            + " since");
            if (news.size() > NEWEST) {
                news.pollFirstEntry();
            }
        }
    }
}
