package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Where a column's text comes from: one cell of the row, or several pieces that are joined. */
record Source(List<Piece> pieces) {
    static final Source NONE = new Source(List.of());

    private static final Pattern PLUS_OUTSIDE_QUOTES = Pattern.compile("\\+(?=[^']*(?:'[^']*'[^']*)*$)");

    /** One part of the text. */
    sealed interface Piece {}

    /** It is {@code named} if the header gave its place, and not the user. */
    record Cell(int place, boolean named) implements Piece {
        String in(CsvLines.Line line) {
            return line.cell(place);
        }
    }

    record LineNumber() implements Piece {}

    record Text(String text) implements Piece {}

    /**
     * Reads a header's name, or else pieces between plus signs: names, {@code #3} for the third cell, {@code #line} and
     * {@code 'text'}. Gives {@link #NONE} if the header lacks one.
     *
     * @param names the header's, in their normal form
     */
    static Source of(String given, List<String> names) {
        int whole = names.indexOf(Header.normal(given));
        if (whole >= 0) {
            return of(new Cell(whole, true));
        }
        var pieces = new ArrayList<Piece>();
        for (var word : PLUS_OUTSIDE_QUOTES.split(given, -1)) {
            var piece = piece(word.strip(), names);
            if (piece.isEmpty()) {
                return NONE;
            }
            pieces.add(piece.get());
        }
        return new Source(List.copyOf(pieces));
    }

    static Source of(Piece piece) {
        return new Source(List.of(piece));
    }

    private static Optional<Piece> piece(String word, List<String> names) {
        int named = word.isEmpty() ? -1 : names.indexOf(Header.normal(word));
        if (named >= 0) {
            return Optional.of(new Cell(named, true));
        } else if (word.equals("#line")) {
            return Optional.of(new LineNumber());
        } else if (word.matches("#[1-9]\\d{0,3}") && Integer.parseInt(word.substring(1)) <= names.size()) {
            return Optional.of(new Cell(Integer.parseInt(word.substring(1)) - 1, false));
        }
        return word.matches("'[^']+'") ? Optional.of(new Text(word.substring(1, word.length() - 1))) : Optional.empty();
    }

    /** Whether the user gave one text for all rows. */
    boolean isFixed() {
        return !pieces.isEmpty() && pieces.stream().allMatch(Text.class::isInstance);
    }

    List<Cell> cells() {
        return pieces.stream()
                .filter(Cell.class::isInstance)
                .map(Cell.class::cast)
                .toList();
    }

    /** Empty if any piece is: a bank's id alone is no account. */
    String read(CsvLines.Line line, String joint) {
        var text = "";
        for (int i = 0; i < pieces.size(); i++) {
            var next = switch (pieces.get(i)) {
                case Cell cell -> cell.in(line);
                case LineNumber _ -> Long.toString(line.number());
                case Text fixed -> fixed.text;
            };
            if (pieces.size() == 1) {
                return next;
            } else if (next.isBlank()) {
                return "";
            }
            text = i == 0 ? next.strip() : text + joint + next.strip();
        }
        return text;
    }

    /** It is part of the digests of earlier releases, so for one cell it stays that cell's place. */
    @Override
    public String toString() {
        return pieces.isEmpty()
                ? "-1"
                : pieces.size() == 1 && pieces.getFirst() instanceof Cell cell
                        ? Integer.toString(cell.place)
                        : pieces.toString();
    }
}
