package ringwatch.serve.api;

import java.util.Currency;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.BadInput;
import ringwatch.serve.casework.OutcomeRules;

/** Looks in the further fields of a rejection or return for a sign that it undoes only a copy or a part. */
record UndoingFields(JsonRow row) {
    private static final Pattern TRUE = Pattern.compile("(?i)true|1|y(?:es)?");
    private static final Pattern REJECTED_AMOUNT =
            Pattern.compile("(?i)(?:reject(?:ed|ion)?.?am(?:oun)?t|am(?:oun)?t.?rejected)(?:\\.value|\\.amount)?$");

    /** A reason that says so, if a field tells of a duplicate as a message's {@code AddtlInf} can. */
    Optional<String> duplicate() {
        return row.leaves()
                .filter(field -> !ReturnFields.KNOWN.contains(field.getKey()))
                .filter(field -> OutcomeRules.tellsOfDuplicate(
                                TRUE.matcher(field.getValue()).matches() ? field.getKey() : field.getValue())
                        || field.getValue().equals("conflict"))
                .findFirst()
                .map(field -> "DUPL, which " + BadInput.shown(field.getKey()) + " gives,");
    }

    /** The least amount that a rejection states, or 0 if it states none. */
    long rejectedMinor(long amountMinor, Currency currency) {
        return row.leaves()
                .filter(field -> REJECTED_AMOUNT.matcher(field.getKey()).find())
                .map(Map.Entry::getValue)
                .filter(text -> !text.isBlank())
                .mapToLong(text -> Amounts.parse(text, currency))
                .reduce(amountMinor, (least, next) -> least == 0 ? next : Math.min(least, next));
    }
}
