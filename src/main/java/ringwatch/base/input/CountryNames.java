package ringwatch.base.input;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Countries' codes of three letters, and their English names in ISO 3166 and CLDR. */
final class CountryNames {
    private static final int MAX_CHARS = 100;
    private static final Pattern MARKS = Pattern.compile("[\\p{M}.'’]");
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+|&");
    private static final Map<String, String> IN_FULL = Map.of("&", "AND", "ST", "SAINT");
    private static final Map<List<String>, Set<String>> CODES = new HashMap<>();

    static {
        var iso = read("iso-codes-4.15.0/iso_3166-1.json");
        for (var country : iso.path("3166-1")) {
            for (var field : List.of("alpha_3", "name", "official_name", "common_name")) {
                if (country.has(field)) {
                    add(country.path(field).asString(), country.path("alpha_2").asString());
                }
            }
        }
        var cldr = read("cldr-49.0.0/territories.json").at("/main/en/localeDisplayNames/territories");
        cldr.forEachEntry((key, name) -> add(name.asString(), key.substring(0, 2))); // As in TR-alt-variant.
        for (var code : Locale.getISOCountries()) {
            add(Locale.of("", code).getDisplayCountry(Locale.ENGLISH), code);
        }
    }

    private CountryNames() {}

    /** Empty unless the name fits exactly one country. */
    static Optional<String> codeOf(String name) {
        var codes = name.length() > MAX_CHARS ? null : CODES.get(words(name));
        return codes != null && codes.size() == 1 ? codes.stream().findAny() : Optional.empty();
    }

    private static JsonNode read(String resource) {
        return JsonMapper.shared().readTree(CountryNames.class.getResourceAsStream(resource));
    }

    private static void add(String name, String code) {
        // CLDR also names regions that are no countries.
        if (CountryCodes.startsAt(code, 0)) {
            CODES.computeIfAbsent(words(name), _ -> new HashSet<>()).add(code);
        }
    }

    /** Sorted, since ISO 3166 writes "Korea, Republic of". */
    private static List<String> words(String name) {
        var plain =
                MARKS.matcher(Normalizer.normalize(name, Normalizer.Form.NFD)).replaceAll("");
        return WORD.matcher(plain.toUpperCase(Locale.ROOT))
                .results()
                .map(word -> IN_FULL.getOrDefault(word.group(), word.group()))
                .filter(word -> !word.equals("THE"))
                .sorted()
                .toList();
    }
}
