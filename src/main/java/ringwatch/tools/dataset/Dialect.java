package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * All that decides what a CSV file's bytes mean. A cluster stores it as JSON, so the names of its components, and of theirs,
 * must stay.
 *
 * @param stated those of the user's options that matter for this file
 * @param surplusCells how many empty cells every row has beyond its header's
 * @param unnamedColumns how many columns with values follow the last one that has a name
 * @param isClosed it accounts for every column. One of release 0.3.0 does not: that release went by the others' names and values
 */
public record Dialect(
        ReadOptions stated,
        char separator,
        long headerLine,
        int surplusCells,
        int unnamedColumns,
        Conventions conventions,
        boolean isClosed) {
    /**
     * For the cells that can be read two ways. Where one is empty, such cells are refused.
     *
     * @param isPointUsual with no mark, a point is a decimal point all the same
     * @param order of dates with slashes or dashes
     */
    public record Conventions(
            Optional<DecimalMark> mark,
            boolean isPointUsual,
            Optional<DateOrder> order,
            Optional<DateOrder> dottedOrder) {
        public Optional<DecimalMark> markOf(String amount) {
            return mark.or(() -> Optional.of(DecimalMark.POINT).filter(_ -> isPointUsual && amount.contains(".")));
        }
    }

    static Dialect fromJson(String json) {
        var tree = (ObjectNode) JsonMapper.shared().readTree(json);
        tree.remove("currencyPlaces");
        if (!tree.has("isClosed")) {
            tree.put("isClosed", false)
                    .put("unnamedColumns", 0)
                    .withObject("/stated/meanings")
                    .put("ignoresOthers", false)
                    .set("directions", JsonMapper.shared().valueToTree(Directions.NONE));
        }
        return JsonMapper.shared().treeToValue(tree, Dialect.class);
    }

    String toJson() {
        return JsonMapper.shared().valueToTree(this).toString();
    }

    Dialect with(int surplus, Conventions settled) {
        return new Dialect(stated, separator, headerLine, surplus, unnamedColumns, settled, isClosed);
    }

    /** As it is, but without the guesses of release 0.3.0. */
    Dialect closed() {
        return new Dialect(stated, separator, headerLine, surplusCells, unnamedColumns, conventions, true);
    }

    /** The options that give its rows today. Release 0.3.0 read no history's bank. */
    ReadOptions options() {
        return isClosed ? stated : stated.with(stated.meanings().over(Meanings.ignoring(Set.of("bank"))));
    }

    /** In words, for a person to check. */
    List<String> traits() {
        var traits = new ArrayList<String>();
        traits.add(separator == '\t' ? "separated by tabs" : "separated by '" + separator + "'");
        if (headerLine > 1) {
            traits.add("header on line " + headerLine);
        }
        if (surplusCells > 0) {
            traits.add("every row ends in a separator");
        }
        conventions
                .markOf(".")
                .ifPresent(mark -> traits.add(mark == DecimalMark.POINT ? "decimal point" : "decimal comma"));
        conventions.order.ifPresent(order -> traits.add(order == DateOrder.DMY ? "day/month/year" : "month/day/year"));
        conventions
                .dottedOrder
                .filter(_ -> !conventions.dottedOrder.equals(conventions.order))
                .ifPresent(order -> traits.add(order == DateOrder.DMY ? "day.month.year" : "month.day.year"));
        traits.addAll(stated.asArguments());
        return traits;
    }
}
