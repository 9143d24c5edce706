package ringwatch.node.machine;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import ringwatch.base.model.Member;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.NodeStatus;

/** Tells a node's log of each change in how it and its peers stand, and what an operator should do about it. */
final class StatusLog {
    private final Duration rebuildAfter;
    private final BiConsumer<Level, String> log;
    private final Set<Integer> answering = new TreeSet<>();
    private final Set<Integer> missed = new TreeSet<>();
    private @Nullable String problem;
    private String shortage = "";
    private boolean takesCopies = true;
    private int leader = ReplicatedLog.NOBODY;

    StatusLog(Duration rebuildAfter, BiConsumer<Level, String> log) {
        this.rebuildAfter = rebuildAfter;
        this.log = log;
    }

    /** Given this node's status, those of the others that were heard from lately, and the members that are not leaving. */
    void note(NodeStatus own, List<NodeStatus> peers, List<Member> staying) {
        if (!own.problem().equals(problem)) {
            problem = own.problem();
            log.accept(Level.INFO, "Node " + own.id() + (own.ready() ? " is ready" : " is not ready: " + problem));
        }
        if (own.leader() != leader && own.leader() != ReplicatedLog.NOBODY) {
            leader = own.leader();
            log.accept(Level.INFO, "Node " + leader + " leads the log, in term " + own.term());
        }
        noteRoom(own.shortage());
        if (takesCopies && !own.takesCopies()) {
            log.accept(
                    Level.WARN,
                    "This node has no room for further shards, so a rebuild or a move may wait. Enlarge the machine, or add nodes");
        }
        takesCopies = own.takesCopies();
        notePeers(
                peers.stream().map(NodeStatus::id).toList(),
                staying.stream().map(Member::id).toList());
    }

    private void noteRoom(String now) {
        if (now.equals(shortage)) {
            return;
        }
        shortage = now;
        if (now.isEmpty()) {
            log.accept(Level.INFO, "This node has room again");
        } else {
            log.accept(
                    Level.WARN,
                    now + ", so this node refuses writes. Shorten the retention, enlarge the machine, or add nodes");
        }
    }

    private void notePeers(List<Integer> heard, List<Integer> staying) {
        var back = missed.stream().filter(heard::contains).toList();
        var gone = answering.stream()
                .filter(node -> !heard.contains(node) && staying.contains(node))
                .toList();
        answering.clear();
        answering.addAll(heard);
        back.forEach(missed::remove);
        missed.addAll(gone);
        if (!gone.isEmpty()) {
            log.accept(
                    Level.WARN,
                    "Nodes " + gone + " do not answer. Start them, or check the network. After " + rebuildAfter
                            + " their copies are rebuilt elsewhere");
        }
        if (!back.isEmpty()) {
            log.accept(Level.INFO, "Nodes " + back + " answer again");
        }
    }
}
