package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.security.DigestOutputStream;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Digests;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;

/**
 * The names under which a cluster remembers a file's chunks. They cover its bytes and all that decides what these mean.
 *
 * @param own under which chunks hold exactly the rows that this reading takes
 * @param others under which an earlier release, or a run with no options, saved the file, and may have refused other rows
 */
record FileDigests(String own, List<String> others) {
    /** With anything that makes a row valid or moves a chunk's boundary: raise it, and list the old one among the others. */
    private static final String READER = "2-";

    private static final int SAMPLE_ROWS = 1000;

    static FileDigests of(Table table) throws IOException {
        var options = table.options();
        boolean hasValues = table.kind().columns().contains("amount");
        var layout = table.kind() + " " + table.header().separator()
                + table.header().sources() + " "
                + (table.layout().isHeaderMoved() ? "line " + table.header().line() + " " : "");
        var reading = layout + (hasValues ? spellings(table, false) + aboutValues(options) : " ");
        if (table.quotes().isPresent()) {
            return new FileDigests(
                    READER + digest(table, reading + table.quotes().get()), List.of());
        }
        var digest = digest(table, reading);
        var oldest = hasValues && !hasLaterOptions(options) ? layout + spellings(table, true) : reading;
        if (oldest.equals(reading)) {
            return new FileDigests(READER + digest, List.of(digest));
        }
        var oldestDigest = digest(table, oldest);
        return new FileDigests(READER + digest, List.of(digest, oldestDigest, READER + oldestDigest));
    }

    private static boolean hasLaterOptions(ReadOptions options) {
        return options.timeUnit().isPresent() || options.roundTo().isPresent() || options.exactExponents();
    }

    private static String aboutValues(ReadOptions options) {
        boolean marked = options.decimalMark().isPresent();
        boolean ordered = options.dateOrder().isPresent();
        return marked || ordered || hasLaterOptions(options)
                ? " " + marked + ordered + options.timeUnit().map(Enum::name).orElse("")
                        + options.roundTo().orElse(-1) + options.exactExponents()
                : "";
    }

    /** What the first rows show. Release 0.1.0 {@code readsOn} while a cell that reads both ways waits for one that does not. */
    private static String spellings(Table table, boolean readsOn) throws IOException {
        var marks = new Sample<DecimalMark>(table.options().decimalMark());
        var orders = new Sample<DateOrder>(table.options().dateOrder());
        try (var rows = table.rows()) {
            for (long i = 0; i < SAMPLE_ROWS || (readsOn && (marks.isOpen() || orders.isOpen())); i++) {
                var row = rows.next();
                if (row == null) {
                    break;
                } else if (row.fits()) {
                    var amount = row.cell("amount").strip();
                    boolean isUsual = table.header().separator() == ',' && amount.contains(".");
                    marks.add(AmountCells.shownBy(amount), AmountCells.readsBothWays(amount) && !isUsual);
                    orders.add(TimeCells.shownBy(row.cell("time")), TimeCells.readsBothWays(row.cell("time")));
                }
            }
        } catch (BadInput _) {
            // The reading that counts stops at the same place, and says why after the rows before it.
        }
        return marks.name() + " " + orders.name();
    }

    private static String digest(Table table, String reading) throws IOException {
        var digest = Digests.sha256();
        digest.update(("import 1 " + reading + "\n").getBytes(UTF_8));
        Files.copy(table.file().path(), new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return HexFormat.of().formatHex(digest.digest());
    }

    private static final class Sample<C extends Enum<C>> {
        private final Optional<C> stated;
        private final Set<C> shown = new HashSet<>();
        private boolean isNeeded;

        Sample(Optional<C> stated) {
            this.stated = stated;
        }

        void add(Optional<C> convention, boolean readsBothWays) {
            convention.ifPresent(shown::add);
            isNeeded |= readsBothWays;
        }

        boolean isOpen() {
            return isNeeded && stated.isEmpty() && shown.isEmpty();
        }

        String name() {
            return stated.or(() -> shown.size() == 1 ? shown.stream().findAny() : Optional.empty())
                    .map(Enum::name)
                    .orElse("");
        }
    }
}
