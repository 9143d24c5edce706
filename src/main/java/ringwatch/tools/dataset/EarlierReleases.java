package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.List;

/** Finds what the releases that stored no dialect have imported of a file. */
@FunctionalInterface
public interface EarlierReleases {
    /** For a cluster that none of them has written to. */
    EarlierReleases NONE = _ -> List.of();

    List<OtherReading> readingsOf(Table table) throws IOException;
}
