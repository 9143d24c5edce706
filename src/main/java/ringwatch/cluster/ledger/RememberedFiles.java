package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.ImportTrail;
import ringwatch.cluster.ledger.LedgerState.FileTrail;
import ringwatch.cluster.ledger.LedgerState.Seen;
import ringwatch.cluster.ledger.LedgerState.SeenFile;
import ringwatch.cluster.legacy.MadeUpFile;

/** What each checkpoint holds of the imported files, within a bound. The charges decide which are kept, so they are part of the format. */
final class RememberedFiles {
    /** Room for over 100,000 files. */
    private static final long MAX_BYTES = 16 << 20;

    /** Finding the oldest takes a sort, so many go at once. */
    private static final long BYTES_AFTER_FORGETTING = MAX_BYTES - MAX_BYTES / 16;

    private static final int DIGEST_BYTES = 128;

    /**
     * @param chunks those that are saved
     * @param savedThrough no chunk of format 5 or later lies above it, and nor does a beginning of format 7 or later
     */
    record File(BitSet chunks, long savedThrough, @Nullable ImportTrail trail) {
        static final File UNKNOWN = new File(new BitSet(), 0, null);

        File with(ImportTrail other) {
            return new File(chunks, savedThrough, other);
        }

        File savedThrough(long position) {
            return new File(chunks, position, trail);
        }

        private boolean isOpen() {
            return trail != null && trail.isOpen();
        }

        private long lastUse() {
            return trail == null ? savedThrough : Math.max(savedThrough, trail.began());
        }

        private @Nullable String dialect() {
            return trail == null ? null : trail.dialect();
        }

        private long bytes() {
            return bytesOfFile(chunks.length()) + (trail == null ? 0 : (long) Long.BYTES * trail.edges().length);
        }

        /** With its own copy of the dialect, and its digest once for its chunks and once for its trail. */
        private long bytesUntilFormat7() {
            var dialect = dialect();
            return bytes()
                    + (trail == null || chunks.isEmpty() ? 0 : DIGEST_BYTES)
                    + (dialect == null ? 0 : dialect.length());
        }
    }

    private record Dialect(String text, int files) {}

    private final Map<String, File> files = new TreeMap<>();
    private final Map<String, Dialect> dialects = new HashMap<>();
    private long bytes;
    private long bytesUntilFormat7;

    RememberedFiles(Seen seen) {
        seen.files().stream()
                .filter(file -> !MadeUpFile.isOne(file.digest()))
                .forEach(file ->
                        change(file.digest(), _ -> new File(BitSet.valueOf(file.chunks()), file.savedThrough(), null)));
        seen.madeUpFiles().forEach(made -> made.ifTrail((digest, trail) -> change(digest, file -> file.with(trail))));
        for (var stored : seen.trails()) {
            var trail = stored.dialect() == 0
                    ? stored.trail()
                    : stored.trail().in(seen.dialects().get(stored.dialect() - 1));
            change(stored.digest(), file -> file.with(trail));
        }
    }

    File of(String digest) {
        return files.getOrDefault(digest, File.UNKNOWN);
    }

    Optional<String> withOpenTrail() {
        return files.keySet().stream().filter(digest -> of(digest).isOpen()).findFirst();
    }

    void change(String digest, UnaryOperator<File> change) {
        var before = of(digest);
        var after = change.apply(before);
        if (files.containsKey(digest)) {
            charge(before, -1);
        }
        charge(after, 1);
        var shared = dialects.get(after.dialect());
        if (after.trail != null && shared != null) {
            after = after.with(after.trail.in(shared.text));
        }
        files.put(digest, after);
    }

    /** Before the oldest files made room. It is asked before a chunk is sent, so those that are under way can pass the bound a little. */
    boolean hadRoomFor(Chunk chunk) {
        var saved = of(chunk.fileDigest()).chunks;
        long growth = bytesOfFile(chunk.number() + 1) - (saved.isEmpty() ? 0 : bytesOfFile(saved.length()));
        return growth <= 0 || bytesUntilFormat7 + growth <= MAX_BYTES;
    }

    void forgetOldest() {
        if (bytes > MAX_BYTES) {
            var oldestFirst = files.entrySet().stream()
                    .sorted(Comparator.comparingLong(file -> file.getValue().lastUse()))
                    .map(Map.Entry::getKey)
                    .toList();
            for (int i = 0; bytes > BYTES_AFTER_FORGETTING && i < oldestFirst.size() - 1; i++) {
                charge(of(oldestFirst.get(i)), -1);
                files.remove(oldestFirst.get(i));
            }
        }
    }

    Seen state(List<BatchId> batches, boolean sharesDialects) {
        var seen = new ArrayList<SeenFile>(files.size());
        var trails = new ArrayList<FileTrail>(files.size());
        var numbers = new Object2IntLinkedOpenHashMap<String>();
        files.forEach((digest, file) -> {
            if (!file.chunks.isEmpty() || file.savedThrough > 0) {
                seen.add(new SeenFile(digest, file.chunks.toLongArray(), file.savedThrough));
            }
            var dialect = file.dialect();
            if (file.trail != null && sharesDialects && dialect != null) {
                numbers.putIfAbsent(dialect, numbers.size() + 1);
                trails.add(new FileTrail(digest, file.trail.in(null), numbers.getInt(dialect)));
            } else if (file.trail != null) {
                trails.add(new FileTrail(digest, file.trail, 0));
            }
        });
        return new Seen(batches, seen, trails, List.copyOf(numbers.keySet()));
    }

    private void charge(File file, int times) {
        bytes += times * file.bytes();
        bytesUntilFormat7 += times * file.bytesUntilFormat7();
        var text = file.dialect();
        if (text != null) {
            var before = dialects.getOrDefault(text, new Dialect(text, 0));
            int sharers = before.files + times;
            bytes += (long) (Integer.signum(sharers) - Integer.signum(before.files)) * text.length();
            dialects.compute(text, (_, _) -> sharers == 0 ? null : new Dialect(before.text, sharers));
        }
    }

    private static long bytesOfFile(int chunks) {
        return DIGEST_BYTES + (long) Math.ceilDiv(chunks, Long.SIZE) * Long.BYTES;
    }
}
