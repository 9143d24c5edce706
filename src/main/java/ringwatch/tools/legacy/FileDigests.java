package ringwatch.tools.legacy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.tools.dataset.ReadOptions;
import ringwatch.tools.dataset.Table;

/** The names under which earlier releases remembered a file's chunks. They cover its bytes, its options and what its first rows show. */
final class FileDigests {
    private final Table table;
    private final String layout;

    /** Most readings are alike, and each costs a pass. */
    private final Map<String, String> known = new HashMap<>();

    FileDigests(Table table) {
        this.table = table;
        var header = table.header();
        layout = table.kind() + " " + header.separator() + header.places() + " "
                + (table.isHeaderMoved() ? "line " + header.line() + " " : "");
    }

    String ofThirdRelease(ReadOptions options) throws IOException {
        var sample = new Sample(table, options);
        if (table.kind().hasValues()) {
            table.passOverAll(sample::add);
        }
        return "2-"
                + digest(values(sample, options)
                        + options.quotes().map(Enum::name).orElse(""));
    }

    /** They had no option for quotes. */
    List<String> ofFirstTwoReleases(ReadOptions options, EarlierSpellings spellings) throws IOException {
        var digests = new ArrayList<String>();
        if (options.quotes().isEmpty()) {
            digests.add(digest(values(spellings.second(), options)));
            if (table.kind().hasValues() && spellings.first().isPresent()) {
                digests.add(digest(spellings.first().get().name()));
            }
        }
        return digests.stream().distinct().toList();
    }

    private String values(Sample sample, ReadOptions options) {
        return table.kind().hasValues() ? sample.name() + aboutValues(options) : " ";
    }

    private static String aboutValues(ReadOptions options) {
        boolean marked = options.decimalMark().isPresent();
        boolean ordered = options.dateOrder().isPresent();
        return marked || ordered || EarlierSpellings.hasLaterOnes(options)
                ? " " + marked + ordered + options.timeUnit().map(Enum::name).orElse("")
                        + options.roundTo().orElse(-1) + options.exactExponents()
                : "";
    }

    private String digest(String reading) throws IOException {
        var digest = known.get(reading);
        if (digest == null) {
            digest = table.file().sha256After("import 1 " + layout + reading + "\n");
            known.put(reading, digest);
        }
        return digest;
    }
}
