package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.Approvals.Entry;

/**
 * Requests in the order of their ranks, with an index for each way in which they are sought, so that no search passes over the
 * others. It never changes, so a query can take it along from the front loop.
 *
 * @param bytes what all of them are {@linkplain #bytesOf charged}
 */
record RequestList(PMap<String, Item> byId, PMap<Key, TreePMap<Long, Item>> byKey, long bytes) {
    static final RequestList EMPTY = new RequestList(HashTreePMap.empty(), HashTreePMap.empty(), 0);

    private static final Codec<ApprovalRequest> REQUEST = Codec.of(ApprovalRequest.class);

    /** About what its objects and its places in the indexes take. */
    private static final int BYTES_OF_EACH = 1 << 10;

    private static final int LARGE_BYTES = 16 << 10;

    record Item(long rank, Entry entry, int bytes) {}

    sealed interface Key {
        record All() implements Key {}

        record Large() implements Key {}

        /** The releases and outcomes of the transfer at a position. */
        record Transfer(long position) implements Key {}

        record Subject(Thing.Actions subject) implements Key {}

        record Person(String name) implements Key {}

        /** All that may repeat each other have the same. */
        record Wish(String who, Object about) implements Key {
            static Wish of(ApprovalRequest request) {
                var subject = request.subject();
                return new Wish(request.signature().who(), subject.isPresent() ? subject.get() : request.change());
            }
        }

        record BySession() implements Key {}

        record AskedWith(String tokenId) implements Key {}

        record Granting(String tokenHash) implements Key {}

        /** Those of the folder's token, by whether it is known which token that was. */
        record OfFolder(boolean isKnown) implements Key {}
    }

    /** It decides which batches are saved, so it is part of the format. */
    static int bytesOf(ApprovalRequest request) {
        return BYTES_OF_EACH + REQUEST.encode(request).length;
    }

    Optional<Entry> find(String id) {
        return Optional.ofNullable(byId.get(id)).map(Item::entry);
    }

    Collection<Item> items(Key key) {
        return ranked(key).values();
    }

    Stream<Entry> under(Key key) {
        return items(key).stream().map(Item::entry);
    }

    Stream<Entry> above(long rank) {
        return ranked(new Key.All()).tailMap(rank, false).values().stream().map(Item::entry);
    }

    /** It takes the place of any with its id. */
    RequestList with(long rank, Entry entry) {
        var rest = without(entry.request().id());
        var item = new Item(rank, entry, bytesOf(entry.request()));
        var keys = rest.byKey;
        for (var key : keysOf(item)) {
            keys = keys.plus(key, rest.ranked(key).plus(rank, item));
        }
        return new RequestList(rest.byId.plus(entry.request().id(), item), keys, rest.bytes + item.bytes);
    }

    RequestList without(String id) {
        var item = byId.get(id);
        if (item == null) {
            return this;
        }
        var keys = byKey;
        for (var key : keysOf(item)) {
            var left = ranked(key).minus(item.rank);
            keys = left.isEmpty() ? keys.minus(key) : keys.plus(key, left);
        }
        return new RequestList(byId.minus(id), keys, bytes - item.bytes);
    }

    /** With no more than the last few under a key. */
    RequestList withLast(int count, Key key) {
        var rest = this;
        while (rest.ranked(key).size() > count) {
            rest = rest.without(
                    rest.ranked(key).firstEntry().getValue().entry.request().id());
        }
        return rest;
    }

    private TreePMap<Long, Item> ranked(Key key) {
        var found = byKey.get(key);
        return found == null ? TreePMap.empty() : found;
    }

    private static List<Key> keysOf(Item item) {
        var request = item.entry.request();
        var asker = request.signature();
        var keys = new ArrayList<Key>(List.of(new Key.All(), new Key.Person(asker.person()), Key.Wish.of(request)));
        request.subject().map(Key.Subject::new).ifPresent(keys::add);
        request.grantedHash().map(Key.Granting::new).ifPresent(keys::add);
        Optional.ofNullable(asker.tokenId()).map(Key.AskedWith::new).ifPresent(keys::add);
        if (asker.isOfFolder()) {
            keys.add(new Key.OfFolder(!item.entry.folderTokenId().isEmpty()));
        }
        if (asker.bySession()) {
            keys.add(new Key.BySession());
        }
        if (item.bytes > LARGE_BYTES) {
            keys.add(new Key.Large());
        }
        if (request.change() instanceof Event.Acted(var action) && action.verb() == Action.Verb.RELEASE) {
            keys.add(new Key.Transfer(action.transferPosition()));
        } else if (request.change().event() instanceof Event.OutcomeTold(var outcome)) {
            keys.add(new Key.Transfer(outcome.transferPosition()));
        }
        return keys;
    }
}
