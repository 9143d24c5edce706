package ringwatch.check.mule;

import ringwatch.model.Keys;
import ringwatch.model.Name;

/** Gives each name on a tape a number: the address of its note, which is never 0. Names that share a key are told apart. */
final class NameTable {
    private final Keys keys;
    private final Tape tape;

    /** A name whose key is taken stands under the next free one. */
    private final KeyMap addresses = new KeyMap();

    NameTable(Keys keys, Tape tape) {
        this.keys = keys;
        this.tape = tape;
    }

    /** 0 if the tape lacks it. */
    int find(Name name) {
        for (long slot = keys.key(name); ; slot++) {
            int address = addresses.get(slot);
            if (address == 0 || name(address).equals(name)) {
                return address;
            }
        }
    }

    int add(Name name) {
        int address = find(name);
        if (address == 0) {
            address = tape.append(new Note.Named(name));
            index(name, address);
        }
        return address;
    }

    Name name(int address) {
        return ((Note.Named) tape.at(address)).name();
    }

    long key(int address) {
        return keys.key(name(address));
    }

    void index(Name name, int address) {
        long slot = keys.key(name);
        while (addresses.get(slot) != 0) {
            slot++;
        }
        addresses.put(slot, address);
    }
}
