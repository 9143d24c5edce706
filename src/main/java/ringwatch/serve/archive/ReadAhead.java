package ringwatch.serve.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import ringwatch.serve.shelf.Shelf;

/** Gives files in their order. Where each is one block and costs a round trip, it has many under way. */
final class ReadAhead {
    private static final int SMALL_FILES_AT_ONCE = 16;

    private final Shelf shelf;
    private final Iterator<String> unasked;
    private final ArrayDeque<FutureTask<File>> asked = new ArrayDeque<>();

    record File(String name, byte[] content) {}

    ReadAhead(Shelf shelf, List<String> names) {
        this.shelf = shelf;
        this.unasked = names.iterator();
    }

    boolean hasNext() {
        return unasked.hasNext() || !asked.isEmpty();
    }

    File next() throws IOException {
        if (shelf.canAppend()) {
            return read(unasked.next());
        }
        while (unasked.hasNext() && asked.size() < SMALL_FILES_AT_ONCE) {
            var name = unasked.next();
            asked.add(new FutureTask<>(() -> read(name)));
            Thread.startVirtualThread(asked.getLast());
        }
        try {
            return asked.remove().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Reading the archive was interrupted", e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        }
    }

    private File read(String name) throws IOException {
        return new File(name, shelf.read(name));
    }
}
