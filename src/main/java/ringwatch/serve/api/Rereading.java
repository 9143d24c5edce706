package ringwatch.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.CountryCodes;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.NonValues;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.EarlierReadings;
import ringwatch.serve.iso.Transaction;

/**
 * A row as it may have been read before. That is never saved, and only compared with a transfer that stands. What its further
 * fields were taken for then is not known: each may have been passed over, or given the zone or the payee's country.
 *
 * @param lenient gives nothing for a row that no release took
 */
record Rereading(Fields row, Function<Fields, Optional<Transfer>> lenient) {
    private static final String COUNTRY = "payee_country";

    /** Empty if no release can have saved it. */
    Optional<Transfer> any() {
        return lenient.apply(row).or(() -> lenient.apply(bare()));
    }

    /** Takes the transfer that stands under a spelling of its id. */
    EarlierReadings of(Transfer first, long namedAt) {
        var further = row instanceof JsonRow json ? json.further() : null;
        var rows = further == null
                ? Stream.of(row)
                : Stream.of(row, inItsCurrency()).flatMap(each -> withZonesAmong(further.texts(), each));
        var country = further == null || givesCountry(further) ? null : first.payeeCountry();
        var later = rows.flatMap(each -> lenient.apply(each).stream())
                .map(it -> it.payeeCountry() == null && country != null ? it.inCountry(country) : it);
        return new EarlierReadings(
                lenient.apply(bare()).stream().map(it -> it.under(first.id())).toList(),
                later.map(it -> it.under(first.id())).toList(),
                namedAt,
                asFormat6Read(row).flatMap(lenient).stream()
                        .map(it -> it.under(first.id()))
                        .toList());
    }

    /** Empty if that is as it is read today. The lenient parser leaves out broken values. */
    static Optional<Fields> asFormat6Read(Fields row) {
        if (row instanceof Transaction transaction) {
            return transaction.withoutBranchCountry().map(Fields.class::cast);
        }
        try {
            return Optional.of(row)
                    .filter(_ -> Stream.of("time", "currency", COUNTRY, EventParser.TIME_ZONE, EventParser.RESEND_KEY)
                            .map(row::get)
                            .anyMatch(text -> text != null && NonValues.isBroken(text)));
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    private Fields bare() {
        return row instanceof JsonRow json ? json.ownFields().with(EventParser.TIME_ZONE, null) : row;
    }

    /** A payment in another currency is never the resend of one that stands. */
    private Fields inItsCurrency() {
        var own = ((JsonRow) row).ownFields();
        return name -> (name.equals("currency") ? row : own).get(name);
    }

    private static Stream<Fields> withZonesAmong(List<String> texts, Fields row) {
        return Stream.concat(Stream.of(row), texts.stream().map(text -> row.with(EventParser.TIME_ZONE, text)));
    }

    private static boolean givesCountry(FurtherFields further) {
        var given = further.givenFor(COUNTRY);
        return given != null && CountryCodes.isCode(given.value().text());
    }
}
