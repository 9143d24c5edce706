package ringwatch.cluster.ledger;

import java.util.ArrayList;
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
    /** A packed name with zeros where its serial part was. */
    record Stem(byte[] blank, Name.Serial serial) {}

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

    Name get(int index) {
        var stem = stems.get((int) stemNumbers.get(index));
        var packed = stem.blank.clone();
        stem.serial.fillIn(packed, fillings, index * width);
        return new Name(packed);
    }

    /** The keys of the first so many names, with no object made for any. */
    long[] keys(Keys keys, int count) {
        var scratch = stems.stream().map(stem -> new Name(stem.blank.clone())).toArray(Name[]::new);
        var serials = stems.stream().map(Stem::serial).toArray(Name.Serial[]::new);
        var all = new long[count];
        for (int i = 0; i < count; i++) {
            int number = (int) stemNumbers.get(i);
            serials[number].fillIn(scratch[number].packed(), fillings, i * width);
            all[i] = keys.key(scratch[number]);
        }
        return all;
    }
}
