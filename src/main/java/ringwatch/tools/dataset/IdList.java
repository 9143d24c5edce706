package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;

/** A CSV file that names transfers in its column {@code id}. */
public final class IdList {
    private IdList() {}

    /** Gives each id by its line. A row that cannot be read is a problem. */
    public static SequencedMap<Long, String> read(
            Path path, ReadOptions options, EventParser parser, int maxRows, Consumer<String> problems)
            throws IOException {
        var file = new DataFile(path);
        var ids = new LinkedHashMap<Long, String>();
        int read = 0;
        try (var rows = Table.alone(file, FileKind.IDS, options, parser).rows()) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                if (!row.isSkipped() && ++read > maxRows) {
                    throw new BadInput(path + " has over " + maxRows + " rows. Split it");
                } else if (!row.isSkipped()) {
                    try {
                        ids.put(row.line(), row.get("id").strip());
                    } catch (BadInput e) {
                        problems.accept(file.at(row.line()) + e.getMessage());
                    }
                }
            }
        }
        return ids;
    }
}
