package ringwatch.tools.cli;

import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Member;

/** Tells an operator how to set new nodes up on their hosts. */
final class HostSteps {
    private HostSteps() {}

    /** With an origin, each host first restores its node from that. */
    static void print(ClusterFolder folder, List<Member> nodes, @Nullable String origin, PrintWriter out) {
        out.println("The folder holds every key of the cluster. Give each host only these files of it, once:");
        for (var node : nodes) {
            out.printf("  %s: %s%n", node.host(), String.join(" ", folder.filesOf(node.id())));
        }
        out.println("Then run there:");
        for (var node : nodes) {
            if (origin != null) {
                out.printf(
                        "  %s: ringwatch restore --dir %s --id %d %s%n", node.host(), folder.dir(), node.id(), origin);
            }
            out.printf("  %s: ringwatch node --dir %s --id %d%n", node.host(), folder.dir(), node.id());
        }
    }
}
