package ringwatch.serve.casework;

import static java.util.Comparator.comparing;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition.Thing;

/**
 * Leads from one case to those of its transfers and accounts that something was said of. It grows from both sides: by each alert,
 * with what was said before, and by each later action on something that it has. Entering either twice is harmless. Owned by the query loop.
 */
final class CaseIndex {
    /** In 16 MiB. A case with more takes every later remark for its own, which can only refuse. */
    static final int MAX_MEMBERS = 3 << 18;

    /** The transfers and accounts whose remarks are read. Those with a note come first, and then the newest. */
    static final int MAX_LISTED = 200;

    /** Before format 7, a precondition must name each. */
    private static final int MAX_NAMED = 10_000;

    /** Tells an account of an alert's evidence from one that only paid or was paid. */
    private static final int IN_EVIDENCE = -1;

    private static final Comparator<Deed> FIRST_LISTED = comparing(Deed::isReport)
            .thenComparing(Comparator.comparingLong(Deed::position).reversed());

    /** What the log tells all indexes. */
    sealed interface News permits Deed, CaseFlags.Row {
        long position();
    }

    /** @param lastAlert the last that has it */
    record Member(Thing.Actions subject, long lastAlert) {}

    /**
     * @param omitted the last report and the last other remark among those that are not listed
     * @param resolutions the last of each name
     * @param resolved the transfers that were resolved last
     */
    record Found(
            List<Member> remarked,
            List<Deed> omitted,
            List<Deed> resolutions,
            List<Thing.Actions> resolved,
            List<Bearing> flags) {}

    /** The alert of the last report against the case's payee. */
    record LastReport(long number, Name transfer) {}

    private final Long2LongOpenHashMap lastAlerts = new Long2LongOpenHashMap();
    private final Map<Thing.Actions, Deed> remarked = new LinkedHashMap<>();
    private final Map<Boolean, Deed> omitted = new TreeMap<>();
    private final Map<String, Deed> resolutions = new TreeMap<>();
    private final List<Thing> named = new ArrayList<>();
    private final NavigableMap<Long, Thing.Actions> resolved = new TreeMap<>();
    private final CaseFlags flags = new CaseFlags();
    private long beganAt = Long.MAX_VALUE;
    private long buckets;
    private long firstAlert;
    private long through;
    private long heardThrough;
    private @Nullable LastReport lastReport;

    CaseIndex(long position) {
        this.heardThrough = position;
    }

    /** Takes an alert with its transfers. What is said of them above the position may be missing. */
    void add(Alert alert, List<TransferFile> files, long position, int format) {
        for (var subject : subjectsOf(alert, files)) {
            if (put(keyOf(subject), alert.number()) && format < 7 && named.size() < MAX_NAMED) {
                named.add(subject);
            }
            buckets |= Thing.Remarks.on(subject.subject()).buckets();
        }
        var accounts = alert.evidence().accounts();
        accounts.forEach(account -> put(keyOf(IN_EVIDENCE, account), alert.number()));
        files.forEach(file -> add(file.history()));
        if (alert.ofPayee() && alert.number() > through) {
            lastReport = new LastReport(alert.number(), alert.transfer());
        }
        beganAt = Math.min(beganAt, alert.position());
        firstAlert = firstAlert == 0 ? alert.number() : firstAlert;
        through = Math.max(through, alert.number());
        heardThrough = Math.min(heardThrough, position);
    }

    /** Its transfers, their payers and payees, and the accounts of its evidence. */
    static List<Thing.Actions> subjectsOf(Alert alert, List<TransferFile> files) {
        var subjects = new ArrayList<Thing.Actions>();
        var accounts = new ArrayList<>(alert.evidence().accounts());
        for (var file : files) {
            subjects.add(
                    new Thing.Actions(Action.Target.TRANSFER, file.transfer().id()));
            accounts.addAll(List.of(file.transfer().payer(), file.transfer().payee()));
        }
        accounts.forEach(account -> subjects.add(new Thing.Actions(Action.Target.ACCOUNT, account)));
        return subjects;
    }

    /** One of its accounts, with what was done to it. */
    void add(Standing.Flags ofAccount, History history) {
        flags.add(ofAccount, history, beganAt);
        add(history);
    }

    private void add(History history) {
        history.entries().stream()
                .filter(History.Entry::counts)
                .forEach(entry -> Deed.of(entry.position(), entry.action()).ifPresent(this::enter));
    }

    /** Takes all that was done above {@link #heardThrough}, and through a position. */
    void hear(List<News> news, long position) {
        for (var each : news) {
            if (each instanceof Deed deed && has(deed.subject())) {
                enter(deed);
            } else if (each instanceof CaseFlags.Row row
                    && has(new Thing.Actions(Action.Target.ACCOUNT, row.flag().subject()))) {
                flags.hear(row);
            }
        }
        heardThrough = Math.max(heardThrough, position);
    }

    void enter(Deed deed) {
        if (deed.verb().resolvesTransfer()) {
            resolutions.merge(deed.by(), deed, CaseIndex::later);
            resolved.put(deed.position(), deed.subject());
            if (resolved.size() > MAX_LISTED) {
                resolved.pollFirstEntry();
            }
            return;
        }
        // Any other remark keeps its subject ahead of the reports, which come by the thousand.
        remarked.merge(
                deed.subject(),
                deed,
                (one, other) -> new Deed(
                        later(one, other).position(), one.subject(), (one.isReport() ? other : one).verb(), ""));
        if (remarked.size() > MAX_LISTED) {
            var last = remarked.values().stream().max(FIRST_LISTED).orElseThrow();
            remarked.remove(last.subject());
            omitted.merge(last.isReport(), last, CaseIndex::later);
        }
    }

    /** Without what only forgotten alerts have. */
    Found found(long forgottenAlerts) {
        return new Found(
                remarked.keySet().stream()
                        .map(subject -> new Member(subject, lastAlerts.getOrDefault(keyOf(subject), Long.MAX_VALUE)))
                        .filter(member -> member.lastAlert > forgottenAlerts)
                        .toList(),
                List.copyOf(omitted.values()),
                List.copyOf(resolutions.values()),
                List.copyOf(resolved.values()),
                flags.bearings());
    }

    /** While this is not written, nothing more has been said of what it has. */
    Thing remarks() {
        return new Thing.Remarks(buckets);
    }

    /** The same before format 7, and empty from then on. */
    List<Thing> named() {
        return List.copyOf(named);
    }

    boolean has(Thing.Actions subject) {
        return isFull() || lastAlerts.containsKey(keyOf(subject));
    }

    boolean names(Name account) {
        return isFull() || lastAlerts.containsKey(keyOf(IN_EVIDENCE, account));
    }

    Optional<LastReport> lastReport() {
        return Optional.ofNullable(lastReport);
    }

    /** The number of the last alert that it has. */
    long through() {
        return through;
    }

    long heardThrough() {
        return heardThrough;
    }

    int size() {
        return lastAlerts.size() + flags.size();
    }

    /** Whether a retention has forgotten so much of it that it is better made anew. */
    boolean isMostlyBelow(long forgottenAlerts) {
        return forgottenAlerts >= (firstAlert + through) / 2;
    }

    private boolean isFull() {
        return lastAlerts.size() >= MAX_MEMBERS;
    }

    /** Whether it is new. */
    private boolean put(long key, long alert) {
        long before = lastAlerts.get(key);
        if (before > 0 || !isFull()) {
            lastAlerts.put(key, Math.max(before, alert));
        }
        return before == 0;
    }

    private static Deed later(Deed one, Deed other) {
        return one.position() >= other.position() ? one : other;
    }

    private static long keyOf(Thing.Actions subject) {
        return keyOf(subject.target().ordinal(), subject.subject());
    }

    /** Two names with one key would only add a warning. */
    private static long keyOf(int kind, Name name) {
        return Hashing.komihash5_0().hashBytesToLong(name.packed()) + kind;
    }
}
