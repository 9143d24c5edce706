package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Digests;

/** A file of input, plain or {@code .gz}. It is read more than once, so it cannot be a pipe. */
public final class DataFile {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final List<String> GZIP_AND_ZIP_STARTS = List.of("\037\213", "PK\003\004");

    private final Path path;
    private final List<Object> version;
    private volatile long readBytes;

    /** Throws {@link BadInput} for a damaged archive, since only the checksum at its end vouches for any of its rows. */
    DataFile(Path path) throws IOException {
        if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString());
        }
        if (!Files.isRegularFile(path)) {
            throw new BadInput(path + " is a folder or a pipe, not a file");
        }
        this.path = path;
        version = currentVersion();
        if (isPacked()) {
            requireSound();
        } else {
            requireText();
        }
    }

    private DataFile(DataFile same) {
        path = same.path;
        version = same.version;
    }

    /** For a reading that is not to show in {@link #readBytes}. */
    DataFile copy() {
        return new DataFile(this);
    }

    /** Whether it was written to or replaced since this object was made. */
    boolean hasChanged() {
        try {
            return !version.equals(currentVersion());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Vouches that all readings so far have seen the same bytes. */
    void requireUnchanged() {
        if (hasChanged()) {
            throw new BadInput(path + " has changed while it was read. Run the command again");
        }
    }

    private List<Object> currentVersion() throws IOException {
        var now = Files.readAttributes(path, BasicFileAttributes.class);
        return Arrays.asList(now.fileKey(), now.size(), now.lastModifiedTime());
    }

    private boolean isPacked() {
        return path.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    private void requireSound() throws IOException {
        try (var stored = Files.newInputStream(path)) {
            try (var in = unpacked(stored)) {
                in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw new BadInput(path + " is no sound gzip file. None of it is used: " + reason(e));
            }
        }
    }

    private void requireText() throws IOException {
        try (var in = Files.newInputStream(path)) {
            var start = new String(in.readNBytes(Integer.BYTES), ISO_8859_1);
            if (GZIP_AND_ZIP_STARTS.stream().anyMatch(start::startsWith)) {
                throw new BadInput(path + " is packed. Unpack it, or give a gzip file a name that ends in .gz");
            }
        }
    }

    /** Unlike the JDK's stream, this one refuses bytes behind a member that do not start another. */
    private static InputStream unpacked(InputStream stored) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(stored, BUFFER_BYTES))
                .setDecompressConcatenated(true)
                .get();
    }

    /** Of a text and then the bytes on disk, in hex. */
    public String sha256After(String text) throws IOException {
        var digest = Digests.sha256();
        digest.update(text.getBytes(UTF_8));
        Files.copy(path, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return HexFormat.of().formatHex(digest.digest());
    }

    public Path path() {
        return path;
    }

    /** How far the latest reading has come, in the bytes on disk. */
    long readBytes() {
        return readBytes;
    }

    InputStream open() throws IOException {
        readBytes = 0;
        var stored = new FilterInputStream(Files.newInputStream(path)) {
            private long position;

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int read = super.read(into, offset, length);
                position += Math.max(read, 0);
                readBytes = position;
                return read;
            }
        };
        try {
            return isPacked() ? unpacked(stored) : stored;
        } catch (IOException e) {
            stored.close();
            throw unreadable(e);
        }
    }

    /** A problem's place, as compilers write it. */
    String at(long line) {
        return path + ":" + line + ": ";
    }

    BadInput unreadable(IOException cause) {
        return new BadInput(path + " cannot be read to its end: " + reason(cause));
    }

    private static String reason(IOException cause) {
        return cause instanceof EOFException ? "it is cut short" : String.valueOf(cause.getMessage());
    }
}
