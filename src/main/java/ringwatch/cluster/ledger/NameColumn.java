package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;

/**
 * Names that have much in common, as the accounts of one bank do. Each is a shared stem with a few bytes filled in.
 *
 * @param fillings {@code width} bytes for each name
 */
record NameColumn(List<Stem> stems, NumberColumn stemNumbers, int width, byte[] fillings) {
    private static final int BATCH_NAMES = 32;

    /** Among so many names for each stem, nearly all stems occur. */
    private static final int NAMES_PER_COMMON_STEM = 8;

    /** A packed name with zeros where its serial part was. */
    record Stem(byte[] blank, Name.Serial serial) {
        void spell(byte[] fillings, int from, byte[] into, int at) {
            System.arraycopy(blank, 0, into, at, blank.length);
            System.arraycopy(fillings, from, into, at + serial.start(), serial.length());
            if (serial.apart() > 0) {
                into[at + serial.apart()] = fillings[from + serial.length()];
            }
        }
    }

    static NameColumn of(List<Name> names) {
        var serials = names.stream().map(Name::serial).toList();
        int width = serials.stream().mapToInt(Name.Serial::bytes).max().orElse(0);
        var stems = new ArrayList<Stem>();
        var numberOf = new HashMap<Name, Integer>();
        var numbers = new long[names.size()];
        var fillings = new byte[names.size() * width];
        for (int i = 0; i < names.size(); i++) {
            var serial = serials.get(i);
            var blank = names.get(i).packed().clone();
            serial.moveOut(blank, fillings, i * width);
            numbers[i] = numberOf.computeIfAbsent(new Name(blank), _ -> {
                stems.add(new Stem(blank, serial));
                return stems.size() - 1;
            });
        }
        return new NameColumn(stems, NumberColumn.of(numbers), width, fillings);
    }

    /** Of names that stand in rows of {@code perRow}, those of some rows. If it has many stems, it keeps only those that they need. */
    NameColumn select(int[] rows, int perRow) {
        var names = new int[rows.length * perRow];
        var selected = new byte[names.length * width];
        for (int i = 0, at = 0; i < rows.length; i++) {
            System.arraycopy(fillings, rows[i] * perRow * width, selected, at * width, perRow * width);
            for (int inRow = 0; inRow < perRow; inRow++) {
                names[at++] = rows[i] * perRow + inRow;
            }
        }
        if (stems.size() * NAMES_PER_COMMON_STEM <= names.length) {
            return new NameColumn(stems, stemNumbers.select(names), width, selected);
        }
        var kept = new ArrayList<Stem>();
        var numberOf = new int[stems.size()];
        var numbers = new long[names.length];
        for (int i = 0; i < names.length; i++) {
            int stem = (int) stemNumbers.get(names[i]);
            if (numberOf[stem] == 0) {
                kept.add(stems.get(stem));
                numberOf[stem] = kept.size();
            }
            numbers[i] = numberOf[stem] - 1L;
        }
        return new NameColumn(kept, NumberColumn.of(numbers), width, selected);
    }

    /** About. */
    int bytes() {
        int bytes = stemNumbers.bytes().length + fillings.length;
        for (var stem : stems) {
            bytes += stem.blank.length + Integer.BYTES;
        }
        return bytes;
    }

    Name get(int index) {
        var stem = stems.get((int) stemNumbers.get(index));
        var packed = stem.blank.clone();
        stem.serial.fillIn(packed, fillings, index * width);
        return new Name(packed);
    }

    /** Those of the first so many names that {@linkplain Name#mayEndInMixedUuid may be UUIDs in mixed case}. */
    BitSet mixedIds(int count) {
        var found = new BitSet(0);
        if (stems.stream().anyMatch(stem -> Name.hasRoomForOddUuid(stem.blank, 0, stem.blank.length))) {
            for (int i = 0; i < count; i++) {
                var packed = get(i).packed();
                found.set(i, Name.mayEndInMixedUuid(packed, 0, packed.length));
            }
        }
        return found;
    }

    /**
     * The keys of the first so many names, with no object made for any. It spells out a batch of them before it hashes one,
     * since a word that was just written in pieces is slow to read.
     */
    long[] keys(Keys keys, int count) {
        var known = stems.toArray(Stem[]::new);
        int stride = stems.stream().mapToInt(stem -> stem.blank.length).max().orElse(0);
        var spelled = new byte[BATCH_NAMES * stride];
        var lengths = new int[BATCH_NAMES];
        var all = new long[count];
        for (int first = 0; first < count; first += BATCH_NAMES) {
            int names = Math.min(BATCH_NAMES, count - first);
            for (int i = 0; i < names; i++) {
                var stem = known[(int) stemNumbers.get(first + i)];
                lengths[i] = stem.blank.length;
                stem.spell(fillings, (first + i) * width, spelled, i * stride);
            }
            for (int i = 0; i < names; i++) {
                all[first + i] = keys.key(spelled, i * stride, lengths[i]);
            }
        }
        return all;
    }
}
