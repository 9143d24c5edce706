package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;

/**
 * Announced transfers have their rows, at consecutive places in the feed of decisions. A row is unpacked only for the node
 * that answers its sender and those that store it. It does not change once the ledger has given it out.
 */
public final class Rows implements Change {
    /** In a row's bits, the low ones have all its reasons, and those from here on mark the weak among them. It is stored. */
    private static final int FIRST_WEAK_BIT = 14;

    private static final List<List<Reason>> REASONS = IntStream.range(0, 1 << Reason.values().length)
            .mapToObj(bits -> Arrays.stream(Reason.values())
                    .filter(reason -> (bits & bitOf(reason)) != 0)
                    .toList())
            .toList();

    private final long firstNumber;
    private final int format;
    private final List<Block> blocks;
    private final LongArrayList positions;
    private final LongArrayList decidedAtMicros;
    private final IntArrayList reasons;

    Rows(long firstNumber, int format, int expected) {
        this.format = format;
        this.firstNumber = firstNumber;
        blocks = new ArrayList<>(expected);
        positions = new LongArrayList(expected);
        decidedAtMicros = new LongArrayList(expected);
        reasons = new IntArrayList(expected);
    }

    @SuppressWarnings("EnumOrdinal") // The order of the reasons is part of the stored format.
    static int bitOf(Reason reason) {
        return 1 << reason.ordinal();
    }

    static int bitsOf(Evidence finding) {
        return bitOf(finding.kind()) | (finding.weak() ? bitOf(finding.kind()) << FIRST_WEAK_BIT : 0);
    }

    static int bitsOfWeak(List<Reason> reasons) {
        return bitsOf(reasons) | bitsOf(reasons) << FIRST_WEAK_BIT;
    }

    static int all(int bits) {
        return bits & ((1 << FIRST_WEAK_BIT) - 1);
    }

    static int weak(int bits) {
        return bits >>> FIRST_WEAK_BIT;
    }

    private static int strong(int bits) {
        return all(bits) & ~weak(bits);
    }

    static int bitsOf(List<Reason> reasons) {
        int bits = 0;
        for (var reason : reasons) {
            bits |= bitOf(reason);
        }
        return bits;
    }

    static List<Reason> reasonsOf(int bits) {
        return REASONS.get(bits);
    }

    static Row row(Block block, long position, int reasons, long atMicros) {
        return Row.under(
                block.policy().rules(),
                block.id(position),
                position,
                reasonsOf(strong(reasons)),
                reasonsOf(weak(reasons)),
                atMicros);
    }

    /** The one in force when they were made. */
    public int format() {
        return format;
    }

    public int size() {
        return positions.size();
    }

    public long position(int i) {
        return positions.getLong(i);
    }

    /** Those that decide. */
    public List<Reason> reasons(int i) {
        var strong = reasonsOf(strong(reasons.getInt(i)));
        return Row.dependsOnRules(strong) ? get(i).row().reasons() : strong;
    }

    public boolean timedOut(int i) {
        return (reasons.getInt(i) & bitOf(Reason.TIMEOUT)) != 0;
    }

    /** Nearly all rows have no strong reason, and every node asks this of each. */
    public Decision decision(int i) {
        if (strong(reasons.getInt(i)) == 0) {
            return Decision.APPROVE;
        }
        var strong = reasonsOf(strong(reasons.getInt(i)));
        return Row.dependsOnRules(strong) ? get(i).row().decision() : Row.usualDecision(strong);
    }

    public long decidedAtMicros(int i) {
        return decidedAtMicros.getLong(i);
    }

    public long idKey(int i, Keys keys) {
        return blocks.get(i).idKey(position(i), keys);
    }

    public Decided get(int i) {
        return new Decided(firstNumber + i, row(blocks.get(i), position(i), reasons.getInt(i), decidedAtMicros(i)));
    }

    public List<Row> unpack() {
        return IntStream.range(0, size()).mapToObj(i -> get(i).row()).toList();
    }

    void add(Block block, long position, int reasonBits, long atMicros) {
        blocks.add(block);
        positions.add(position);
        reasons.add(reasonBits);
        decidedAtMicros.add(atMicros);
    }
}
