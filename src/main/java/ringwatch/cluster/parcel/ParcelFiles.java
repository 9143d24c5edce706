package ringwatch.cluster.parcel;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import ringwatch.base.files.Volume;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;

/** The parcels on one node's disk. One thread writes and deletes, and any may read. */
public final class ParcelFiles {
    /** It names itself, so that a file under another's name is not taken for that. */
    record Contents(Parcel parcel, List<Events.History> chunks) {}

    private static final Sealed<Contents> SEALED = new Sealed<>(Contents.class, 1);
    private static final Pattern NAME = Pattern.compile(Disk.PARCEL_PREFIX + "(\\d{1,18})-\\p{XDigit}+-\\d+");

    private final Disk disk;

    /** The index at which each file's parcel was born. */
    private final Map<String, Long> files = new ConcurrentSkipListMap<>();

    public ParcelFiles(Disk disk) {
        this.disk = disk;
        for (var name : disk.list()) {
            var parts = NAME.matcher(name);
            if (parts.matches()) {
                files.put(name, Long.parseLong(parts.group(1)));
            }
        }
    }

    public static String nameOf(Parcel parcel) {
        return Disk.PARCEL_PREFIX + parcel.bornIndex() + "-" + Long.toHexString(parcel.sender()) + "-"
                + parcel.number();
    }

    static byte[] seal(Parcel parcel, List<Events.History> chunks) {
        return SEALED.seal(new Contents(parcel, chunks));
    }

    /** For a restore, before the node has run. */
    public static void put(Disk disk, Parcel parcel, List<Events.History> chunks) {
        disk.replace(nameOf(parcel), seal(parcel, chunks));
    }

    /** Empty unless these are the sound bytes of this parcel. */
    public static Optional<List<Events.History>> open(Parcel parcel, byte[] sealed) {
        return SEALED.open(sealed).filter(found -> found.parcel.equals(parcel)).map(Contents::chunks);
    }

    boolean isEmpty() {
        return files.isEmpty();
    }

    /** Empty if the file is missing or damaged. */
    Optional<List<Events.History>> read(Parcel parcel) {
        return files.containsKey(nameOf(parcel))
                ? disk.read(nameOf(parcel)).flatMap(bytes -> open(parcel, bytes))
                : Optional.empty();
    }

    /** Reads it from the device, since a cached copy hides a rotten block. */
    boolean isSoundOnDevice(Parcel parcel) {
        var name = nameOf(parcel);
        try {
            return disk.read(name)
                    .map(cached -> disk.readUncached(name, 0, cached.length).toArray(ValueLayout.JAVA_BYTE))
                    .flatMap(bytes -> open(parcel, bytes))
                    .isPresent();
        } catch (Damaged _) {
            return false;
        }
    }

    /** Returns whether it is now on disk. A node stops at a write that fails, so it takes none when that is near. */
    boolean write(Parcel parcel, byte[] sealed) {
        if (disk.freeBytes() < Volume.RESERVE_BYTES / 2) {
            return false;
        }
        var name = nameOf(parcel);
        if (files.remove(name) != null) {
            disk.delete(name);
        }
        var file = disk.create(name);
        file.append(MemorySegment.ofArray(sealed));
        file.finish();
        files.put(name, parcel.bornIndex());
        return true;
    }

    /** The test gets each file's name, and the index at which its parcel was born. */
    void deleteIf(BiPredicate<String, Long> isNeedless) {
        files.forEach((name, bornIndex) -> {
            if (isNeedless.test(name, bornIndex)) {
                files.remove(name);
                disk.delete(name);
            }
        });
    }
}
