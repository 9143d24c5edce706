package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static ringwatch.base.model.TextRule.FIELD_NAMES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.TextRule;
import ringwatch.serve.api.Declarations.Scope;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks the rule {@code field_names} as admins write it, in a call or in {@code fields.json}. {@link Declarations} applies it. */
public final class FieldNames {
    /** Every version of the rules holds them whole. */
    private static final int MAX_BYTES = 32 << 10;

    private static final int MAX_NAME_CHARS = 64;

    private static final JsonMapper STRICT = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private FieldNames() {}

    /** None if the folder has no such file. Throws {@link IllegalArgumentException} if it cannot be used. */
    public static TextRule in(ClusterFolder folder) {
        var file = folder.dir().resolve("fields.json");
        try {
            return new TextRule(FIELD_NAMES, checked(Files.readAllBytes(file)), 0, true);
        } catch (NoSuchFileException _) {
            return TextRule.NO_FIELD_NAMES;
        } catch (BadInput e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new IllegalArgumentException(file + " cannot be read: " + e, e);
        }
    }

    /** Gives them as compact JSON, or throws {@link BadInput}. */
    static String checked(String json) {
        return checked(json.getBytes(UTF_8));
    }

    private static String checked(byte[] json) {
        JsonNode names;
        try {
            names = STRICT.readTree(json);
        } catch (JacksonException e) {
            throw new BadInput(FIELD_NAMES + ": malformed: " + BadInput.shown(e.getOriginalMessage()));
        }
        var compact = names.toString();
        if (!names.isObject() || compact.getBytes(UTF_8).length > MAX_BYTES) {
            throw new BadInput(FIELD_NAMES, compact, "an object of up to 32 KiB, such as {\"memo\":null}");
        }
        names.forEachEntry(FieldNames::check);
        return compact;
    }

    private static void check(String name, JsonNode meaning) {
        var scopes = scopesOf(name);
        if (meaning.isObject() && !meaning.isEmpty()) {
            checkValues(name, meaning, scopes);
        } else if (meaning.isString()) {
            checkField(name, meaning.stringValue(), scopes);
        } else if (!meaning.isNull()) {
            throw refusal(name, meaning.toString(), "null, a field's name, or an object of values");
        }
    }

    /** A known field keeps its meaning, so no declaration may name one. */
    private static List<Scope> scopesOf(String name) {
        var named = Stream.of(Scope.values())
                .filter(scope -> name.startsWith(scope.prefix))
                .findAny();
        var path = name.substring(named.map(scope -> scope.prefix.length()).orElse(0));
        if (path.isBlank() || path.contains(":") || path.length() > MAX_NAME_CHARS || !isPrintable(path)) {
            throw new BadInput(
                    FIELD_NAMES,
                    name,
                    "a name of 1 to 64 printable characters with no colon, perhaps behind transfer: or outcome:");
        }
        var scopes = named.map(List::of).orElse(List.of(Scope.values()));
        var outermost = path.split("\\.", 2)[0];
        var free = scopes.stream()
                .filter(scope -> !scope.schema.has(outermost) && !outermost.equals(Schema.METADATA))
                .toList();
        if (!free.equals(scopes)) {
            var advice = free.isEmpty() ? "" : ". For the rows that lack it, write " + free.getFirst().prefix + path;
            throw new BadInput(FIELD_NAMES, name, "no field that is known already" + advice);
        }
        return scopes;
    }

    private static void checkValues(String name, JsonNode values, List<Scope> scopes) {
        var seen = new HashSet<String>();
        values.forEachEntry((value, meaning) -> {
            if (value.isEmpty()
                    || !value.equals(value.strip())
                    || !isPrintable(value)
                    || !seen.add(value.toLowerCase(Locale.ROOT))) {
                throw refusal(name, value, "each value once in any letter case, with no space around it");
            } else if (meaning.isString()
                    && meaning.stringValue().matches("\\w+=\\S.*")
                    && isPrintable(meaning.stringValue())) {
                checkField(name, meaning.stringValue().split("=", 2)[0], scopes);
            } else if (!meaning.isNull()) {
                throw refusal(name, meaning.toString(), "for each value null, or FIELD=VALUE");
            }
        });
    }

    private static void checkField(String name, String field, List<Scope> scopes) {
        var known = scopes.stream()
                .flatMap(scope -> scope.schema.fields().stream())
                .distinct()
                .toList();
        if (!known.contains(field)) {
            throw refusal(name, field, "null or one of " + String.join(", ", known));
        }
    }

    /** Also no longer than an error shows. */
    private static boolean isPrintable(String text) {
        return BadInput.shown(text).equals(text);
    }

    private static BadInput refusal(String name, String came, String expected) {
        return new BadInput(FIELD_NAMES + "." + name, came, expected);
    }
}
