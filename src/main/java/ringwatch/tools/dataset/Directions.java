package ringwatch.tools.dataset;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a user says about the way in which a statement's rows run. Its {@code payer} is the statement's own account. So a debit
 * runs as it is written, and a credit from {@code payee} to {@code payer}.
 *
 * @param debits each is {@code COLUMN=VALUE}, as is each credit
 * @param minus what a negative amount is. One with no mark or a plus is then the opposite
 */
public record Directions(Set<String> debits, Set<String> credits, Optional<Minus> minus) {
    static final Directions NONE = new Directions(Set.of(), Set.of(), Optional.empty());

    /** What a negative amount is. */
    public enum Minus {
        DEBIT,
        CREDIT,
        /** The file is no statement, and every row runs as it is written. */
        INVALID
    }

    boolean goBySign() {
        return minus.filter(it -> it != Minus.INVALID).isPresent();
    }

    Stream<String> statements() {
        return Stream.concat(debits.stream(), credits.stream());
    }

    /** These, and what the earlier ones say of all else. */
    Directions over(Directions earlier) {
        return new Directions(
                Meanings.over(debits, earlier.debits, credits),
                Meanings.over(credits, earlier.credits, debits),
                minus.or(earlier::minus));
    }

    Directions narrowedTo(Header header) {
        return header.kind().hasValues()
                ? new Directions(Meanings.about(header, debits), Meanings.about(header, credits), minus)
                : NONE;
    }
}
