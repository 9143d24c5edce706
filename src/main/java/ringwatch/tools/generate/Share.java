package ringwatch.tools.generate;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * One of several clients' equal shares of some numbered pieces of work, which are dealt out in turn.
 *
 * @param number from 1
 */
public record Share(int number, int of) {
    public static final Share WHOLE = new Share(1, 1);

    /** Reads {@code k/n}. */
    public static final class Parser implements ITypeConverter<Share> {
        @Override
        public Share convert(String text) {
            if (text.matches("[1-9]\\d{0,3}/[1-9]\\d{0,3}")) {
                var numbers = text.split("/", -1);
                var share = new Share(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
                if (share.number <= share.of) {
                    return share;
                }
            }
            throw new TypeConversionException("'" + text + "' is not K/N with K from 1 to N, such as 2/4");
        }
    }

    /** The number of this share's piece in a round of dealing. */
    public long piece(long round) {
        return round * of + number - 1;
    }

    public boolean includes(long piece) {
        return piece % of == number - 1;
    }
}
