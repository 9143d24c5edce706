package ringwatch.store;

import java.util.Arrays;
import java.util.List;

/**
 * A read from the disk into memory. Those that are made together take little longer than one. Any thread may make it at any later time, so it
 * changes nothing that its reader keeps.
 */
public interface Fetch {
    /** Begins the read. The result, which the same thread must run, waits for it. */
    Runnable begin();

    static void all(List<Fetch> fetches) {
        var begun = new Runnable[fetches.size()];
        Arrays.setAll(begun, i -> fetches.get(i).begin());
        for (var one : begun) {
            one.run();
        }
    }
}
