package ringwatch.tools.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.Location;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.NodeReport;
import ringwatch.tools.command.Printing;
import ringwatch.tools.command.StatusPoll;

@Command(name = "nodes", description = "Lists, adds and removes nodes, names their sites, and declares them lost.")
final class NodesCommand extends Printing {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration START_PATIENCE = Duration.ofMinutes(10);
    private static final Duration POLL = Duration.ofMillis(500);

    @Command(name = "list", description = "Lists the members as the log has them, and notes them in DIR.")
    void list(@Mixin DirOption dir) throws IOException, InterruptedException {
        try (var roster = new Roster(dir, err())) {
            var answer = roster.refresh();
            for (var node : answer.required("items")) {
                out().printf(
                                Locale.ROOT,
                                "%4d  %s:%d  %s%d shards%s%s%s%n",
                                node.path("id").asInt(),
                                node.path("host").asString(),
                                node.path("port").asInt(),
                                node.path("site")
                                        .stringValueOpt()
                                        .map(site -> "site " + site + ", ")
                                        .orElse(""),
                                node.path("shards").asInt(),
                                node.has("mirror_of") ? ", a mirror of node " + node.path("mirror_of") : "",
                                node.path("seated").asBoolean() ? ", a seat in the log" : "",
                                node.path("leaving").asBoolean() ? ", leaving" : "");
            }
            out().println("Shards moving: " + answer.path("moving"));
        }
    }

    @Command(name = "add", description = "Adds nodes. Once they run, their share of the shards moves to them.")
    void add(
            @Mixin DirOption dir,
            @Option(
                            names = "--count",
                            paramLabel = "N",
                            description = "For a cluster from `up`: how many to start here. Default: 1.")
                    @Nullable
                    Integer count,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST[@SITE]",
                            description = "For a cluster from `init`: one for each.")
                    @Nullable
                    List<String> hosts,
            @Option(
                            names = "--mirror",
                            description =
                                    "Each holds the same shards as a graph node of its site. That adds rate, but no room.")
                    boolean areMirrors)
            throws IOException, InterruptedException, GeneralSecurityException {
        var folder = dir.folder();
        boolean isLocal = folder.authority().isEmpty();
        if (isLocal ? hosts != null : hosts == null || count != null) {
            throw new Failure(
                    isLocal
                            ? "This cluster has no TLS and stays on loopback. Use --count"
                            : "Name each new node's machine with --hosts, and leave --count out");
        }
        var locations = Objects.requireNonNullElse(hosts, List.<String>of()).stream()
                .map(Location::parse)
                .toList();
        if (locations.stream()
                        .map(location -> location.site() == null)
                        .distinct()
                        .count()
                > 1) {
            throw new Failure("Name the site of every host, or of none");
        }
        int wanted = hosts == null ? Objects.requireNonNullElse(count, 1) : hosts.size();
        int room = Blueprint.MAX_NODES - folder.members().size();
        if (wanted < 1 || wanted > room) {
            throw new Failure("This cluster can take 1 to " + room + " more nodes, not " + wanted);
        }
        var added = new ArrayList<Member>();
        try (var roster = new Roster(dir, err())) {
            roster.provideCertificates(locations);
            for (int i = 0; i < wanted; i++) {
                var member = roster.add(hosts == null ? roster.nextLocal() : locations.get(i), areMirrors);
                added.add(member);
                out().println("Added node " + member.id() + " at " + folder.url(member));
            }
        }
        if (isLocal) {
            new LocalNodes(folder, err())
                    .up(id -> added.stream().anyMatch(member -> member.id() == id), START_PATIENCE);
        } else {
            HostSteps.print(folder, added, null, out());
        }
        out().println("Shards move once all nodes are ready. `status` shows the progress.");
    }

    @Command(name = "site", description = "Names a node's site. Once every node has one, copies and seats move to fit.")
    void site(
            @Mixin DirOption dir,
            @Parameters(index = "0", paramLabel = "I", description = "The node's number.") int id,
            @Parameters(index = "1", paramLabel = "SITE", description = Sites.NAME_RULE + ".") String site)
            throws IOException, InterruptedException {
        try (var roster = new Roster(dir, err())) {
            roster.locate(id, site);
        }
        out().println("Node " + id + " is in site " + dir.folder().member(id).site() + ".");
        out().println(new Sites(dir.folder().members())
                .warning()
                .orElse("Copies and seats move to fit. `status` says when any one site may be lost."));
    }

    @Command(
            name = "remove",
            description =
                    "Moves the shards and seats off nodes, and returns when they have left. If interrupted, the cluster goes on.")
    void remove(
            @Mixin DirOption dir,
            @Parameters(paramLabel = "I", arity = "1..*", description = "A node's number.") List<Integer> ids)
            throws IOException, InterruptedException {
        try (var roster = new Roster(dir, err())) {
            roster.requireRemovable(ids);
            for (int id : ids) {
                roster.remove(id);
                err().println("Node " + id + " is leaving");
            }
            for (var shown = "";
                    dir.folder().members().stream().anyMatch(member -> ids.contains(member.id()));
                    Thread.sleep(POLL)) {
                int left = roster.refresh()
                        .required("items")
                        .valueStream()
                        .filter(node -> ids.contains(node.path("id").asInt())
                                || !node.path("holds_graph").asBoolean())
                        .mapToInt(node -> node.path("shards").asInt())
                        .sum();
                var progress = progress(ids, left, new StatusPoll(dir.folder()).take(PATIENCE));
                if (!progress.equals(shown)) {
                    err().println(progress);
                    shown = progress;
                }
            }
        }
        out().println("Nodes " + ids
                + " have left. Any on this machine are stopped. Their data folders can be deleted.");
    }

    /** What a removal is waiting for. A node that stays and is not ready may hold it up, so each such node is named. */
    static String progress(List<Integer> leaving, int copiesLeft, List<NodeReport> nodes) {
        var step = copiesLeft > 0
                ? copiesLeft + " copies are still to move"
                : "Waiting until other nodes hold the log's seats, and any archive has the imported rows";
        return nodes.stream()
                .filter(node -> !node.ready() && !leaving.contains(node.id()))
                .map(node -> ". Node " + node.id()
                        + (node.pid() == null ? " is down: start it, or remove it too" : " is not ready"))
                .collect(Collectors.joining("", step, ""));
    }

    @Command(
            name = "lost",
            description =
                    "Declares the disks of nodes, or of a whole site, gone for good, so that nothing waits for them. Works while the log is down.")
    void lost(
            @Mixin DirOption dir,
            @Parameters(paramLabel = "I", arity = "0..*", description = "A node's number.") @Nullable List<Integer> ids,
            @Option(names = "--site", paramLabel = "SITE", description = "Instead of numbers: every node of this site.")
                    @Nullable
                    String site) {
        if ((ids == null) == (site == null)) {
            throw new Failure("Give either the nodes' numbers or --site");
        }
        var folder = dir.folder();
        var nodes = new StatusPoll(folder).takeFromEach(PATIENCE);
        var lost = site == null ? Objects.requireNonNull(ids) : nodesOf(site, nodes);
        new LossDeclaration(folder, nodes, lost).make(out());
    }

    private static List<Integer> nodesOf(String site, List<NodeReport> nodes) {
        var ids = nodes.stream()
                .filter(node -> site.equalsIgnoreCase(node.site()))
                .map(NodeReport::id)
                .toList();
        if (ids.isEmpty()) {
            throw new Failure("No node is in site '" + site + "'. `status` shows each node's site");
        }
        return ids;
    }
}
