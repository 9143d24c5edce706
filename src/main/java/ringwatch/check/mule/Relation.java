package ringwatch.check.mule;

import java.util.stream.IntStream;

/** Sets of positive numbers, each under an owner, chained newest first in one table. Nothing is ever taken out. */
final class Relation {
    private static final int NEWEST = 0;
    private static final int SIZE = -1;
    private static final int END = -1;

    /** Under an owner and an item stands the item before it. */
    private final KeyMap table = new KeyMap();

    boolean has(int owner, int item) {
        return table.get(KeyMap.pair(owner, item)) != 0;
    }

    /** The item must be new. */
    void add(int owner, int item) {
        int before = table.put(KeyMap.pair(owner, NEWEST), item);
        table.put(KeyMap.pair(owner, item), before == 0 ? END : before);
        table.add(KeyMap.pair(owner, SIZE), 1);
    }

    int size(int owner) {
        return table.get(KeyMap.pair(owner, SIZE));
    }

    /** Not positive if there is none. */
    int newest(int owner) {
        return table.get(KeyMap.pair(owner, NEWEST));
    }

    /** Not positive if there is none. */
    int before(int owner, int item) {
        return table.get(KeyMap.pair(owner, item));
    }

    IntStream items(int owner) {
        return IntStream.iterate(newest(owner), item -> item > 0, item -> before(owner, item));
    }
}
