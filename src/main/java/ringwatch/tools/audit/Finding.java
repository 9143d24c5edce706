package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.List;

/**
 * The outcome of one of an audit's checks.
 *
 * @param extent how much was looked at
 */
public record Finding(String claim, String extent, Faults faults) {
    public boolean holds() {
        return faults.count() == 0;
    }

    List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add((holds() ? "ok      " : "BROKEN  ") + claim + " (" + extent + ")"
                + (holds() ? "" : ": " + faults.count() + " faults"));
        faults.examples().forEach(example -> lines.add("          " + example));
        return lines;
    }
}
