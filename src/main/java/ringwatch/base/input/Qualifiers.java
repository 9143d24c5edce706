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
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.Qualifier.Kind;

/** The {@link Qualifier}s of a row. Each is read, or the row is refused. */
public record Qualifiers(List<Qualifier> all) {
    public static final Qualifiers NONE = new Qualifiers(List.of());

    /** A row's own fields, whose names or values could pass for a qualifier's. */
    private static final Set<String> OWN = NonValues.words("""
            id payer payee amount currency time time_offset resend_time resend_key payee_country
            customer kind country subject flag remove transfer reason""");

    private static final Pattern OF_ADDRESS = Pattern.compile("(?i)city|street|zip|(?:zip|post(?:al)?)[ _-]?code");

    private static final Pattern ONE = Pattern.compile("(?:1(?:[.,]0{1,2}|\\.0{4,})?)?");

    private static final int MAX_KNOWN_NAMES = 4096;
    private static final int MAX_NAME_CHARS = 64;

    /** A name {@code saysNothing} if it is not a qualifier's, not one of the row's own, and not about another thing. */
    private record Judged(Optional<Qualifier> qualifier, boolean saysNothing) {}

    /** Every request has the same few names, so each is judged once. */
    private static final Map<String, Judged> KNOWN = new ConcurrentHashMap<>();

    /** Picks them from the names of a row's columns or fields. */
    public static Qualifiers among(Collection<String> names) {
        List<Qualifier> found = null;
        for (var name : names) {
            var qualifier = judge(name).qualifier;
            if (qualifier.isPresent()) {
                found = found == null ? new ArrayList<>() : found;
                found.add(isInAddress(name, names) ? new Qualifier(name, Kind.SOME_STATE) : qualifier.get());
            }
        }
        return found == null ? NONE : new Qualifiers(found);
    }

    /** Also those that only their values show, as no list has every name. */
    public static Qualifiers among(Collection<String> names, UnaryOperator<String> valueOf, States states) {
        var found = among(names);
        var shown = new ArrayList<Qualifier>();
        for (var name : names) {
            if (saysNothing(name)) {
                var value = NonValues.unpadded(valueOf.apply(name));
                if (Currencies.isUnmistakable(value)) {
                    shown.add(new Qualifier(name, Kind.MAYBE_CURRENCY));
                }
                found.shownBy(name, valueOf, states).ifPresent(shown::add);
            }
        }
        return found.and(shown);
    }

    /** For a further column whose name says nothing. Beside the row's own state, a word such as {@code cancelled} is only a memo. */
    public Optional<Qualifier> shownBy(String name, UnaryOperator<String> valueOf, States states) {
        return Qualifier.shownBy(name, NonValues.unpadded(valueOf.apply(name)), states)
                .filter(shown -> shown.kind().isState()
                        ? filled(valueOf::apply, Kind.STATE).isEmpty()
                        : saysNothing(name));
    }

    /** Also those of a row's nested objects, under paths such as {@code details.currency}. */
    public Qualifiers andNested(Collection<String> paths, UnaryOperator<String> valueOf) {
        return paths.isEmpty()
                ? this
                : and(among(paths).all.stream()
                        .flatMap(field -> field.ifNestedWith(valueOf.apply(field.name())).stream())
                        .toList());
    }

    public Qualifiers and(List<Qualifier> more) {
        return more.isEmpty()
                ? this
                : new Qualifiers(Stream.concat(all.stream(), more.stream()).toList());
    }

    /** For a column that its file does not read. That may have the name of another sort of row's field, such as {@code kind}. */
    public static boolean saysNothingInFile(String name) {
        return saysNothing(name) || OWN.contains(name);
    }

    private static boolean saysNothing(String name) {
        return judge(name).saysNothing;
    }

    private static boolean isInAddress(String name, Collection<String> names) {
        return name.equalsIgnoreCase("state") && names.stream().anyMatch(OF_ADDRESS.asMatchPredicate());
    }

    private static Judged judge(String name) {
        var known = KNOWN.get(name);
        if (known != null) {
            return known;
        } else if (name.length() > MAX_NAME_CHARS) {
            return new Judged(Optional.empty(), true);
        } else if (KNOWN.size() >= MAX_KNOWN_NAMES) {
            KNOWN.clear();
        }
        return KNOWN.computeIfAbsent(name, Qualifiers::learn);
    }

    private static Judged learn(String name) {
        if (OWN.contains(name)) {
            return new Judged(Optional.empty(), false);
        }
        var qualifier = Qualifier.named(name);
        return new Judged(qualifier, qualifier.isEmpty() && !Qualifier.isOfAnotherThing(name));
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

    /** An outcome cannot be taken back, so none is booked that is still on its way. */
    void requireFinal(Fields row) {
        for (var column : all) {
            var text = column.kind().isState() ? valueOf(row, column) : "";
            if (!text.isEmpty() && States.isOnItsWay(column, text)) {
                throw new BadInput(
                        BadInput.shown(column.name()),
                        text,
                        "an outcome that is final. If it is, leave this field out");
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

    List<Qualifier> filled(Fields row, Kind kind) {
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
