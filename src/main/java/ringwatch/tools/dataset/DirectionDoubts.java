package ringwatch.tools.dataset;

import static ringwatch.tools.dataset.SignedAmount.Mark.CR;
import static ringwatch.tools.dataset.SignedAmount.Mark.DR;
import static ringwatch.tools.dataset.SignedAmount.Mark.MINUS;
import static ringwatch.tools.dataset.SignedAmount.Mark.PLUS;
import static ringwatch.tools.dataset.SignedAmount.Mark.UNKNOWN;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.CsvLines.Line;
import ringwatch.tools.dataset.Directions.Minus;
import ringwatch.tools.dataset.SignedAmount.Mark;

/**
 * Watches a file for which no column gives the directions. An amount with no mark shows none by itself: it runs the other way
 * than those with one. So the whole file must bear out what the options say.
 */
final class DirectionDoubts {
    private static final String AS_WRITTEN = "If every row runs from payer to payee, give --minus invalid";

    /** A column's two values, in their order, if they are signs or begin as "credit" and "debit" do. */
    private static final Pattern TWO_DIRECTIONS = Pattern.compile("(?s)\\[(?:c.*, d.*|, [cd]r?|, [+-]|\\+, -)]");

    private final Header header;
    private final Optional<Minus> minus;

    /** The first amount with each, and its line. */
    private final Map<Mark, String> marks = new EnumMap<>(Mark.class);

    /** The values of each ignored column that has no more than two, by its place. */
    private final Map<Integer, Set<String>> ignored = new TreeMap<>();

    /** Two at most. */
    private final Set<String> payers = new HashSet<>();

    private DirectionDoubts(Header header, Optional<Minus> minus, List<Integer> ignoredPlaces) {
        this.header = header;
        this.minus = minus;
        ignoredPlaces.forEach(place -> ignored.put(place, new TreeSet<>()));
    }

    /** Empty if the file itself says who pays: by a column of directions, or by its own headers. */
    static Optional<DirectionDoubts> of(Table table, List<Integer> ignoredPlaces) {
        var directions = table.dialect().stated().meanings().directions();
        boolean mayBeStatement =
                directions.goBySign() || Stream.of("payer", "payee").anyMatch(table.header()::isPicked);
        return table.kind().hasValues()
                        && mayBeStatement
                        && table.directions().places().isEmpty()
                ? Optional.of(new DirectionDoubts(table.header(), directions.minus(), ignoredPlaces))
                : Optional.empty();
    }

    void learn(Line line) {
        var amount = header.sourceOf("amount").read(line, ":");
        SignedAmount.in(amount).ifPresent(signed -> {
            marks.computeIfAbsent(signed.mark(), _ -> "\"" + BadInput.shown(amount) + "\" on line " + line.number());
            if (payers.size() < 2) {
                payers.add(header.sourceOf("payer").read(line, ":").strip());
            }
            ignored.forEach(
                    (place, values) -> values.add(line.cell(place).strip().toLowerCase(Locale.ROOT)));
            ignored.values().removeIf(values -> values.size() > 2);
        });
    }

    /** Once it has learnt every row. */
    Optional<String> question() {
        if (minus.isEmpty()) {
            return firstOf(MINUS, DR, CR, PLUS, UNKNOWN)
                    .map(amount ->
                            "the amount " + amount + " shows that this may be a statement. If amounts with no mark"
                                    + " enter the payer's account and negative ones leave it, give --minus debit; for the"
                                    + " reverse, --minus credit. " + AS_WRITTEN)
                    .or(() -> aboutIgnoredColumn(payers.size() == 1).map(question -> question + ". " + AS_WRITTEN));
        } else if (minus.get() == Minus.INVALID) {
            return firstOf(DR, CR)
                    .or(() -> firstOf(UNKNOWN).filter(_ -> payers.size() == 1))
                    .map(amount -> "the amount " + amount + " is marked as in a statement, against --minus invalid");
        }
        return aboutMarks(minus.get()).or(() -> aboutIgnoredColumn(false).filter(_ -> marks.size() < 2));
    }

    private Optional<String> aboutMarks(Minus meaning) {
        if (marks.containsKey(UNKNOWN) && marks.size() > 1) {
            return firstOf(UNKNOWN)
                    .map(amount -> "the mark of the amount " + amount + " is not known, so neither is the direction"
                            + " of the others. Write it as a sign, DR or CR");
        }
        // Beside a minus, a plus is only another way to write no sign.
        var distinct = marks.keySet().stream().filter(mark -> mark != PLUS || !marks.containsKey(MINUS));
        var byDirection = new TreeMap<Boolean, Mark>();
        for (var mark : distinct.toList()) {
            var other = byDirection.put(mark.isCredit(meaning), mark);
            if (other != null) {
                return Optional.of("the amounts " + marks.get(other) + " and " + marks.get(mark) + " are marked"
                        + " differently, and would both be " + (mark.isCredit(meaning) ? "credits" : "debits")
                        + ". Check --minus: an amount with no mark is the opposite of a negative one");
            }
        }
        return Optional.empty();
    }

    /** One account in every row is how a statement looks, whatever its words are. */
    private Optional<String> aboutIgnoredColumn(boolean hasOneAccount) {
        return ignored.entrySet().stream()
                .filter(column -> column.getValue().size() == 2
                        && (hasOneAccount
                                || TWO_DIRECTIONS
                                        .matcher(column.getValue().toString())
                                        .matches()))
                .findFirst()
                .map(column -> "the ignored column " + BadInput.shown(header.referenceTo(column.getKey()))
                        + " has two values, and may say which way a statement's row runs. If it does, give"
                        + " --debit NAME=VALUE and --credit NAME=VALUE");
    }

    private Optional<String> firstOf(Mark... wanted) {
        return Stream.of(wanted)
                .flatMap(mark -> Stream.ofNullable(marks.get(mark)))
                .findFirst();
    }
}
