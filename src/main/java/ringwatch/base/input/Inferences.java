package ringwatch.base.input;

import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.Qualifier.Kind;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;

/**
 * What a node adds to a live transfer from format 5 on: the payee's country from a field of another name, and which of a repeated
 * hour's two instants is meant. A resend still matches a first copy that was read without them.
 */
public record Inferences(ZoneId zone, LongSupplier nowMicros) {
    /** A payment that comes so near the later instant was made then, and not an hour before. */
    private static final long PROMPT_MICROS = TimeUnit.MINUTES.toMicros(10);

    /** Takes a row, and what the parser made of it. */
    public Transfer addTo(Fields row, Transfer parsed) {
        var country = parsed.payeeCountry() == null ? otherCountry(row) : null;
        long repeatMicros = parsed.stamped() ? 0 : repeatMicros(row, parsed);
        if (country == null && repeatMicros == 0) {
            return parsed;
        }
        boolean isLater = repeatMicros != 0
                && Math.abs(parsed.timeMicros() + repeatMicros - nowMicros.getAsLong()) <= PROMPT_MICROS;
        return new Transfer(
                parsed.id(),
                parsed.payer(),
                parsed.payee(),
                parsed.amountMinor(),
                parsed.timeMicros() + (isLater ? repeatMicros : 0),
                parsed.stamped(),
                country == null ? parsed.payeeCountry() : country,
                parsed.fingerprint(),
                parsed.asRead().with(new Reading.Leeway(isLater ? -repeatMicros : repeatMicros, country != null)));
    }

    /** How much later its clocks showed the same time again, or 0. */
    private long repeatMicros(Fields row, Transfer parsed) {
        if (zone.getRules().isFixedOffset() && !row.qualifiers().hasZone()) {
            return 0;
        }
        try {
            return row.qualifiers(States.LIVE).time(row, String.valueOf(row.get("time")), zone, Zones.Repeat.LATER)
                    - parsed.givenMicros();
        } catch (BadInput _) {
            return 0; // A zone of the row rules the later instant out.
        }
    }

    private static @Nullable String otherCountry(Fields row) {
        var qualifiers = row.qualifiers(States.LIVE);
        if (qualifiers.all().isEmpty()) {
            return null;
        }
        var ofBank = leaves(qualifiers.filled(row, Kind.BANKS_COUNTRY));
        String country = null;
        for (var field : ofBank.isEmpty() ? leaves(qualifiers.filled(row, Kind.PAYEES_COUNTRY)) : ofBank) {
            var text = Qualifiers.valueOf(row, field);
            var code = CountryCodes.meantBy(text).orElse(null);
            if (code == null || (country != null && !country.equals(code))) {
                throw new BadInput(
                        BadInput.shown(field.name()),
                        text,
                        "one country for the payee, as a code of ISO 3166. Give it as payee_country");
            }
            country = code;
        }
        return country;
    }

    /** An object gives way to its own field, such as {@code to_country.code}. */
    private static List<Qualifier> leaves(List<Qualifier> fields) {
        var parents = fields.stream()
                .map(it -> it.name().substring(0, Math.max(0, it.name().lastIndexOf('.'))))
                .collect(Collectors.toSet());
        return fields.stream().filter(it -> !parents.contains(it.name())).toList();
    }
}
