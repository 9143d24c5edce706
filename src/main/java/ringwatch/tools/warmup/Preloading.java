package ringwatch.tools.warmup;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Loads and verifies all the classes that some of ours can reach, and runs none of them. A rehearsal cannot take every rare path, and the
 * first check to take one held its loop for up to 300 ms, on all copies of a shard at once. See journal/a-flight-record.md.
 */
final class Preloading {
    private static final String OURS = "ringwatch.";

    private Preloading() {}

    /** It follows what our classes name, and of a library's only their nested classes. Returns the names. */
    static Set<String> loadAllBehind(Class<?> root) throws IOException, ClassNotFoundException {
        var loader = root.getClassLoader();
        var seen = new HashSet<>(List.of(root.getName()));
        var unread = new ArrayDeque<>(seen);
        while (!unread.isEmpty()) {
            var type = Class.forName(unread.remove(), false, loader);
            var _ = type.getDeclaredConstructors(); // Java verifies a class before it shows these.
            for (var name : namedBy(type)) {
                boolean isFollowed = type.getName().startsWith(OURS) || name.startsWith(type.getName() + "$");
                if (isFollowed && seen.add(name)) {
                    unread.add(name);
                }
            }
        }
        return seen;
    }

    private static List<String> namedBy(Class<?> type) throws IOException {
        var names = new ArrayList<String>();
        try (var file = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            for (var entry : ClassFile.of().parse(file.readAllBytes()).constantPool()) {
                if (entry instanceof ClassEntry named && named.asSymbol().isClassOrInterface()) {
                    names.add(named.asInternalName().replace('/', '.'));
                }
            }
        }
        return names;
    }
}
