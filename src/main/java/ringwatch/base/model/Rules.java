package ringwatch.base.model;

import static ringwatch.base.model.Reason.HIGH_RISK_FLOW;
import static ringwatch.base.model.Reason.NEAR_MULE;
import static ringwatch.base.model.Reason.RING;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The settings of the checks and of casework. {@link Field} describes all that are one number.
 *
 * @param version the position of the event that made these rules, or 0 for those that the cluster began with
 * @param further the settings after the first four, in the order of the fields. It ends early in rules that were stored before
 *     a field existed. Such a field reads as 0, which must mean that it has no effect
 * @param texts those of the other settings that were ever set, by name. In a change, those that it sets
 */
public record Rules(
        long version,
        long ringWindowMicros,
        long flowWindowMicros,
        int flowMinLegs,
        boolean ringSkipsExempt,
        @Since(4) List<Long> further,
        @Since(6) List<TextRule> texts) {
    public static final long NO_WINDOW = Long.MAX_VALUE;
    public static final long NO_AMOUNT = 0;
    public static final int MIN_RING_LEGS = 3;
    public static final int MAX_LEGS = 8;
    public static final int MAX_BUSY_LIMIT = 20;

    /** The most customers with an identifier that is a strong step. */
    public static final int MAX_HOLDERS = 10;

    /** The most time between the legs of a strong ring's one busy account. */
    public static final long BUSY_SPAN_MICROS = TimeUnit.HOURS.toMicros(1);

    /** Every finding is strong, and no setting narrows a check. Clusters from before graded decisions began with these. */
    public static final Rules DEFAULT = new Rules(0, NO_WINDOW, NO_WINDOW, 2, false);

    private static final int FIRST_FURTHER = 4;

    /** What a setting's number stands for. */
    public enum Unit {
        /** Microseconds, or {@link #NO_WINDOW}. */
        WINDOW,
        /** Microseconds. */
        DURATION,
        /** Minor units, or {@link #NO_AMOUNT}. A field's default is in whole units. */
        AMOUNT,
        /** From 2 to {@link #MAX_LEGS}. */
        LEGS,
        /** From 0 to {@link #MAX_BUSY_LIMIT}. */
        TRANSFERS,
        /** 1 for true. */
        SWITCH,
        /** 0 for strict, 1 for graded. */
        POLICY,
        /** Microseconds, or 0 for none. */
        DEADLINE,
        /** 0 for none, 1 for release, 2 for reject. */
        RESOLUTION
    }

    /**
     * Every setting, with its default and the reasons that it bears on. The API, {@code backtest} and {@code audit} follow this
     * table. The order is part of the stored format: add at the end.
     */
    @SuppressWarnings("ImmutableEnumChecker") // The lists cannot be changed.
    public enum Field {
        RING_WINDOW(Unit.WINDOW, NO_WINDOW, "The most time from a ring's first leg to its last", RING),
        FLOW_WINDOW(Unit.WINDOW, NO_WINDOW, "The most time from a chain's first leg to its last", HIGH_RISK_FLOW),
        FLOW_MIN_LEGS(Unit.LEGS, 2, "The fewest legs of a high-risk flow", HIGH_RISK_FLOW),
        RING_SKIPS_EXEMPT(Unit.SWITCH, 0, "Whether no ring runs through an exempt account", RING),
        @Since(4)
        POLICY(Unit.POLICY, 1, "Whether only strong findings stop money, or all", RING, NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        STRONG_MIN_AMOUNT(
                Unit.AMOUNT, NO_AMOUNT, "The least transfer with a strong finding", RING, NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        BUSY_LIMIT(Unit.TRANSFERS, 5, "An account with more transfers is busy", RING, NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        BUSY_WINDOW(Unit.DURATION, days(90), "How far either way transfers make it busy", NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        RECENT_WINDOW(Unit.DURATION, days(7), "How far either way a transfer is recent", NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        MULE_MONEY(Unit.AMOUNT, 1000, "The least sum that is followed away from a mule", NEAR_MULE),
        @Since(4)
        SECOND_APPROVAL_FROM(Unit.AMOUNT, NO_AMOUNT, "The least release that needs a second name"),
        @Since(4)
        HOLD_FOR(Unit.DEADLINE, 0, "How long a stopped transfer may wait"),
        @Since(4)
        ON_EXPIRY(Unit.RESOLUTION, 0, "What is then done with it");

        public static final List<Field> ALL = List.of(values());
        public static final List<Field> OF_CHECKS =
                ALL.stream().filter(field -> !field.reasons.isEmpty()).toList();

        private final Unit unit;
        private final long preset;
        private final String meaning;
        private final List<Reason> reasons;

        Field(Unit unit, long preset, String meaning, Reason... reasons) {
            this.unit = unit;
            this.preset = preset;
            this.meaning = meaning;
            this.reasons = List.of(reasons);
        }

        public Unit unit() {
            return unit;
        }

        public String meaning() {
            return meaning;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        private long defaultIn(Currency currency) {
            return BigDecimal.valueOf(preset)
                    .movePointRight(unit == Unit.AMOUNT ? currency.getDefaultFractionDigits() : 0)
                    .longValueExact();
        }

        private static long days(int days) {
            return TimeUnit.DAYS.toMicros(days);
        }
    }

    /** Strict rules. */
    public Rules(long version, long ringWindowMicros, long flowWindowMicros, int flowMinLegs, boolean ringSkipsExempt) {
        this(version, ringWindowMicros, flowWindowMicros, flowMinLegs, ringSkipsExempt, List.of(), List.of());
    }

    public static Rules ofNewCluster(Currency currency) {
        return of(0, Field.ALL.size(), field -> field.defaultIn(currency));
    }

    public static Rules of(long version, ToLongFunction<Field> settings) {
        return of(version, Field.ALL.size(), settings);
    }

    private static Rules of(long version, int fields, ToLongFunction<Field> settings) {
        long[] all = Field.ALL.stream().limit(fields).mapToLong(settings).toArray();
        var further = Arrays.stream(all, FIRST_FURTHER, fields).boxed().toList();
        return new Rules(version, all[0], all[1], (int) all[2], all[3] != 0, further, List.of());
    }

    public long get(Field field) {
        return switch (field) {
            case RING_WINDOW -> ringWindowMicros;
            case FLOW_WINDOW -> flowWindowMicros;
            case FLOW_MIN_LEGS -> flowMinLegs;
            case RING_SKIPS_EXEMPT -> ringSkipsExempt ? 1 : 0;
            default -> has(field) ? further.get(field.ordinal() - FIRST_FURTHER) : 0;
        };
    }

    /** Otherwise every finding is strong. */
    public boolean graded() {
        return get(Field.POLICY) != 0;
    }

    public long strongMinAmountMinor() {
        return get(Field.STRONG_MIN_AMOUNT);
    }

    public int busyLimit() {
        return (int) get(Field.BUSY_LIMIT);
    }

    public long busyWindowMicros() {
        return get(Field.BUSY_WINDOW);
    }

    public long recentWindowMicros() {
        return get(Field.RECENT_WINDOW);
    }

    /** With {@link #NO_AMOUNT}, no path is strong by the money along it. */
    public long muleMoneyMinor() {
        return get(Field.MULE_MONEY);
    }

    public boolean hasSecondApprovals() {
        return get(Field.SECOND_APPROVAL_FROM) != NO_AMOUNT;
    }

    /** An amount of 0 is one that is not known. */
    public boolean needsApprovalToRelease(long amountMinor) {
        return hasSecondApprovals() && (amountMinor == 0 || amountMinor >= get(Field.SECOND_APPROVAL_FROM));
    }

    public long holdForMicros() {
        return get(Field.HOLD_FOR);
    }

    /** Nothing if holds do not expire. */
    public Optional<Action.Verb> onExpiry() {
        return Optional.of(get(Field.ON_EXPIRY) == 1 ? Action.Verb.RELEASE : Action.Verb.REJECT)
                .filter(_ -> get(Field.ON_EXPIRY) != 0);
    }

    /** Such rules are never saved. */
    public boolean hasHalfAnExpiry() {
        return (holdForMicros() == 0) != onExpiry().isEmpty();
    }

    public Rules with(Field changed, long value) {
        return of(version, Math.max(size(), changed.ordinal() + 1), field -> field == changed ? value : get(field))
                .with(texts);
    }

    public Optional<TextRule> text(String name) {
        for (var text : texts) {
            if (text.name().equals(name)) {
                return Optional.of(text);
            }
        }
        return Optional.empty();
    }

    /** Without what a format's beginning has added since, so that a stored version never changes. */
    public Rules asOfTheirVersion() {
        var then = texts.stream().filter(text -> text.position() <= version).toList();
        return new Rules(version, ringWindowMicros, flowWindowMicros, flowMinLegs, ringSkipsExempt, further, then);
    }

    /** Each takes the place of any with its name. */
    public Rules with(List<TextRule> changed) {
        var byName = new TreeMap<String, TextRule>();
        Stream.concat(texts.stream(), changed.stream()).forEach(text -> byName.put(text.name(), text));
        var all = List.copyOf(byName.values());
        return new Rules(version, ringWindowMicros, flowWindowMicros, flowMinLegs, ringSkipsExempt, further, all);
    }

    /** With the defaults for the fields that did not exist when these were stored. The policy stays, so they decide as before. */
    public Rules completed(Currency currency) {
        return of(version, field -> has(field) || field == Field.POLICY ? get(field) : field.defaultIn(currency))
                .with(texts);
    }

    /** A change also brings the defaults for the fields that these lack, since the ledger does not know the currency. */
    public Rules after(Event.RulesChanged change, long position) {
        return of(
                        position,
                        Math.max(size(), change.values().size()),
                        field -> (has(field) && !change.fields().contains(field) ? this : change.values()).get(field))
                .with(texts)
                .with(change.values().texts.stream()
                        .map(text -> text.at(position))
                        .toList());
    }

    /** Whether every setting that bears on a reason is the same in both. */
    public boolean agreeOn(Reason reason, Rules other) {
        return Field.ALL.stream().allMatch(field -> !field.reasons.contains(reason) || get(field) == other.get(field));
    }

    private boolean has(Field field) {
        return field.ordinal() < size();
    }

    private int size() {
        return FIRST_FURTHER + further.size();
    }
}
