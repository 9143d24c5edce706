package ringwatch.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Transfer;

/** A mix of all that clients do, at random moments and through random nodes. */
final class Workload {
    private static final int BURSTS = 30;

    private record Import(Chunk chunk, List<Event> events) {}

    private final Scheduler scheduler;
    private final World world;
    private final Clients clients;
    private final List<Host> hosts;
    private final List<Transfer> sent = new ArrayList<>();
    private final List<Import> imports = new ArrayList<>();
    private long endNanos;

    Workload(Scheduler scheduler, World world, Clients clients, List<Host> hosts) {
        this.scheduler = scheduler;
        this.world = world;
        this.clients = clients;
        this.hosts = hosts;
        sent.add(world.transfer());
    }

    void spreadOver(long nanos) {
        for (int burst = 0; burst < BURSTS; burst++) {
            scheduler.after(scheduler.between(0, nanos), this::burst);
        }
        endNanos = Math.max(endNanos, scheduler.now() + nanos + Nanos.millis(10));
    }

    boolean isOver() {
        return scheduler.now() > endNanos;
    }

    /** A few acts so close together that they race each other. */
    void burst() {
        for (long left = scheduler.between(1, 3); left > 0; left--) {
            scheduler.after(scheduler.between(0, Nanos.millis(3)), this::act);
        }
    }

    private void act() {
        var known = scheduler.chance(0.5) ? sent.getLast() : scheduler.pick(sent);
        switch (scheduler.random.nextInt(20)) {
            case 0, 1 -> submit(List.of(known));
            case 2 -> submit(List.of(world.rivalOf(known)));
            case 3 -> submit(several(8, () -> scheduler.chance(0.2) ? known : world.transfer()));
            case 4, 5 -> plantRing();
            case 6, 7, 8 -> clients.save(anyHost(), null, several(4, world::reference));
            case 9 -> importNew(known);
            case 10 -> importAgain();
            case 11, 12, 13 -> clients.lookUp(anyHost(), known.id());
            default -> submit(List.of(world.transfer()));
        }
    }

    /** All legs leave within moments, each through its own node. */
    private void plantRing() {
        for (var leg : world.ring((int) scheduler.between(3, 8)).legs()) {
            scheduler.after(scheduler.between(0, Nanos.millis(3)), () -> submit(List.of(leg)));
        }
    }

    private void importNew(Transfer known) {
        var history = several(12, () -> scheduler.chance(0.1) ? world.rivalOf(known) : world.past());
        var events = scheduler.chance(0.5)
                ? several(8, world::reference)
                : history.stream().<Event>map(Event.History::new).toList();
        sent.add(history.getFirst());
        imports.add(new Import(new Chunk(world.file(imports.size() % 2), imports.size()), events));
        clients.save(anyHost(), imports.getLast().chunk, events);
    }

    private void importAgain() {
        if (!imports.isEmpty()) {
            var again = scheduler.pick(imports);
            clients.save(anyHost(), again.chunk, again.events);
        }
    }

    private void submit(List<Transfer> transfers) {
        sent.addAll(transfers);
        clients.submit(anyHost(), transfers);
    }

    private <T> List<T> several(int most, Supplier<T> maker) {
        return Stream.generate(maker).limit(scheduler.between(1, most)).toList();
    }

    private Host anyHost() {
        return scheduler.pick(hosts);
    }
}
