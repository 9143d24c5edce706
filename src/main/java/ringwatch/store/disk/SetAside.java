package ringwatch.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.files.Folders;
import ringwatch.base.files.Volume;
import ringwatch.store.Disk;

/**
 * The files that a node no longer trusts. Those of the edges and of the facts each move into a numbered folder inside
 * their own, so either may be a volume by itself. Nothing that is set aside is ever overwritten.
 */
public final class SetAside {
    private static final String PREFIX = "aside-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9]{1,9}");

    private final GraphFolder graph;

    /** Is there while files move aside. */
    private final Path marker;

    public SetAside(GraphFolder graph) {
        this.graph = graph;
        marker = graph.root().resolve("moving-aside");
    }

    /** Leaves both stores empty, and gives the number under which their files now lie. */
    public int add() throws IOException {
        var earlier = numbers();
        int number = earlier.isEmpty() ? 1 : earlier.last() + 1;
        Folders.create(edges(number));
        Files.createFile(marker);
        Folders.force(graph.root());
        resume();
        return number;
    }

    /** Before the stores are opened: ends an {@link #add} that a crash has cut short. */
    public void resume() throws IOException {
        if (Files.notExists(marker)) {
            return;
        }
        var numbers = numbers();
        int number = numbers.isEmpty() ? 1 : numbers.last();
        moveFiles(graph.edges(), edges(number));
        moveFiles(graph.facts(), facts(number));
        Files.delete(marker);
        Folders.force(graph.root());
    }

    /** Into stores that are empty. After a crash in between, the next start finds them damaged. */
    public void putBack(int edges, int facts) throws IOException {
        moveFiles(facts(facts), graph.facts());
        moveFiles(edges(edges), graph.edges());
    }

    /** Empties both stores of what was only copied or linked there from these folders. Without its checkpoint, the rest is never trusted. */
    public void discardStores() throws IOException {
        for (var store : List.of(graph.edges(), graph.facts())) {
            for (var name : movable(store)) {
                Files.delete(store.resolve(name));
            }
            Folders.force(store);
        }
    }

    public Path edges(int number) {
        return graph.edges().resolve(PREFIX + number);
    }

    public Path facts(int number) {
        return graph.facts().resolve(PREFIX + number);
    }

    public SortedSet<Integer> numbers() throws IOException {
        var numbers = new TreeSet<Integer>();
        for (var folder : folders()) {
            numbers.add(Integer.parseInt(folder.getFileName().toString().substring(PREFIX.length())));
        }
        return numbers;
    }

    /** What the files take on each volume that has any. */
    public Map<Volume, Long> bytes(Function<Path, Volume> volumeOf) throws IOException {
        var bytes = new HashMap<Volume, Long>();
        for (var folder : folders()) {
            var volume = volumeOf.apply(Objects.requireNonNull(folder.getParent()));
            for (var name : new FolderDisk(folder).list()) {
                bytes.merge(volume, Files.size(folder.resolve(name)), Long::sum);
            }
        }
        return bytes;
    }

    public void deleteAll() throws IOException {
        for (var folder : folders()) {
            FileUtils.deleteFully(folder);
        }
    }

    private List<Path> folders() throws IOException {
        var found = new ArrayList<Path>();
        for (var store : List.of(graph.edges(), graph.facts())) {
            try (var entries = Files.list(Folders.create(store))) {
                entries.filter(entry ->
                                NAME.matcher(entry.getFileName().toString()).matches())
                        .forEach(found::add);
            }
        }
        return found;
    }

    private static void moveFiles(Path from, Path to) throws IOException {
        Folders.create(to);
        for (var name : movable(from)) {
            Files.move(from.resolve(name), to.resolve(name));
        }
        Folders.force(to);
        Folders.force(from);
    }

    private static List<String> movable(Path folder) {
        return new FolderDisk(folder)
                .list().stream()
                        .filter(name -> !name.startsWith(Disk.PARCEL_PREFIX))
                        .toList();
    }
}
