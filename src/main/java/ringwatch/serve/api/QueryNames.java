package ringwatch.serve.api;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import ringwatch.base.input.BadInput;
import tools.jackson.databind.JsonNode;

/**
 * The parameters that a call's query may have, as {@code openapi.json} lists them.
 *
 * @param isOpen whether it takes any others too, which the description says by a parameter that is an object
 */
record QueryNames(List<String> known, boolean isOpen) {
    /** @param parameters the call's, of every place */
    static QueryNames of(List<JsonNode> parameters) {
        var inQuery = parameters.stream()
                .filter(parameter -> parameter.required("in").asString().equals("query"))
                .toList();
        return new QueryNames(
                inQuery.stream().map(it -> it.required("name").asString()).toList(),
                inQuery.stream()
                        .anyMatch(it -> it.at("/schema/type").asString("").equals("object")));
    }

    /** Throws {@link BadInput} if the call's handler would pass over a part of its query. */
    void require(Call call) {
        if (isOpen || call.request().query() == null) {
            return;
        }
        var given = call.wholeQuery().entries().stream().map(Map.Entry::getKey).toList();
        var unknown = given.stream()
                .filter(name -> !known.contains(name) && !call.defersToQuery(name))
                .distinct()
                .toList();
        if (!unknown.isEmpty()) {
            throw new BadInput(unknown.stream().map(BadInput::shown).collect(Collectors.joining(", "))
                    + (unknown.size() > 1 ? ": unknown parameters" : ": unknown parameter")
                    + ", expected " + (known.isEmpty() ? "none" : String.join(", ", known)));
        }
        var seen = new HashSet<String>();
        for (var name : given) {
            if (!seen.add(name)) {
                throw new BadInput(name + ": given twice, expected once");
            }
        }
    }
}
