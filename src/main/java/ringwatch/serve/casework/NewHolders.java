package ringwatch.serve.casework;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Rules;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.reference.Names;

/** Finds out whether some rows give an identifier so many holders that the paths through it turn weak. */
record NewHolders(Name identifier, Set<Name> customers) {
    /** An identifier that has too many already is left out, so its holders can come in any order. */
    static void count(Keys keys, Reads reads, List<Event> rows, long position, Consumer<List<Thing>> done) {
        var all = among(rows);
        reads.<NewHolders, Names>askAll(
                all,
                each -> keys.shard(each.identifier),
                each -> new Neighbours.NamesOf(Surroundings.Tie.HOLDERS, each.identifier, null, position),
                pages -> done.accept(IntStream.range(0, all.size())
                        .filter(i -> pages.get(i).names().size() <= Rules.MAX_HOLDERS)
                        .mapToObj(i -> all.get(i).addedTo(pages.get(i)))
                        .toList()));
    }

    private static List<NewHolders> among(List<Event> rows) {
        Map<Name, NewHolders> found = new LinkedHashMap<>();
        for (var row : rows) {
            if (row instanceof Event.Identifier link && !link.remove()) {
                found.computeIfAbsent(link.identifier(), name -> new NewHolders(name, new HashSet<>()))
                        .customers
                        .add(link.customer());
            }
        }
        return List.copyOf(found.values());
    }

    /** Former holders may fill the first page, which then does not tell. */
    private Thing addedTo(Names page) {
        var holders = new HashSet<>(page.names());
        boolean gains = holders.addAll(customers);
        return new Thing.Holders(identifier, gains && (holders.size() > Rules.MAX_HOLDERS || page.next() != null));
    }
}
