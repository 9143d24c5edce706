package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.store.reference.FlagState;

/**
 * Every change of the flags for mules and exemptions, by name, and the keys of the accounts that were ever reported, or that a row ever put
 * in a country that was ever high-risk. It answers for positions that {@link Filters#hasFlags} covers.
 *
 * <p>A subject's versions enter newest first, or as events. So the table never holds one without all later changes that the
 * node has followed, and the newest at or below a position is the one in force, even while loading goes on.
 */
public final class AccountTable {
    /** Whether a flag is set. */
    public enum Known {
        YES,
        NO,
        UNKNOWN
    }

    // The kinds of entry, after one for each of the first three flags.
    private static final int ROW = 3;
    private static final int TRACKED = 4;
    private static final int LOADED = 5;
    private static final int REPORTED = 6;
    private static final int KINDS = 7;

    // What may be loaded, beside the rows of each country.
    static final String MULES = "mules";
    static final String EXEMPTIONS = "exemptions";

    private final Keys keys;
    private final Thresholds limits;
    private final EntryLog log;
    private final IntArrayList muleEntries = new IntArrayList();
    private final Set<String> tracked = new TreeSet<>();
    private volatile Set<String> loaded = Set.of();
    private volatile long lastMuleChange;

    AccountTable(Keys keys, Thresholds limits, EntryLog.Image image) {
        this.keys = keys;
        this.limits = limits;
        log = new EntryLog(KINDS, image);
        for (int entry = 0; entry < log.end(); entry = log.after(entry)) {
            onEntry(entry);
        }
    }

    public boolean isMule(Name account, long key, long position) {
        return isSet(versionAt(Flag.MULE, account, key, position));
    }

    public boolean isMule(Name account, long position) {
        return isMule(account, keys.key(account), position);
    }

    /** False only if no account with this key was ever flagged. */
    public boolean mayBeMule(long key) {
        return log.newest(Flag.MULE.ordinal(), key) != EntryLog.NONE;
    }

    /** False only if no payment to an account with this key was ever reported. */
    public boolean mayBeReported(long key) {
        return log.newest(REPORTED, key) != EntryLog.NONE;
    }

    /** Whether any account with this key is a mule at the position. */
    boolean hasMule(long key, long position) {
        return anyHas(Flag.MULE, key, position);
    }

    /** Whether a check of a payee with this key would look at its edges. False until the exemptions are loaded. */
    public boolean isOrdinary(long key, long position) {
        return has(EXEMPTIONS) && !anyHas(Flag.EXEMPT_ACCOUNT, key, position) && !hasMule(key, position);
    }

    private boolean anyHas(Flag flag, long key, long position) {
        int entry = log.newest(flag.ordinal(), key);
        while (entry != EntryLog.NONE && !isSet(versionAt(flag, log.name(entry, 0), key, position))) {
            entry = log.older(entry);
        }
        return entry != EntryLog.NONE;
    }

    public Known isExempt(Name account, long key, long position) {
        // Read first: loading may end between the two.
        boolean isWhole = has(EXEMPTIONS);
        int version = versionAt(Flag.EXEMPT_ACCOUNT, account, key, position);
        if (version == EntryLog.NONE && !(isWhole && hasRoom())) {
            return Known.UNKNOWN;
        }
        return isSet(version) ? Known.YES : Known.NO;
    }

    /** Whether any account with this key is exempt, or empty if that is not known. */
    public Optional<Boolean> hasExempt(long key, long position) {
        // Read first: loading may end between the two.
        boolean isWhole = has(EXEMPTIONS);
        if (anyHas(Flag.EXEMPT_ACCOUNT, key, position)) {
            return Optional.of(true);
        }
        return isWhole && hasRoom() ? Optional.of(false) : Optional.empty();
    }

    /** False also if that is not known. */
    public boolean isExemptIdentifier(Name identifier, long position) {
        return isSet(versionAt(Flag.EXEMPT_IDENTIFIER, identifier, keys.key(identifier), position));
    }

    /** False only if no row of the account names one of these countries, but for that of its own IBAN. */
    boolean rowMayName(long key, List<String> countries) {
        for (int i = 0; i < countries.size(); i++) {
            if (!has(countries.get(i)) || hasRow(key, countries.get(i))) {
                return true;
            }
        }
        return !hasRoom();
    }

    /** Whether a row matters here, given the countries that are tracked. An IBAN tells its own country. */
    static boolean matters(Event.Account row, Predicate<String> isTracked) {
        var country = row.country();
        return country != null
                && isTracked.test(country)
                && !country.equals(Iban.country(row.account()).orElse(null));
    }

    /** Takes an event, whether a notice or a shard brought it. Taking it twice changes nothing. */
    void add(Saved saved) {
        switch (saved.event()) {
            case Event.Flagged flagged when flagged.flag() != Flag.TRUSTED -> addFlag(flagged, saved.position());
            case Event.Acted(var action)
            when action.report() != null -> addReported(keys.key(action.report().payee()));
            case Event.Account row
            when !tracked.isEmpty() && matters(row, tracked::contains) ->
                addRow(keys.key(row.account()), Objects.requireNonNull(row.country()));
            case Event.HighRisk change
            when !tracked.contains(change.country()) -> onEntry(log.add(TRACKED, 0, 0, Name.of(change.country())));
            case Event.Payment _,
                    Event.Account _,
                    Event.Identifier _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> {}
        }
    }

    /** Takes the newest version of a flag, as a shard gave it. */
    void add(Flag flag, Name subject, FlagState state) {
        if (state.since() > 0) {
            addFlag(new Event.Flagged(subject, flag, !state.set()), state.since());
        }
    }

    /** Visits each account that is a mule at some position from this one on, perhaps more than once. */
    void forEachMuleSince(long position, Consumer<Name> action) {
        muleEntries.forEach((int entry) -> {
            var account = log.name(entry, 0);
            if (isSet(entry) && (positionOf(entry) >= position || isMule(account, position))) {
                action.accept(account);
            }
        });
    }

    /** From this position on, the same accounts are mules, as far as the table answers. */
    long lastMuleChange() {
        return lastMuleChange;
    }

    boolean tracks(String country) {
        return tracked.contains(country);
    }

    boolean has(String part) {
        return loaded.contains(part);
    }

    /** The countries whose earlier rows are still to be loaded. */
    List<String> unloadedCountries() {
        return loaded.containsAll(tracked)
                ? List.of()
                : tracked.stream().filter(country -> !has(country)).toList();
    }

    void onLoaded(String part) {
        if (!has(part)) {
            onEntry(log.add(LOADED, 0, 0, Name.of(part)));
        }
    }

    EntryLog log() {
        return log;
    }

    private void addFlag(Event.Flagged flagged, long position) {
        var subject = flagged.subject();
        long key = keys.key(subject);
        int kind = flagged.flag().ordinal();
        int known = versionAt(flagged.flag(), subject, key, position);
        boolean isNeeded = hasRoom() || flagged.flag() == Flag.MULE || log.newest(kind, key, subject) != EntryLog.NONE;
        if (isNeeded && (known == EntryLog.NONE || isSet(known) == flagged.remove())) {
            onEntry(log.add(kind, key, position << 1 | (flagged.remove() ? 0 : 1), subject));
        }
    }

    private void addReported(long key) {
        if (!mayBeReported(key)) {
            log.add(REPORTED, key, 0);
        }
    }

    private void addRow(long key, String country) {
        if (hasRoom() && !hasRow(key, country)) {
            log.add(ROW, key, country.hashCode());
        }
    }

    private boolean hasRow(long key, String country) {
        int entry = log.newest(ROW, key);
        while (entry != EntryLog.NONE && log.number(entry) != country.hashCode()) {
            entry = log.older(entry);
        }
        return entry != EntryLog.NONE;
    }

    private void onEntry(int entry) {
        int kind = log.kind(entry);
        if (kind == Flag.MULE.ordinal()) {
            muleEntries.add(entry);
            lastMuleChange = Math.max(lastMuleChange, positionOf(entry));
        } else if (kind == TRACKED) {
            tracked.add(log.name(entry, 0).toString());
        } else if (kind == LOADED) {
            var parts = new HashSet<>(loaded);
            parts.add(log.name(entry, 0).toString());
            loaded = parts;
        }
    }

    private int versionAt(Flag flag, Name subject, long key, long position) {
        int best = EntryLog.NONE;
        for (int entry = log.newest(flag.ordinal(), key, subject);
                entry != EntryLog.NONE;
                entry = log.older(entry, subject)) {
            if (positionOf(entry) <= position && (best == EntryLog.NONE || positionOf(entry) > positionOf(best))) {
                best = entry;
            }
        }
        return best;
    }

    /** Once full, it stays so. */
    private boolean hasRoom() {
        return log.end() < limits.maxBytes();
    }

    private long positionOf(int version) {
        return log.number(version) >> 1;
    }

    private boolean isSet(int version) {
        return version != EntryLog.NONE && (log.number(version) & 1) == 1;
    }
}
