package ringwatch.cluster.legacy;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import ringwatch.base.model.ImportTrail;

/** Format 3 kept other numbers among the imported files' chunks, under names with a space, which no digest has. */
public record MadeUpFile(String name, long[] numbers) {
    private static final String TRAIL = "trail ";

    public static boolean isOne(String name) {
        return name.contains(" ");
    }

    /** Gives a file's digest and its trail. */
    public void ifTrail(BiConsumer<String, ImportTrail> then) {
        if (name.startsWith(TRAIL)) {
            then.accept(
                    name.substring(TRAIL.length()),
                    new ImportTrail(numbers[0], Arrays.copyOfRange(numbers, 1, numbers.length), null));
        }
    }

    /** It counts only beside the last position that it was stored with, since format 2 would carry it along unread. */
    public OptionalLong savedBeforeFormat3(long lastPosition) {
        return name.equals("old names") && numbers.length == 2 && numbers[1] == lastPosition
                ? OptionalLong.of(numbers[0])
                : OptionalLong.empty();
    }
}
