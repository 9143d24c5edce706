package ringwatch.base.input;

import java.util.Optional;
import ringwatch.base.input.Qualifier.Kind;
import ringwatch.base.model.Transfer;

/**
 * What a node adds to a live transfer from format 5 on: the payee's country, from a field of another name. A resend still matches
 * a first copy that was read without it.
 */
public final class Inferences {
    private Inferences() {}

    /** Takes a row, and what the parser made of it. */
    public static Transfer addTo(Fields row, Transfer parsed) {
        if (parsed.payeeCountry() != null || row.qualifiers(States.LIVE).all().isEmpty()) {
            return parsed;
        }
        return country(row, Kind.BANKS_COUNTRY)
                .or(() -> country(row, Kind.PAYEES_COUNTRY))
                .map(country -> new Transfer(
                        parsed.id(),
                        parsed.payer(),
                        parsed.payee(),
                        parsed.amountMinor(),
                        parsed.timeMicros(),
                        parsed.stamped(),
                        country,
                        parsed.fingerprint(),
                        parsed.asRead().withInferredCountry()))
                .orElse(parsed);
    }

    /** An unknown value is passed over: a country is optional, and a refused payment would get no check at all. */
    private static Optional<String> country(Fields row, Kind kind) {
        Optional<String> country = Optional.empty();
        for (var field : row.qualifiers(States.LIVE).filled(row, kind)) {
            var text = Qualifiers.valueOf(row, field);
            var code = CountryCodes.meantBy(text);
            if (country.isEmpty()) {
                country = code;
            } else if (code.isPresent() && !code.equals(country)) {
                throw new BadInput(
                        BadInput.shown(field.name()), text, "one country for the payee. Give it as payee_country");
            }
        }
        return country;
    }
}
