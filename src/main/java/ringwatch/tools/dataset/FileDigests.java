package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.security.DigestOutputStream;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Digests;

/**
 * The names under which a cluster remembers a file's chunks. They cover its bytes and all that decides what these mean.
 *
 * @param own under which chunks hold exactly the rows that this reading takes
 * @param others under which an earlier release, or a run with fewer options, saved the file, and may have refused other rows
 */
record FileDigests(String own, List<String> others) {
    /** With anything that makes a row valid or moves a chunk's boundary: raise it, and list the old one among the others. */
    private static final String READER = "2-";

    static FileDigests of(Table table, EarlierSpellings earlier) throws IOException {
        var layout = table.kind() + " " + table.header().separator()
                + table.header().sources() + " "
                + (table.layout().isHeaderMoved() ? "line " + table.header().line() + " " : "");
        var sample = new Sample(table);
        if (table.hasValues()) {
            table.passOverAll(sample::add);
        }
        var reading = layout + values(table, sample, table.options());
        if (table.quotes().isPresent()) {
            return new FileDigests(
                    READER + digest(table, reading + table.quotes().get()), List.of());
        }
        var digests = new HashMap<String, String>();
        var own = READER + digest(table, reading, digests);
        var others = new LinkedHashSet<String>();
        others.add(digest(table, layout + values(table, earlier.second(), table.options()), digests));
        if (table.hasValues() && earlier.first().isPresent()) {
            others.add(digest(table, layout + earlier.first().get().name(), digests));
        }
        // A sample names what an option says, so these are the digests of runs without it only if the first rows agree.
        for (var fewer : table.options().withFewerSpellings()) {
            others.add(digest(table, layout + values(table, earlier.second(), fewer), digests));
            others.add(READER + digest(table, layout + values(table, sample, fewer), digests));
        }
        others.remove(own);
        return new FileDigests(own, List.copyOf(others));
    }

    private static String values(Table table, Sample sample, ReadOptions options) {
        return table.hasValues() ? sample.name() + aboutValues(options) : " ";
    }

    private static String aboutValues(ReadOptions options) {
        boolean marked = options.decimalMark().isPresent();
        boolean ordered = options.dateOrder().isPresent();
        return marked || ordered || options.hasLaterOnes()
                ? " " + marked + ordered + options.timeUnit().map(Enum::name).orElse("")
                        + options.roundTo().orElse(-1) + options.exactExponents()
                : "";
    }

    /** Most readings are alike, and each costs a pass. */
    private static String digest(Table table, String reading, Map<String, String> known) throws IOException {
        if (!known.containsKey(reading)) {
            known.put(reading, digest(table, reading));
        }
        return requireNonNull(known.get(reading));
    }

    private static String digest(Table table, String reading) throws IOException {
        var digest = Digests.sha256();
        digest.update(("import 1 " + reading + "\n").getBytes(UTF_8));
        Files.copy(table.file().path(), new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return HexFormat.of().formatHex(digest.digest());
    }
}
