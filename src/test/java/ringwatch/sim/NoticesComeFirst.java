package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Alerts cite only what a committed notice covered, notices name exactly the resends, and no node takes a notice back. */
final class NoticesComeFirst implements Checker {
    private record Shown(long atNanos, long announcedThrough) {}

    private final Scheduler scheduler;
    private final Witness witness;
    private final Map<Integer, List<Shown>> shown = new HashMap<>();

    NoticesComeFirst(Scheduler scheduler, Witness witness) {
        this.scheduler = scheduler;
        this.witness = witness;
    }

    @Override
    public void on(Seen seen) {
        switch (seen) {
            case Seen.AlertRead(int node, var _, var alert) -> {
                require(
                        Objects.equals(witness.announcedAtAlert.get(alert.number()), alert.announcedThrough()),
                        "An alert is committed, and names the newest notice before it",
                        alert);
                require(
                        alert.position() <= alert.announcedThrough(),
                        "An alert cites only what a notice covered",
                        alert);
                show(node, alert.announcedThrough());
            }
            case Seen.CommittedRead(int node, long sentNanos, long through) -> {
                require(through <= witness.announcedThrough(), "A notice is shown only once it is committed", seen);
                require(
                        shownBy(node).stream().noneMatch(it -> it.atNanos < sentNanos && it.announcedThrough > through),
                        "What a node calls committed never goes back",
                        seen);
                show(node, through);
            }
            default -> {}
        }
    }

    @Override
    public void look() {
        var resends = witness.resends.headSet(witness.announcedThrough(), true);
        require(
                resends.equals(witness.announcedAsVoid),
                "The void positions are the resends",
                resends,
                witness.announcedAsVoid);
    }

    private void show(int node, long through) {
        var earlier = shownBy(node);
        if (earlier.isEmpty() || earlier.getLast().announcedThrough < through) {
            earlier.add(new Shown(scheduler.now(), through));
        }
    }

    private List<Shown> shownBy(int node) {
        return shown.computeIfAbsent(node, _ -> new ArrayList<>());
    }
}
