package ringwatch.serve.backup;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import ringwatch.base.files.Folders;
import ringwatch.base.model.Digests;

/** One shard of a backup: its parts, each behind its length, under gzip. */
record ShardFile(Path folder, int shard) {
    private static final int BUFFER_BYTES = 1 << 16;

    Path path() {
        return folder.resolve("shard-" + shard + ".gz");
    }

    /** Fails if it exists. */
    void create() throws IOException {
        Files.createFile(path(), Folders.privateIn(folder));
    }

    /** Walks the shard and forces the file to disk. Gives the file's digest. */
    byte[] write(Horizon horizon, Function<Cursor, Part> fetch) throws IOException {
        var digest = Digests.sha256();
        try (var file = new FileOutputStream(path().toFile());
                var zip = new QuickGzip(new DigestOutputStream(file, digest))) {
            var out = new DataOutputStream(zip);
            for (var cursor = Cursor.first(horizon, shard); cursor != null; ) {
                var part = fetch.apply(cursor);
                var bytes = Part.SEALED.seal(part);
                out.writeInt(bytes.length);
                out.write(bytes);
                cursor = part.next();
            }
            zip.finish();
            file.getChannel().force(true);
        }
        return digest.digest();
    }

    byte[] digest() throws IOException {
        var digest = Digests.sha256();
        try (var in = new DigestInputStream(Files.newInputStream(path()), digest)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        return digest.digest();
    }

    void read(Consumer<Part> reader) throws IOException {
        try (var file = Files.newInputStream(path());
                var in = new DataInputStream(new GZIPInputStream(file, BUFFER_BYTES))) {
            Part part;
            do {
                part = Part.SEALED.open(in.readNBytes(in.readInt())).orElseThrow(this::damaged);
                reader.accept(part);
            } while (part.next() != null);
        }
    }

    IOException damaged() {
        return new IOException("The backup is damaged: " + path() + " fails its checksum");
    }

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
