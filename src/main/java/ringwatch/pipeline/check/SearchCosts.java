package ringwatch.pipeline.check;

import java.util.Map;

/** What this node's costly searches mean for admission. Any thread may ask. */
public interface SearchCosts {
    /** By sender, the work of its costly searches since the last call, where an ordinary transfer causes 1. */
    Map<String, Integer> takeWork();

    /** Whether the transfer's search is a hard one. It then times out at any load. */
    boolean isHard(long position);

    /** Of how many transfers that holds. */
    int hardTransfers();
}
