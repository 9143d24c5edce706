package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.files.Folders;

/**
 * Keeps an operator's word that a node is lost for later starts, until that node is back. An old disk may bring back a word that has
 * ended, so the {@link GuardRule} believes only one that every node has kept. Each is an empty file, which a full disk can delete.
 * Any thread may call, and one stores.
 */
final class Losses {
    private static final Logger LOG = LoggerFactory.getLogger(Losses.class);

    private final Path folder;
    private final Set<Integer> kept = new ConcurrentSkipListSet<>();

    /** All that a start might find, from before a file is made until its deletion is synced. */
    private final Set<Integer> onDisk = new ConcurrentSkipListSet<>();

    Losses(Path folder) throws IOException {
        this.folder = folder;
        LogFolder.list(folder).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches("[0-9]{1,9}"))
                .forEach(name -> onDisk.add(Integer.valueOf(name)));
        kept.addAll(onDisk);
    }

    void keep(int node) {
        kept.add(node);
    }

    List<Integer> kept() {
        return List.copyOf(kept);
    }

    void onHeard(int node) {
        kept.remove(node);
    }

    /** Before a node's guard is answered, since that may let it acknowledge entries. It asks again. */
    synchronized void onAsked(int node) throws RaftException {
        onHeard(node);
        if (onDisk.contains(node)) {
            throw new RaftException("This node's disk still says that node " + node + " is lost");
        }
    }

    /** Under other seats a node can pass the guard without asking this member. */
    void onSeatsMoving() {
        kept.clear();
    }

    void store() throws IOException {
        for (int node : List.copyOf(onDisk)) {
            if (!kept.contains(node)) {
                if (Files.isDirectory(folder)) {
                    Files.deleteIfExists(fileOf(node));
                    Folders.force(folder);
                }
                onDisk.remove(node);
            }
        }
        kept.stream().filter(this::beginStoring).forEach(this::create);
    }

    private synchronized boolean beginStoring(int node) {
        return kept.contains(node) && onDisk.add(node);
    }

    private void create(int node) {
        try {
            Folders.create(folder);
            Files.write(fileOf(node), new byte[0]);
            Folders.force(folder);
        } catch (IOException e) {
            LOG.warn("Cannot store that node {} is lost, so a later start may wait for it: {}", node, e.toString());
        }
    }

    private Path fileOf(int node) {
        return folder.resolve(Integer.toString(node));
    }
}
