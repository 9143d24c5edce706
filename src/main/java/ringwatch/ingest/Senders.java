package ringwatch.ingest;

import java.util.HashMap;
import java.util.Map;

/** What each sender has under way and has lately asked for, to tell a quiet one from a flood. Owned by the front loop. */
final class Senders {
    private static final class Sender {
        int underWay;
        long asked;
    }

    private final Map<String, Sender> byName = new HashMap<>();
    private long asked;

    void onAsked(String name, int transfers) {
        sender(name).asked += transfers;
        asked += transfers;
    }

    void addUnderWay(String name, int transfers) {
        sender(name).underWay += transfers;
    }

    /** It asks for less than half as much as the average sender, and holds less than half its share of the limit. */
    boolean isLight(String name, int transfers, double limit) {
        var own = sender(name);
        int halfShares = 2 * byName.size();
        return own.asked * halfShares < asked && (own.underWay == 0 || own.underWay + transfers <= limit / halfShares);
    }

    /** Halves what has been asked, so that it fades. */
    void age() {
        byName.values().forEach(sender -> sender.asked /= 2);
        byName.values().removeIf(sender -> sender.asked == 0 && sender.underWay == 0);
        asked = byName.values().stream().mapToLong(sender -> sender.asked).sum();
    }

    private Sender sender(String name) {
        return byName.computeIfAbsent(name, _ -> new Sender());
    }
}
