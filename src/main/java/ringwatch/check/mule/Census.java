package ringwatch.check.mule;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.graph.reference.ReferenceData;
import ringwatch.graph.reference.ReferenceData.Width;
import ringwatch.model.Event;
import ringwatch.model.Keys;
import ringwatch.model.Saved;

/**
 * Finds the hubs and wide identifiers, so that their crowds are read before a flag calls for them. It asks every shard at
 * the start, and again when a sample of the events shows growth there. It only guesses: a crowd that it misses is read
 * when it is needed. Guarded by the lock of {@link Filters}.
 */
final class Census {
    /** An account is sampled about once for each so many times the edges that make a hub. */
    private static final long HUBS_A_SAMPLE = 4;

    /** An exempt hub is less often flagged, and is never searched as a payee. */
    private static final Comparator<Ask.Busy> MOST_NEEDED =
            Comparator.comparing(Ask.Busy::exempt).thenComparingLong(hub -> -hub.edges());

    private final Keys keys;
    private final Limits limits;
    private final Notices notices;
    private final Hubs hubs;
    private final Consumer<Width> onWide;
    private final IntLinkedOpenHashSet dueShards = new IntLinkedOpenHashSet();
    private final List<Ask.Busy> busy = new ArrayList<>();
    private boolean asking;

    Census(Keys keys, Limits limits, Notices notices, Hubs hubs, Consumer<Width> onWide) {
        this.keys = keys;
        this.limits = limits;
        this.notices = notices;
        this.hubs = hubs;
        this.onWide = onWide;
        IntStream.range(0, keys.shards()).forEach(dueShards::add);
    }

    /** By the key of a transfer's id. */
    boolean samples(long id) {
        return HashCommon.mix(id) % (1 + HUBS_A_SAMPLE * limits.hubEdges()) == 0;
    }

    void onLeg(long id, long payer, long payee) {
        if (samples(id)) {
            dueShards.add(keys.shard(payer));
            dueShards.add(keys.shard(payee));
        }
    }

    void onReference(Saved saved) {
        if (saved.event() instanceof Event.Identifier given && ReferenceData.isSampled(saved)) {
            dueShards.add(keys.shard(given.identifier()));
        }
    }

    /** Asks one shard after another, until none is due. */
    void goOn() {
        if (!asking && !dueShards.isEmpty() && notices.isCalm() && limits.foreseenEdges() > 0) {
            asking = true;
            int shard = dueShards.removeFirstInt();
            notices.ask(shard, new Ask.CrowdsOf(notices.announced()), found -> onFound(shard, found));
        }
    }

    private void onFound(int shard, Ask.Found found) {
        asking = false;
        found.identifiers().forEach(onWide);
        busy.removeIf(hub -> keys.shard(hub.key()) == shard);
        busy.addAll(found.hubs());
        hubs.foresee(thoseThatFit());
        hubs.readAhead();
        goOn();
    }

    private List<Long> thoseThatFit() {
        busy.sort(MOST_NEEDED);
        var chosen = new ArrayList<Long>();
        long room = limits.foreseenEdges();
        for (var hub : busy) {
            if (hub.edges() <= room) {
                room -= hub.edges();
                chosen.add(hub.key());
            }
        }
        return chosen;
    }
}
