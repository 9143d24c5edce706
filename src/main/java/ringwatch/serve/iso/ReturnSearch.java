package ringwatch.serve.iso;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.Sought;

/**
 * Looks for the payment whose return a status is about. Some schemes name the return there, and others the payment.
 *
 * @param ofReturn the aliases that the return may have, which are the same in every id space
 * @param ofPayment empty if it has none of the payment's ids
 */
record ReturnSearch(List<Name> ofReturn, Optional<Sought> ofPayment, Original original, IdSpaces spaces)
        implements Sought {
    @Override
    public List<Name> ids() {
        return Stream.concat(ofReturn.stream(), ofPayment.stream().flatMap(it -> it.ids().stream()))
                .toList();
    }

    @Override
    public Choice among(List<Transfer> known, Map<Name, List<Name>> aliases) {
        var withThatReturn = ledToBy(ofReturn, known, aliases).stream()
                .filter(it -> spaces.prefixes().stream().anyMatch(it.id().toString()::startsWith))
                .toList();
        if (!withThatReturn.isEmpty()) {
            return OriginalSearch.choose(withThatReturn, true, original::differenceFromReturned, _ -> true);
        }
        var byItsIds = ledToBy(ofPayment.map(Sought::ids).orElse(List.of()), known, aliases);
        return byItsIds.isEmpty()
                ? Choice.None.UNKNOWN
                : ofPayment.orElseThrow().among(byItsIds, aliases);
    }

    private static List<Transfer> ledToBy(List<Name> names, List<Transfer> known, Map<Name, List<Name>> aliases) {
        return known.stream()
                .filter(it -> names.stream()
                        .anyMatch(name -> name.equals(it.id())
                                || aliases.getOrDefault(name, List.of()).contains(it.id())))
                .toList();
    }
}
