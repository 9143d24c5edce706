package ringwatch.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;
import ringwatch.dataset.ReadOptions;

/** How {@code import} and {@code submit} read CSV files. */
final class FileOptions {
    @Option(
            names = "--column",
            paramLabel = "COLUMN=HEADER",
            description = "Take a column from another header, as in payer=fromId. May be repeated.")
    private Map<String, String> columns = new LinkedHashMap<>();

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            description = "How to read 1.234 and 1,234 where the file does not show it.")
    private Optional<ReadOptions.DecimalMark> decimalMark = Optional.empty();

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            description = "How to read 01/02/2026 where the file does not show it.")
    private Optional<ReadOptions.DateOrder> dateOrder = Optional.empty();

    ReadOptions options() {
        return new ReadOptions(columns, decimalMark, dateOrder);
    }
}
