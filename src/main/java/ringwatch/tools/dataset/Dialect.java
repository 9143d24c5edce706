package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that decides what a CSV file's bytes mean. A cluster stores it as JSON, so the names of its components, and of theirs,
 * must stay.
 *
 * @param stated those of the user's options that matter for this file
 * @param surplusCells how many empty cells every row has beyond its header's
 * @param currencyPlaces those of the unknown columns that hold nothing but units of money, counted from 0
 */
public record Dialect(
        ReadOptions stated,
        char separator,
        long headerLine,
        int surplusCells,
        List<Integer> currencyPlaces,
        Conventions conventions) {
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
        return JsonMapper.shared().readValue(json, Dialect.class);
    }

    String toJson() {
        return JsonMapper.shared().writeValueAsString(this);
    }

    Dialect with(int surplus, List<Integer> currencies, Conventions settled) {
        return new Dialect(stated, separator, headerLine, surplus, currencies, settled);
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
