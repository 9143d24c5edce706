package ringwatch.tools.dataset;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.input.NonValues;

/** Refuses the names that a file's writer has visibly changed. Each would be saved as somebody else. */
final class NameCells {
    private static final List<String> COLUMNS =
            List.of("id", "payer", "payee", "account", "customer", "subject", "value");

    private record Change(Pattern form, String cure) {}

    private static final List<Change> CHANGES = List.of(
            new Change(
                    Pattern.compile("=\".*\"|'\\+?\\d[\\w .()/-]*'?|'\\p{Alpha}{2}\\d\\d[\\w ]{11,}'?"),
                    "the name alone: a spreadsheet's marks for text stand around it"),
            new Change(
                    Pattern.compile("\\+?\\d+[.,]0+|\\d{1,3}(?:,\\d{3}){1,20}(?:\\.0+)?"),
                    "its digits alone: a spreadsheet or a data frame has written it as a number, and may have changed them."
                            + " Export the column as text"),
            new Change(Pattern.compile("b'.*'"), "the name alone: Python has written it as bytes"),
            new Change(
                    Pattern.compile(
                            "\"[^\"]+\"|'[^']+'|[\u201c\u201e\u2018\u00ab][^\u201c\u201e\u2018\u00ab]+[\u201c\u201d\u2019\u00bb]"),
                    "the name alone, with no quotes around it, or no space before them"));

    private static final Set<String> ACCOUNTS = Set.of("payer", "payee", "account", "subject");

    private NameCells() {}

    static boolean isName(String column) {
        return COLUMNS.contains(column);
    }

    static boolean isAccount(String column) {
        return ACCOUNTS.contains(column);
    }

    /** Also looks at each part of {@code bank:branch:number}. A colon in an id or an identifier's value may be that of a time or a version. */
    static void requireUnchanged(String column, String cell) {
        if (column.equals("customer") && isPadded(cell)) {
            throw new BadInput(column, cell, "no spaces around it, with which it would be another customer");
        } else if (ACCOUNTS.contains(column) && isMissingInR(NonValues.unpadded(cell))) {
            throw Names.unnamed(column, cell);
        } else if (!mayBeChanged(cell)) {
            return;
        }
        int sides = column.equals("id") || column.equals("value")
                ? 1
                : column.equals("subject") && Names.isIdentifier(cell) ? 2 : -1;
        for (var change : CHANGES) {
            var form = change.form.asMatchPredicate();
            if (form.test(NonValues.unpadded(cell))
                    || Arrays.stream(cell.split(":", sides))
                            .map(NonValues::unpadded)
                            .anyMatch(form)) {
                throw new BadInput(column, cell, change.cure);
            }
        }
    }

    /** Whether a value that is joined from these cells is there. Once joined, a mark for none would pass for a name. */
    static boolean isPresent(String column, List<String> cells) {
        Predicate<String> isNone = switch (column) {
            case "id" -> NonValues::isMark;
            case "customer", "bank", "value" -> NonValues::isNoDetail;
            default -> NonValues::isNone;
        };
        for (var cell : cells) {
            if (isName(column) && NonValues.isRounded(cell)) {
                throw Names.unnamed(column, cell);
            }
        }
        return cells.stream().noneMatch(isNone);
    }

    /** What stands for no customer is absent, with any padding. */
    private static boolean isPadded(String cell) {
        return NonValues.unpadded(cell).length() < cell.length() && !NonValues.isNoDetail(cell);
    }

    /** As the first part of a name it may be Namibia. */
    private static boolean isMissingInR(String cell) {
        return cell.equals("NA") || cell.endsWith(":NA");
    }

    /** Spares nearly every row the patterns. */
    private static boolean mayBeChanged(String cell) {
        for (int i = 0; i < cell.length(); i++) {
            char c = cell.charAt(i);
            if (c == '\'' || c == '"' || c == ',' || c > '~') {
                return true;
            }
        }
        return cell.contains(".0");
    }
}
