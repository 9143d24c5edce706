package ringwatch.check.mule;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A filter's crowds, and which of them are live: perhaps a step from a mule, at some position. */
final class Crowds {
    /** The crowds of each customer who is in one. */
    final Relation ofCustomer = new Relation();

    private final ToLongFunction<Crowd> liveUntil;
    private final List<Crowd> all = new ArrayList<>();
    private final Int2ObjectOpenHashMap<Crowd> hubs = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Crowd> wide = new Int2ObjectOpenHashMap<>();

    /** The members of all wide identifiers' crowds, chained by key, so that an edge costs one look however many there are. */
    private final KeyMap lastHolder = new KeyMap();

    // Holders are numbered from 1 here, and 0 ends a chain.
    private final IntArrayList holderBefore = IntArrayList.of(0);
    private final LongArrayList holderKey = LongArrayList.of(0);
    private final IntArrayList holderIdentifier = IntArrayList.of(0);
    private final IntArrayList holderCustomer = IntArrayList.of(0);

    private List<Crowd> everLive = List.of();
    private List<Crowd> everLiveHubs = List.of();
    private boolean flagsChanged;

    Crowds(ToLongFunction<Crowd> liveUntil) {
        this.liveUntil = liveUntil;
    }

    List<Crowd> all() {
        return all;
    }

    int nextNumber() {
        return Circle.FIRST_CROWD + all.size();
    }

    Crowd numbered(int number) {
        return all.get(number - Circle.FIRST_CROWD);
    }

    @Nullable
    Crowd ofHub(int mule) {
        return hubs.get(mule);
    }

    @Nullable
    Crowd ofWide(int identifier) {
        return wide.get(identifier);
    }

    void add(int name, @Nullable Hub hub) {
        var crowd = new Crowd(name, hub, nextNumber());
        all.add(crowd);
        (crowd.isHub() ? hubs : wide).put(name, crowd);
        flagsChanged = true;
    }

    void addHolder(int number, int customer, long key) {
        var crowd = numbered(number);
        crowd.keys.addUnnamed(key);
        holderBefore.add(lastHolder.put(key, holderBefore.size()));
        holderKey.add(key);
        holderIdentifier.add(crowd.name);
        holderCustomer.add(customer);
    }

    /** For the far end of a new edge. Returns whether that is the first such edge. */
    boolean addHubKey(Crowd hub, long key) {
        for (int holder = lastHolder.get(key); holder != 0; holder = holderBefore.getInt(holder)) {
            addToBoth(hub, holder);
        }
        return hub.keys.addUnnamed(key);
    }

    /** Looks for up to so many holders among the neighbours of the live hubs, which must be read. Returns whether none is left. */
    boolean matchHolders(long position, int steps) {
        refresh();
        int left = steps;
        for (var hub : everLiveHubs) {
            for (; hub.isLive(position) && hub.holdersMatched < holderKey.size(); hub.holdersMatched++) {
                if (left-- == 0) {
                    return false;
                } else if (hub.keys.mayReach(holderKey.getLong(hub.holdersMatched), Goal.NEAR)) {
                    addToBoth(hub, hub.holdersMatched);
                }
            }
        }
        return true;
    }

    /** A flag has changed, or a mule has got a link. */
    void onFlagsChanged() {
        flagsChanged = true;
    }

    /** Those that are live at some position. Only after this call is {@link Crowd#isLive} up to date. */
    List<Crowd> everLive() {
        refresh();
        return everLive;
    }

    boolean isLive(int number, long position) {
        refresh();
        return numbered(number).isLive(position);
    }

    boolean hasLiveHub(long position) {
        refresh();
        return !everLiveHubs.isEmpty() && everLiveHubs.stream().anyMatch(hub -> hub.isLive(position));
    }

    /** Whether the account's customer may hold a wide identifier, live or not. */
    boolean hasHolder(long key) {
        return lastHolder.get(key) != 0;
    }

    boolean isInLiveCrowd(long key, long position) {
        refresh();
        for (var crowd : hasHolder(key) ? everLive : everLiveHubs) {
            if (crowd.isLive(position) && crowd.keys.mayReach(key, Goal.NEAR)) {
                return true;
            }
        }
        return false;
    }

    private void addToBoth(Crowd hub, int holder) {
        int identifier = holderIdentifier.getInt(holder);
        int customer = holderCustomer.getInt(holder);
        if (!hub.circle.holders().has(identifier, customer)) {
            hub.circle.holders().add(identifier, customer);
        }
    }

    private void refresh() {
        if (flagsChanged) {
            flagsChanged = false;
            all.forEach(crowd -> crowd.liveUntil = liveUntil.applyAsLong(crowd));
            everLive = all.stream().filter(crowd -> crowd.liveUntil > 0).toList();
            everLiveHubs = everLive.stream().filter(crowd -> crowd.isHub()).toList();
        }
    }
}
