package ringwatch.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.model.Name;
import ringwatch.serve.casework.Surroundings.Kind;
import ringwatch.serve.casework.Surroundings.Thing;

/** What a text that an analyst has typed may name. */
final class Readings {
    private static final List<String> IDENTIFIER_PREFIXES = List.of("", "phone:", "email:", "address:", "device:");
    private static final Pattern EMAIL_PHONE_OR_CASE =
            Pattern.compile("[^@]+@[^@.]+\\.[^@]+|[+(][-+()./\\d\\s]+|(ring|mule|flow)-\\p{XDigit}{32}|weak-\\d+");

    private Readings() {}

    /** Every way to read the text. A transfer's id may be the one that its bank knows it by. */
    static Stream<Thing> all(String text, List<String> banks) {
        var bankIds = banks.stream().flatMap(bank -> reading(Kind.TRANSFER, bank + ":" + text));
        var plain =
                Stream.of(Kind.TRANSFER, Kind.CASE, Kind.ACCOUNT, Kind.CUSTOMER).flatMap(kind -> reading(kind, text));
        return Stream.of(plain, bankIds, asIdentifier(text)).flatMap(things -> things);
    }

    static Stream<Thing> asIdentifier(String text) {
        return IDENTIFIER_PREFIXES.stream().flatMap(prefix -> reading(Kind.IDENTIFIER, prefix + text));
    }

    /** Nearly any text can be an account's id. One that names no known account, and has another thing's shape, is not taken for one. */
    static Optional<String> asNewAccount(String text) {
        try {
            return Optional.of(Names.account("id", text))
                    .filter(_ -> !Names.isIdentifier(text)
                            && !EMAIL_PHONE_OR_CASE.matcher(text.strip()).matches());
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    static Thing as(Kind kind, String text) {
        return new Thing(
                kind,
                Name.of(
                        switch (kind) {
                            case ACCOUNT -> Names.anyAccount("id", text);
                            case IDENTIFIER -> Names.anyIdentifier("id", text);
                            case TRANSFER, CASE, CUSTOMER -> text;
                        }));
    }

    private static Stream<Thing> reading(Kind kind, String text) {
        try {
            return Stream.of(as(kind, text));
        } catch (BadInput _) {
            return Stream.of();
        }
    }
}
