package ringwatch.check.mule;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import ringwatch.model.Name;

/** Lists of names, by name. A list only grows, so what {@link #get} gave can be read later with no lock and no copy. */
final class NameLists {
    /** A longer list may hold a name twice. */
    private static final int MAX_SEARCHED = 16;

    private static final class Growing {
        Name[] names = new Name[1];
        int size;
    }

    private final Map<Name, Growing> lists = new Object2ObjectOpenHashMap<>();

    boolean has(Name owner) {
        return lists.containsKey(owner);
    }

    List<Name> get(Name owner) {
        var list = lists.get(owner);
        return list == null ? List.of() : Arrays.asList(list.names).subList(0, list.size);
    }

    void add(Name owner, Name name) {
        var list = lists.computeIfAbsent(owner, _ -> new Growing());
        if (list.size <= MAX_SEARCHED && get(owner).contains(name)) {
            return;
        }
        if (list.size == list.names.length) {
            list.names = Arrays.copyOf(list.names, 2 * list.size);
        }
        list.names[list.size++] = name;
    }
}
