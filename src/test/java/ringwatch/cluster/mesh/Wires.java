package ringwatch.cluster.mesh;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;

/** Joins meshes on one loop. A frame takes a millisecond, and is noted. */
public final class Wires {
    public record Hop(int from, int to, Transport.Way way) {}

    public final List<Hop> hops = new ArrayList<>();
    private final Loop loop;
    private final Map<Integer, Transport.Receiver> receivers = new HashMap<>();
    private Predicate<Hop> isLost = _ -> false;

    public Wires(Loop loop) {
        this.loop = loop;
    }

    public void lose(Predicate<Hop> which) {
        isLost = which;
    }

    public Mesh meshOf(int id) {
        return new Mesh(id, new Transport() {
            @Override
            public void listen(Receiver receiver) {
                receivers.put(id, receiver);
            }

            @Override
            public void meet(List<Member> members) {}

            @Override
            public void send(int to, byte[] frame) {
                send(to, frame, Way.NEXT_PACKET);
            }

            @Override
            public void send(int to, byte[] frame, Way way) {
                hops.add(new Hop(id, to, way));
                if (!isLost.test(hops.getLast())) {
                    loop.after(
                            Nanos.millis(1),
                            () -> Objects.requireNonNull(receivers.get(to)).receive(id, frame));
                }
            }
        });
    }
}
