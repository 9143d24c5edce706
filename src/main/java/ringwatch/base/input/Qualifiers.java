package ringwatch.base.input;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.Qualifier.Kind;

/** The {@link Qualifier}s of a row. Each is read, or the row is refused. */
public record Qualifiers(List<Qualifier> all) {
    public static final Qualifiers NONE = new Qualifiers(List.of());

    /** A row's own fields, where their names would pass for a qualifier's. */
    private static final Set<String> OWN = Set.of("currency", "remove", "time_offset");

    private static final Pattern OF_ADDRESS = Pattern.compile("(?i)city|street|zip|(?:zip|post(?:al)?)[ _-]?code");

    private static final Pattern ONE = Pattern.compile("(?:1(?:[.,]0{1,2}|\\.0{4,})?)?");

    private static final int MAX_KNOWN_NAMES = 4096;
    private static final int MAX_NAME_CHARS = 64;

    /** Every request has the same few names, so each is judged once. */
    private static final Map<String, Optional<Qualifier>> KNOWN = new ConcurrentHashMap<>();

    /** Picks them from the names of a row's columns or fields. */
    public static Qualifiers among(Collection<String> names) {
        List<Qualifier> found = null;
        for (var name : names) {
            var known = KNOWN.get(name);
            var qualifier = known == null ? learn(name) : known;
            if (qualifier.isPresent()) {
                found = found == null ? new ArrayList<>() : found;
                found.add(isInAddress(name, names) ? new Qualifier(name, Kind.SOME_STATE) : qualifier.get());
            }
        }
        return found == null ? NONE : new Qualifiers(found);
    }

    private static boolean isInAddress(String name, Collection<String> names) {
        return name.equalsIgnoreCase("state") && names.stream().anyMatch(OF_ADDRESS.asMatchPredicate());
    }

    private static Optional<Qualifier> learn(String name) {
        if (name.length() > MAX_NAME_CHARS) {
            return Optional.empty();
        } else if (KNOWN.size() >= MAX_KNOWN_NAMES) {
            KNOWN.clear();
        }
        return KNOWN.computeIfAbsent(name, _ -> OWN.contains(name) ? Optional.empty() : Qualifier.named(name));
    }

    public boolean hasZone() {
        return !all.isEmpty() && all.stream().anyMatch(it -> it.kind().isZone());
    }

    /** The most certain kind of column that has a value settles it. The row {@code hasOwn} if {@code currency} has one. */
    void requireCurrency(Fields row, Currency currency, boolean hasOwn) {
        if (all.isEmpty()) {
            return;
        }
        for (var column : filled(row, Kind.SOME_UNIT)) {
            var text = valueOf(row, column);
            if (Currencies.isUnit(NonValues.bare(text))) {
                Currencies.require(currency, BadInput.shown(column.name()), text);
            }
        }
        boolean isSettled = hasOwn;
        for (var column : filled(row, Kind.CURRENCY)) {
            var text = valueOf(row, column);
            // A header such as "Amount ($)" gives no reason to doubt a cluster of dollars.
            if (!(column.name().contains(text) && Currencies.mayBeSignOf(currency, text))) {
                Currencies.require(currency, BadInput.shown(column.name()), text);
                isSettled = true;
            }
        }
        if (!isSettled) {
            otherCurrencies(row)
                    .forEach(column ->
                            Currencies.require(currency, BadInput.shown(column.name()), valueOf(row, column)));
        }
    }

    /** An exponent passes only where it plainly describes the amount as it is written, as 2 does {@code 10.50}. */
    void requireUnscaled(Fields row, String amount, Currency currency) {
        for (var column : all) {
            boolean isUnscaled = switch (column.kind()) {
                case FACTOR -> ONE.matcher(valueOf(row, column)).matches();
                case EXPONENT -> isPlainExponent(valueOf(row, column), amount, currency);
                default -> true;
            };
            if (!isUnscaled) {
                throw new BadInput(
                        BadInput.shown(column.name()),
                        valueOf(row, column),
                        "none, and the amount in " + currency + " as it is, such as 10.50");
            }
        }
    }

    private static boolean isPlainExponent(String exponent, String amount, Currency currency) {
        return exponent.isEmpty()
                || States.isNo(exponent)
                || (amount.contains(".") && exponent.equals(Integer.toString(currency.getDefaultFractionDigits())));
    }

    private List<Qualifier> otherCurrencies(Fields row) {
        var ofRow = filled(row, Kind.ROWS_CURRENCY);
        return !ofRow.isEmpty()
                ? ofRow
                : Stream.concat(
                                filled(row, Kind.SOME_CURRENCY).stream().filter(it -> !isDateOrSum(valueOf(row, it))),
                                filled(row, Kind.MAYBE_CURRENCY).stream()
                                        .filter(it -> Currencies.isKnown(valueOf(row, it))))
                        .toList();
    }

    private static boolean isDateOrSum(String text) {
        return text.length() > 3 && Character.isDigit(text.charAt(0));
    }

    void requireState(Fields row, States states) {
        if (all.isEmpty()) {
            return;
        }
        // Beside a live payment's "status":"pending", a status_id need not be understood.
        boolean isUnderstood = states == States.LIVE
                && filled(row, Kind.STATE).stream().anyMatch(it -> states.admit(Kind.STATE, valueOf(row, it)));
        for (var column : all) {
            var text = column.kind().isState() ? valueOf(row, column) : "";
            var kind = isUnderstood && column.kind() == Kind.STATE ? Kind.SOME_STATE : column.kind();
            if (!text.isEmpty() && !states.admit(kind, text)) {
                throw states.refusal(column, text, "If the row is to be saved all the same, leave this field out");
            }
        }
    }

    /** A time with no offset is in the row's zone, or else in the usual one. */
    long time(Fields row, String text, ZoneId usual) {
        if (!hasZone()) {
            return Times.parse(text, usual);
        }
        var zones = zones(row);
        if (zones.isEmpty()) {
            return Times.parse(text, local -> usualOffset(row, local, usual));
        }
        return Times.parse(text, local -> {
            var offsets = zones.stream()
                    .map(column -> Zones.offsetAt(local, BadInput.shown(column.name()), valueOf(row, column)))
                    .distinct()
                    .toList();
            if (offsets.size() > 1) {
                throw new BadInput("time", text, "an offset of its own, since the row names zones that differ");
            }
            return offsets.getFirst();
        });
    }

    private ZoneOffset usualOffset(Fields row, LocalDateTime time, ZoneId usual) {
        var offset = usual.getRules().getOffset(time);
        for (var column : filled(row, Kind.PARTYS_ZONE)) {
            var name = BadInput.shown(column.name());
            var zone = valueOf(row, column);
            if (!Zones.offsetAt(time, name, zone).equals(offset)) {
                throw new BadInput(
                        name, zone, "a time with an offset, or a file's --zone: it may be in this zone or in " + usual);
            }
        }
        return offset;
    }

    /** Those that name the zone of this row's time. */
    public List<Qualifier> zones(Fields row) {
        if (!hasZone()) {
            return List.of();
        }
        var zones = new ArrayList<>(filled(row, Kind.ZONE));
        filled(row, Kind.SOME_ZONE).stream()
                .filter(column -> Zones.mayName(valueOf(row, column)))
                .forEach(zones::add);
        return zones;
    }

    private List<Qualifier> filled(Fields row, Kind kind) {
        return all.stream()
                .filter(column -> column.kind() == kind && !valueOf(row, column).isEmpty())
                .toList();
    }

    /** Empty if there is none. A state of {@code unknown} is one, and so plain words are no marks for none here. */
    public static String valueOf(Fields row, Qualifier column) {
        var text = row.anyValue(column.name());
        boolean isNone =
                text == null || (column.kind() == Kind.STATE ? NonValues.isMark(text) : NonValues.isNone(text));
        return text == null || isNone ? "" : NonValues.unpadded(text);
    }
}
