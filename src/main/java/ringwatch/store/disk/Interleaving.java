package ringwatch.store.disk;

import java.util.Arrays;
import java.util.NavigableMap;
import ringwatch.store.Facts.Visitor;

/** Passes a scan's facts on, with some others in their places among them. A key that both have comes once. For one thread. */
final class Interleaving implements Visitor {
    private final NavigableMap<byte[], byte[]> others;
    private final Visitor visitor;
    private boolean goesOn = true;

    /** It uses the map up. */
    Interleaving(NavigableMap<byte[], byte[]> others, Visitor visitor) {
        this.others = others;
        this.visitor = visitor;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
        while (goesOn && !others.isEmpty() && Arrays.compareUnsigned(others.firstKey(), key) < 0) {
            visitOther();
        }
        var newer = others.remove(key);
        goesOn = goesOn && visitor.visit(key, newer == null ? value : newer);
        return goesOn;
    }

    /** The scan has ended. */
    void finish() {
        while (goesOn && !others.isEmpty()) {
            visitOther();
        }
    }

    private void visitOther() {
        var other = others.pollFirstEntry();
        goesOn = visitor.visit(other.getKey(), other.getValue());
    }
}
