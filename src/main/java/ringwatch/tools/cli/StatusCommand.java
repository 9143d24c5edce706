package ringwatch.tools.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.tools.command.NodeReport;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.StatusPoll;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "status", description = "Shows each node's process, readiness, part in the log and size.")
final class StatusCommand extends OnCluster implements Runnable {
    private static final Duration PATIENCE = Duration.ofMillis(900);

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public void run() {
        var overview = new StatusPoll(dir.folder()).overview(PATIENCE);
        if (json) {
            out().println(JsonMapper.shared().writeValueAsString(overview));
        } else {
            print(overview.nodes(), out());
            Lifetime.measured(overview.nodes()).ifPresent(out()::println);
            Lifetime.atFullSpeed(overview.nodes()).ifPresent(out()::println);
            overview.notes().forEach(out()::println);
        }
    }

    private static void print(List<NodeReport> nodes, PrintWriter out) {
        int width = nodes.stream().mapToInt(node -> node.url().length()).max().orElse(1);
        int siteWidth = nodes.stream().mapToInt(node -> site(node).length()).reduce("SITE".length(), Math::max);
        var row = "%4s  %-" + width + "s  %-" + siteWidth + "s  %-7s  %8s  %-8s  %6s  %13s  %9s  %11s  %s%n";
        out.printf(
                row,
                "NODE",
                "URL",
                "SITE",
                "VERSION",
                "PID",
                "LOG",
                "SHARDS",
                "EDGES",
                "DISK LEFT",
                "MEMORY LEFT",
                "STATE");
        for (var node : nodes) {
            out.printf(
                    row,
                    node.id(),
                    node.url(),
                    site(node),
                    Objects.toString(node.version(), "-"),
                    Objects.toString(node.pid(), "-"),
                    Objects.toString(node.log(), "-"),
                    node.shards(),
                    String.format(Locale.ROOT, "%,d", node.edges()),
                    hours(node.diskHoursLeft()),
                    hours(node.memoryHoursLeft()),
                    state(node));
        }
    }

    private static String site(NodeReport node) {
        return Objects.toString(node.site(), "-");
    }

    private static String hours(@Nullable Double hours) {
        return hours == null ? "-" : String.format(Locale.ROOT, "%,.1f h", hours);
    }

    private static String state(NodeReport node) {
        return (node.ready() ? "ready" : (node.pid() == null ? "down: " : "not ready: ") + node.problem())
                + (node.fetching() > 0 ? "; " + node.fetching() + " shards to fetch" : "")
                + (node.leaving() ? "; leaving" : "")
                + node.hardChecks().stream().map(StatusCommand::describe).collect(Collectors.joining());
    }

    private static String describe(NodeReport.HardChecks hard) {
        return "; " + hard.count() + " hard checks of " + (hard.sender().isEmpty() ? "the hub" : hard.sender())
                + (hard.overQuota() ? ", which is refused" : "");
    }
}
