package ringwatch.cluster.feed;

import java.util.function.IntSupplier;
import java.util.function.Supplier;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport.Way;

/**
 * Takes a message to every node, this one included. Most pairs of nodes in a large cluster have nothing else to say to each
 * other, so each copy would cost a packet and two wake-ups. It takes the feed's way instead: to the sender's feeder, from there
 * to the other members, and from each to its readers and their mirrors, in the packet of their next entry. That takes about 10 ms longer, and a
 * node misses some while it changes feeders, or follows a relay during an import. Any thread may call.
 */
public final class Broadcast {
    /** Up to this many nodes, all links are busy with questions anyway. */
    private static final int MOST_DIRECT_NODES = 8;

    /** Whom the receiver passes it on to. */
    enum Onward {
        MEMBERS_AND_READERS,
        READERS,
        NOBODY
    }

    @WireId(230)
    record Relayed(int origin, Onward onward, byte[] frame) {}

    private final Mesh mesh;
    private final Ledger ledger;
    private final IntSupplier feeder;
    private final Supplier<int[]> readers;

    /** The feeder streams the log to this node, and this node streams it to the readers. */
    public Broadcast(Mesh mesh, Ledger ledger, IntSupplier feeder, Supplier<int[]> readers) {
        this.mesh = mesh;
        this.ledger = ledger;
        this.feeder = feeder;
        this.readers = readers;
        mesh.listen(Relayed.class, Codec.of(Relayed.class), this::onRelayed);
    }

    /** Each node's listener gets it at most once, as from this node. */
    public void send(Object message) {
        var placement = ledger.placement();
        int first = placement.seats().contains(mesh.self()) ? mesh.self() : feeder.getAsInt();
        if (placement.members().size() <= MOST_DIRECT_NODES
                || !(placement.seats().contains(first)
                        || first == placement.mirrors().originalOf(mesh.self()))) {
            sendDirectly(message);
        } else {
            mesh.send(mesh.self(), message);
            mesh.send(first, new Relayed(mesh.self(), Onward.MEMBERS_AND_READERS, mesh.frame(message)));
        }
    }

    /** For rare news that cannot wait. */
    public void sendDirectly(Object message) {
        ledger.placement().members().forEach(member -> mesh.send(member.id(), message));
    }

    private void onRelayed(int from, Relayed relayed) {
        if (relayed.onward == Onward.MEMBERS_AND_READERS && isFromOwnMirror(relayed)) {
            sendToFeeder(relayed);
            return;
        } else if (relayed.onward != Onward.NOBODY) {
            passOn(relayed);
        } else if (from != feeder.getAsInt()) {
            return; // An earlier feeder has not heard yet that this node has left it.
        } else {
            passToMirrors(relayed);
        }
        if (relayed.origin != mesh.self()) {
            mesh.receive(relayed.origin, relayed.frame);
        }
    }

    private boolean isFromOwnMirror(Relayed relayed) {
        var placement = ledger.placement();
        return !placement.seats().contains(mesh.self())
                && placement.mirrors().of(mesh.self()).contains(relayed.origin);
    }

    private void sendToFeeder(Relayed relayed) {
        int member = feeder.getAsInt();
        if (ledger.placement().seats().contains(member)) {
            mesh.send(member, relayed);
        }
    }

    private void passToMirrors(Relayed relayed) {
        for (int reader : readers.get()) {
            if (reader != relayed.origin && ledger.placement().mirrors().originalOf(reader) == mesh.self()) {
                mesh.send(reader, relayed, Way.ALONG);
            }
        }
    }

    private void passOn(Relayed relayed) {
        var seats = ledger.placement().seats();
        if (relayed.onward == Onward.MEMBERS_AND_READERS) {
            var frame = mesh.frame(new Relayed(relayed.origin, Onward.READERS, relayed.frame));
            for (int member : seats) {
                if (member != mesh.self()) {
                    mesh.sendFrame(member, frame, Way.NEXT_PACKET);
                }
            }
        }
        var frame = mesh.frame(new Relayed(relayed.origin, Onward.NOBODY, relayed.frame));
        for (int reader : readers.get()) {
            if (reader != relayed.origin && !seats.contains(reader)) {
                mesh.sendFrame(reader, frame, Way.ALONG);
            }
        }
    }
}
