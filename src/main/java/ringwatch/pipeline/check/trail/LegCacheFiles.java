package ringwatch.pipeline.check.trail;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Sealed;
import ringwatch.store.Disk;

/**
 * Keeps for the next start the known legs, and which hubs are worth thinning. It goes round its files, and writes each anew if
 * it has changed. A file that is missing, damaged or another cluster's costs only speed. Owned by a loop that may wait for
 * the disk.
 */
public final class LegCacheFiles {
    private static final int FILES = 32;
    private static final int PAGES_PER_FILE = LegCache.PAGES / FILES;
    private static final long TURN_NANOS = Nanos.seconds(5);

    /** A cluster restored from a backup has the keys of the old one, and gives its later positions to other transfers. */
    record Content(String cluster, List<CachedLeg> legs) {}

    private static final Sealed<Content> LEGS = new Sealed<>(Content.class, 1);
    private static final Sealed<long[]> HUBS = new Sealed<>(long[].class, 1);
    private static final String HUBS_FILE = "thinned-hubs";

    private final Loop loop;
    private final Disk disk;
    private final String cluster;
    private final LegCache cache;
    private final DeadEnds deadEnds;
    private final long[] savedChanges = new long[FILES];
    private long[] savedHubs = {};
    private int turn;

    public LegCacheFiles(Loop loop, Disk disk, String cluster, RingCheck check) {
        this.loop = loop;
        this.disk = disk;
        this.cluster = cluster;
        this.cache = check.cache;
        this.deadEnds = check.deadEnds;
    }

    public void start() {
        IntStream.range(0, FILES).forEach(file -> loop.execute(() -> load(file)));
        loop.execute(() -> disk.read(HUBS_FILE).flatMap(HUBS::open).ifPresent(deadEnds::scan));
        loop.every(TURN_NANOS, () -> {
            saveHubs();
            save(turn);
            turn = (turn + 1) % FILES;
        });
    }

    private void load(int file) {
        disk.read(nameOf(file)).ifPresent(bytes -> {
            LEGS.open(bytes)
                    .filter(content -> content.cluster.equals(cluster))
                    .ifPresent(content -> cache.add(content.legs));
            // It may hold legs that have been forgotten since, and must not keep them.
            savedChanges[file] = -1;
        });
    }

    private void save(int file) {
        long changes = pagesOf(file).mapToLong(cache::changesOf).sum();
        if (changes != savedChanges[file]) {
            savedChanges[file] = changes;
            var legs = pagesOf(file).mapToObj(cache::page).flatMap(List::stream);
            disk.replace(nameOf(file), LEGS.seal(new Content(cluster, legs.toList())));
        }
    }

    private void saveHubs() {
        long[] hubs = deadEnds.hubs();
        if (hubs.length > 0 && !Arrays.equals(hubs, savedHubs)) {
            savedHubs = hubs;
            disk.replace(HUBS_FILE, HUBS.seal(hubs));
        }
    }

    private static IntStream pagesOf(int file) {
        return IntStream.range(file * PAGES_PER_FILE, (file + 1) * PAGES_PER_FILE);
    }

    private static String nameOf(int file) {
        return "known-legs-" + file;
    }
}
