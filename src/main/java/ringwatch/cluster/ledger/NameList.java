package ringwatch.cluster.ledger;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;

/** Names that may have little in common, one after another. */
record NameList(NumberColumn ends, byte[] packed) {
    static NameList of(List<Name> names) {
        var packed = new ByteArrayOutputStream();
        var ends = new long[names.size()];
        for (int i = 0; i < ends.length; i++) {
            packed.writeBytes(names.get(i).packed());
            ends[i] = packed.size();
        }
        return new NameList(NumberColumn.of(ends), packed.toByteArray());
    }

    long key(Keys keys, int index) {
        int from = index == 0 ? 0 : (int) ends.get(index - 1);
        return keys.key(packed, from, (int) ends.get(index) - from);
    }

    Name get(int index) {
        return new Name(Arrays.copyOfRange(packed, index == 0 ? 0 : (int) ends.get(index - 1), (int) ends.get(index)));
    }
}
