package ringwatch.serve.backup;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Digests;
import ringwatch.base.wire.Zstandard;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;

/**
 * One shard of a backup: its parts, each behind its length. They lie under Zstandard, and are encrypted for this backup and name
 * alone. Without a key they lie under gzip, as the releases before 0.4.0 need them, and only a digest vouches for them.
 */
record ShardFile(Shelf shelf, Vault vault, String backupId, int shard) {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int LEVEL = 1;

    /** Walks the shard and forces the file to disk. Gives the digest of a plain file, and else no bytes. */
    byte[] write(Horizon horizon, Function<Cursor, CompletableFuture<PackedPart>> fetch) throws IOException {
        var digest = Digests.sha256();
        shelf.write(name(), file -> {
            try (var out = vault.encrypts()
                    ? vault.encrypting(file, purpose())
                    : new QuickGzip(new DigestOutputStream(file, digest))) {
                for (var coming = fetch.apply(Cursor.first(horizon, shard)); coming != null; ) {
                    var part = coming.join();
                    coming = part.next() == null ? null : fetch.apply(part.next());
                    var bytes = ByteBuffer.allocate(Integer.BYTES + part.sealedPart().length)
                            .putInt(part.sealedPart().length)
                            .put(part.sealedPart())
                            .array();
                    // Frames in a row read as one stream.
                    out.write(vault.encrypts() ? Zstandard.compress(bytes, LEVEL, 0) : bytes);
                }
            }
        });
        return vault.encrypts() ? new byte[0] : digest.digest();
    }

    /** Reads every byte, and gives their number. */
    long verify(byte[] expectedDigest) throws IOException {
        var digest = Digests.sha256();
        try (var file = open()) {
            var content = vault.encrypts() ? vault.decrypting(file, purpose()) : new DigestInputStream(file, digest);
            try {
                content.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw damaged("fails its checksum", e);
            }
            if (!vault.encrypts() && !Arrays.equals(digest.digest(), expectedDigest)) {
                throw damaged("fails its checksum", null);
            }
            return file.bytes;
        }
    }

    void read(Consumer<Part> reader) throws IOException {
        try (var file = open();
                var in = new DataInputStream(
                        vault.encrypts()
                                ? new ZstdInputStreamNoFinalizer(vault.decrypting(file, purpose()))
                                : new GZIPInputStream(file, BUFFER_BYTES))) {
            Part part;
            do {
                part = Part.SEALED
                        .open(in.readNBytes(in.readInt()))
                        .orElseThrow(() -> damaged("fails its checksum", null));
                reader.accept(part);
            } while (part.next() != null);
        }
    }

    private String name() {
        return "shard-" + shard + (vault.encrypts() ? ".enc" : ".gz");
    }

    private String purpose() {
        return backupId + "/" + name();
    }

    private Source open() throws IOException {
        try {
            return new Source(shelf.open(name()));
        } catch (NoSuchFileException e) {
            throw damaged("is missing", e);
        }
    }

    private IOException damaged(String how, @Nullable Throwable cause) {
        return new IOException("The backup is damaged: " + shelf.where() + "/" + name() + " " + how, cause);
    }

    /** Counts the bytes. Its own failures are unchecked, so that an unreachable file does not pass for a damaged one. */
    private static final class Source extends FilterInputStream {
        long bytes;

        Source(InputStream file) {
            super(file);
        }

        @Override
        public int read() {
            var one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }

        @Override
        public int read(byte[] into, int offset, int most) {
            try {
                int count = in.read(into, offset, most);
                bytes += Math.max(0, count);
                return count;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
