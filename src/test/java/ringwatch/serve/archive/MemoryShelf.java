package ringwatch.serve.archive;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.serve.shelf.Shelf;

/** An archive's files in memory, on a disk that can fill up. */
public final class MemoryShelf implements Shelf {
    public final TreeMap<String, byte[]> files = new TreeMap<>();

    /** If set, each write fails after so many of its bytes. A crash leaves the same. */
    public @Nullable IntUnaryOperator tears;

    public String place = "TO";

    public String claimed = "";

    public String mount = "disk";

    private String claimedMount = "";

    public MemoryShelf copy() {
        var copy = new MemoryShelf();
        copy.files.putAll(files);
        copy.place = place + " copy";
        copy.claimed = claimed;
        copy.mount = mount + " copy";
        copy.claimedMount = claimedMount;
        return copy;
    }

    @Override
    public String where() {
        return "TO";
    }

    @Override
    public String present(Mark mark) {
        return mark == Mark.PLACE ? place : mount;
    }

    @Override
    public String claimed(Mark mark) {
        return mark == Mark.PLACE ? claimed : claimedMount;
    }

    @Override
    public void claim(Mark mark) throws IOException {
        requireRoom();
        if (mark == Mark.PLACE) {
            claimed = place;
        } else {
            claimedMount = mount;
        }
    }

    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public List<String> list(String after, int most) {
        return files.tailMap(after, false).keySet().stream().limit(most).toList();
    }

    @Override
    public boolean prepare() {
        return files.isEmpty();
    }

    @Override
    public Closeable lock(Consumer<IOException> onLost) {
        return () -> {};
    }

    @Override
    public byte[] read(String name) throws IOException {
        if (!files.containsKey(name)) {
            throw new NoSuchFileException(name);
        }
        return files.get(name).clone();
    }

    @Override
    public InputStream open(String name) throws IOException {
        return new ByteArrayInputStream(read(name));
    }

    @Override
    public void write(String name, Content content) throws IOException {
        var bytes = new ByteArrayOutputStream();
        content.writeTo(bytes);
        create(name, bytes.toByteArray());
    }

    @Override
    public synchronized void create(String name, byte[] bytes) throws IOException {
        if (files.putIfAbsent(name, bytes) != null) {
            throw new FileAlreadyExistsException(name);
        }
    }

    @Override
    public void append(String name, long offset, byte[] bytes) throws IOException {
        int written = tears == null ? bytes.length : tears.applyAsInt(bytes.length);
        var file = Arrays.copyOf(files.getOrDefault(name, new byte[0]), (int) offset + written);
        System.arraycopy(bytes, 0, file, (int) offset, written);
        files.put(name, file);
        requireRoom();
    }

    @Override
    public void replace(String name, byte[] bytes) throws IOException {
        requireRoom();
        files.put(name, bytes);
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }

    private void requireRoom() throws IOException {
        if (tears != null) {
            throw new IOException("No space left on device");
        }
    }
}
