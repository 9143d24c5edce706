package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.List;

/**
 * The outcome of one of an audit's checks.
 *
 * @param extent how much was looked at
 * @param isWhole that was all that there is
 */
public record Finding(String claim, String extent, Faults faults, boolean isWhole) {
    public Finding(String claim, String extent, Faults faults) {
        this(claim, extent, faults, true);
    }

    static Finding ofSome(String claim, long checked, long all, String things, Faults faults) {
        return new Finding(claim, checked + " of " + all + " " + things, faults, checked >= all);
    }

    public boolean holds() {
        return faults.count() == 0;
    }

    List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add((!holds() ? "BROKEN  " : isWhole ? "ok      " : "partly  ") + claim + " (" + extent + ")"
                + (holds() ? "" : ": " + faults.count() + " faults"));
        faults.examples().forEach(example -> lines.add("          " + example));
        return lines;
    }
}
