package ringwatch.base.model;

import static ringwatch.base.model.Reason.HIGH_RISK_FLOW;
import static ringwatch.base.model.Reason.NEAR_MULE;
import static ringwatch.base.model.Reason.PASS_THROUGH;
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
import org.jspecify.annotations.Nullable;

/**
 * The settings of the checks and of casework. {@link Field} describes all that are one number.
 *
 * @param version the position of the event that made these rules, or 0 for those that the cluster began with
 * @param further the settings after the first four, in the order of the fields. It ends early in rules that were stored before
 *     a field existed. Such a field reads as 0, which must mean that it has no effect
 * @param texts those of the other settings that were ever set, by name. In a change, those that it sets
 * @param ofReasons likewise. It is null in place of {@link ReasonRules#NONE}
 */
@Shared
public record Rules(
        long version,
        long ringWindowMicros,
        long flowWindowMicros,
        int flowMinLegs,
        boolean ringSkipsExempt,
        @Since(4) List<Long> further,
        @Since(6) List<TextRule> texts,
        @Since(6) @Nullable ReasonRules ofReasons) {
    public static final long NO_WINDOW = Long.MAX_VALUE;
    public static final long NO_AMOUNT = 0;
    public static final int MIN_RING_LEGS = 3;
    public static final int MAX_LEGS = 8;
    public static final int MAX_BUSY_LIMIT = 20;

    /** The most customers with an identifier that is a strong step. */
    public static final int MAX_HOLDERS = 10;

    /** The fewest payers whose money makes a funnel. */
    public static final int FUNNELS_PAYERS = 4;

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
        POLICY(
                Unit.POLICY,
                1,
                "Whether only strong findings stop money, or all",
                Reason.CHECKED.toArray(Reason[]::new)),
        @Since(4)
        STRONG_MIN_AMOUNT(
                Unit.AMOUNT,
                NO_AMOUNT,
                "The least transfer with a strong finding",
                RING,
                NEAR_MULE,
                HIGH_RISK_FLOW,
                PASS_THROUGH),
        @Since(4)
        BUSY_LIMIT(Unit.TRANSFERS, 5, "An account with more transfers is busy", RING, NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        BUSY_WINDOW(
                Unit.DURATION,
                days(90),
                "How far either way transfers make it busy",
                NEAR_MULE,
                HIGH_RISK_FLOW,
                PASS_THROUGH),
        @Since(4)
        RECENT_WINDOW(Unit.DURATION, days(7), "How far either way a transfer is recent", NEAR_MULE, HIGH_RISK_FLOW),
        @Since(4)
        MULE_MONEY(Unit.AMOUNT, 1000, "The least sum that is followed away from a mule", NEAR_MULE),
        @Since(4)
        SECOND_APPROVAL_FROM(Unit.AMOUNT, NO_AMOUNT, "The least release that needs a second name"),
        @Since(4)
        HOLD_FOR(Unit.DEADLINE, 0, "How long a stopped transfer may wait"),
        @Since(4)
        ON_EXPIRY(Unit.RESOLUTION, 0, "What is then done with it"),
        @Since(6)
        LARGE_RING(Unit.AMOUNT, 500, "The least transfer whose ring is judged by its rivals too", RING),
        @Since(6)
        RIVAL_LIMIT(Unit.TRANSFERS, 10, "An account of a large ring with more rivals is crowded", RING),
        @Since(6)
        PASS_MIN(Unit.AMOUNT, 2000, "The least income that counts as passed on", PASS_THROUGH),
        @Since(6)
        PASS_WINDOW(Unit.DURATION, days(3), "The most time in which it is received and passed on", PASS_THROUGH),
        @Since(6)
        RELEASE_CLEAN_TIMEOUTS(Unit.SWITCH, 1, "Whether a timeout is released once its checks would have approved it");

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

        /** Whether it is 0 in a cluster from before it, which would otherwise decide differently. */
        private boolean beginsOff() {
            return this == POLICY || this == LARGE_RING || this == RELEASE_CLEAN_TIMEOUTS;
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
        this(version, ringWindowMicros, flowWindowMicros, flowMinLegs, ringSkipsExempt, List.of(), List.of(), null);
    }

    public static Rules ofNewCluster(Currency currency) {
        return of(0, field -> field.defaultIn(currency)).with(ReasonRules.OF_NEW_CLUSTER);
    }

    /** Those of a cluster that was made in a format. */
    public static Rules first(int format, Currency currency) {
        if (format >= 6) {
            return ofNewCluster(currency);
        }
        return format >= 4 ? of(0, Field.LARGE_RING.ordinal(), field -> field.defaultIn(currency)) : DEFAULT;
    }

    public static Rules of(long version, ToLongFunction<Field> settings) {
        return of(version, Field.ALL.size(), settings);
    }

    private static Rules of(long version, int fields, ToLongFunction<Field> settings) {
        long[] all = Field.ALL.stream().limit(fields).mapToLong(settings).toArray();
        var further = Arrays.stream(all, FIRST_FURTHER, fields).boxed().toList();
        return new Rules(version, all[0], all[1], (int) all[2], all[3] != 0, further, List.of(), null);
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

    /** With {@link #NO_AMOUNT}, no ring is strong by its rivals. */
    public long largeRingMinor() {
        return get(Field.LARGE_RING);
    }

    public boolean isLargeRing(long judgedMinor) {
        return largeRingMinor() != NO_AMOUNT && judgedMinor >= largeRingMinor();
    }

    public int rivalLimit() {
        return (int) get(Field.RIVAL_LIMIT);
    }

    /** With {@link #NO_AMOUNT}, {@link Reason#PASS_THROUGH} never holds. */
    public long passMinMinor() {
        return get(Field.PASS_MIN);
    }

    public long passWindowMicros() {
        return get(Field.PASS_WINDOW);
    }

    public boolean releasesCleanTimeouts() {
        return get(Field.RELEASE_CLEAN_TIMEOUTS) != 0;
    }

    public ReasonRules reasonRules() {
        return ofReasons == null ? ReasonRules.NONE : ofReasons;
    }

    /** For the transfer with this id, which says whose it is. */
    public Effect effectOf(Reason reason, Name transfer) {
        return reasonRules().effectOf(reason, transfer);
    }

    public boolean checks(Reason reason, Name transfer) {
        return effectOf(reason, transfer) != Effect.OFF;
    }

    public boolean watches(Reason reason, Name transfer) {
        return effectOf(reason, transfer) == Effect.WATCH;
    }

    /** The least amount with which this transfer's finding can be strong. */
    public long floorMinor(Reason reason, Name transfer) {
        return graded()
                ? reasonRules().floorOf(reason, transfer, reason.isGraded() ? strongMinAmountMinor() : NO_AMOUNT)
                : NO_AMOUNT;
    }

    public boolean isBelowFloor(Reason reason, Transfer transfer) {
        return transfer.amountMinor() < floorMinor(reason, transfer.id());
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
                .withOthersOf(this);
    }

    public Rules with(Reason reason, Effect effect) {
        return with(ReasonRules.of(List.of(new ReasonRules.Does(reason, effect))));
    }

    /** What the change does not set stays. */
    public Rules with(ReasonRules change) {
        return with(texts, reasonRules().after(change));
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
        return with(then, reasonRules());
    }

    /** Each takes the place of any with its name. */
    public Rules with(List<TextRule> changed) {
        var byName = new TreeMap<String, TextRule>();
        Stream.concat(texts.stream(), changed.stream()).forEach(text -> byName.put(text.name(), text));
        return with(List.copyOf(byName.values()), reasonRules());
    }

    /** With the defaults for the fields that did not exist when these were stored. They decide as before. */
    public Rules completed(Currency currency) {
        return of(version, field -> has(field) || field.beginsOff() ? get(field) : field.defaultIn(currency))
                .withOthersOf(this);
    }

    /** A change also brings the defaults for the fields that these lack, since the ledger does not know the currency. */
    public Rules after(Event.RulesChanged change, long position) {
        return of(
                        position,
                        Math.max(size(), change.values().size()),
                        field -> (has(field) && !change.fields().contains(field) ? this : change.values()).get(field))
                .withOthersOf(this)
                .with(change.values().reasonRules())
                .with(change.values().texts.stream()
                        .map(text -> text.at(position))
                        .toList());
    }

    /** Whether both give a transfer the same finding for a reason, if any, with the same strength. One check can find several. */
    public boolean agreeOn(Reason reason, Name transfer, Rules other) {
        return Field.ALL.stream().allMatch(field -> !field.reasons.contains(reason) || get(field) == other.get(field))
                && checks(reason, transfer) == other.checks(reason, transfer)
                && Reason.CHECKED.stream()
                        .allMatch(any -> floorMinor(any, transfer) == other.floorMinor(any, transfer));
    }

    private Rules withOthersOf(Rules other) {
        return with(other.texts, other.reasonRules());
    }

    private Rules with(List<TextRule> allTexts, ReasonRules all) {
        return new Rules(
                version,
                ringWindowMicros,
                flowWindowMicros,
                flowMinLegs,
                ringSkipsExempt,
                further,
                allTexts,
                all.equals(ReasonRules.NONE) ? null : all);
    }

    private boolean has(Field field) {
        return field.ordinal() < size();
    }

    private int size() {
        return FIRST_FURTHER + further.size();
    }
}
