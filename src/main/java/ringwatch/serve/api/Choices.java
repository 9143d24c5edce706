package ringwatch.serve.api;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;

/** Reads and writes the constants of an enum as lower-case words. */
final class Choices {
    private Choices() {}

    static String label(Enum<?> choice) {
        return choice.name().toLowerCase(Locale.ROOT);
    }

    static <E extends Enum<E>> E one(String field, @Nullable String text, List<E> choices) {
        var accepted = "one of " + choices.stream().map(Choices::label).collect(Collectors.joining(", "));
        return choices.stream()
                .filter(choice -> label(choice).equals(text))
                .findFirst()
                .orElseThrow(
                        () -> text == null ? BadInput.missing(field, accepted) : new BadInput(field, text, accepted));
    }

    /** From a parameter that names some with commas between. Without it, all of them. */
    static <E extends Enum<E>> List<E> some(Call call, String parameter, List<E> choices) {
        var text = call.query(parameter);
        return text == null
                ? choices
                : Arrays.stream(text.split(",", -1))
                        .map(word -> one(parameter, word, choices))
                        .distinct()
                        .toList();
    }
}
