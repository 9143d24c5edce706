package ringwatch.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.Location;
import ringwatch.base.config.Mirrors;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.placement.Resize;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.JsonNode;

/** Asks the cluster who its members are, changes them, and keeps the cluster's folder in step. */
final class Roster implements AutoCloseable {
    private final ClusterFolder folder;
    private final LocalNodes local;
    private final RingwatchClient client;

    Roster(DirOption dir, PrintWriter progress) {
        folder = dir.folder();
        local = new LocalNodes(folder, progress);
        client = dir.connect();
    }

    /** Gives the answer of {@code /v1/nodes}. */
    JsonNode refresh() throws IOException, InterruptedException {
        return adopt(Call.get("/v1/nodes"));
    }

    /** Comes before any is added, since a hub's own authority may have yet to issue one. */
    void provideCertificates(List<Location> locations)
            throws IOException, InterruptedException, GeneralSecurityException {
        int id = nextId();
        for (var location : locations) {
            folder.provideCertificate(memberAt(id++, location));
        }
    }

    Member add(Location location, boolean isMirror) throws IOException, InterruptedException, GeneralSecurityException {
        var plain = memberAt(nextId(), location);
        var member = isMirror ? new Mirrors(folder.members()).next(plain) : plain;
        if (folder.authority().isPresent()) {
            folder.provideCertificate(member);
        } else {
            UpCommand.requireFreePorts(member);
        }
        var query = "?host=" + Call.encode(member.host()) + "&port=" + member.port()
                + (member.site() == null ? "" : "&site=" + member.site())
                + (isMirror ? "&mirror_of=" + member.mirrorOf() : "");
        adopt(Call.put("/v1/nodes/" + member.id() + query, Call.JSON, new byte[0]));
        return member;
    }

    private int nextId() throws IOException, InterruptedException {
        return refresh().required("next_id").asInt();
    }

    private Member memberAt(int id, Location location) {
        int port = folder.config().members().getFirst().port() + Blueprint.PORTS_PER_NODE * id;
        return new Member(id, location.host(), port, true, location.site());
    }

    /** For a further node on this machine: in the site that has the fewest, if there are sites. */
    Location nextLocal() throws IOException, InterruptedException {
        refresh();
        var sites = new Sites(folder.members());
        var nodes = folder.members().stream().map(Member::id).toList();
        return new Location(
                Blueprint.LOOPBACK,
                sites.names().stream()
                        .min(Comparator.comparingInt(site -> sites.count(nodes, site)))
                        .orElse(null));
    }

    void locate(int id, String site) throws IOException, InterruptedException {
        adopt(Call.put("/v1/nodes/" + id + "/site?name=" + Call.encode(site), Call.JSON, new byte[0]));
    }

    /** The cluster takes one node at a time and never takes it back, so a list is tried out as a whole first. */
    void requireRemovable(List<Integer> ids) throws IOException, InterruptedException {
        var answer = refresh();
        var staying = answer.required("items")
                .valueStream()
                .filter(item -> !item.path("leaving").asBoolean())
                .map(item -> item.required("id").asInt())
                .toList();
        var retired = IntStream.range(0, answer.required("next_id").asInt())
                .boxed()
                .filter(id -> !staying.contains(id))
                .toList();
        var lost = answer.required("items")
                .valueStream()
                .filter(item -> item.path("lost").asBoolean())
                .map(item -> item.required("id").asInt())
                .collect(Collectors.toSet());
        var placement = new Placement(0, folder.members(), List.of(), List.of(), retired).withLost(lost);
        for (int id : ids) {
            var removal = new Resize.Remove(id);
            if (!removal.isMetBy(placement)) {
                removal.objection(placement, lost).ifPresent(objection -> {
                    throw new Failure(objection + ". Nothing was changed");
                });
                placement = removal.applyTo(placement);
            }
        }
    }

    void remove(int id) throws IOException, InterruptedException {
        adopt(Call.delete("/v1/nodes/" + id).asRepeatable());
    }

    @Override
    public void close() {
        client.close();
    }

    private JsonNode adopt(Call call) throws IOException, InterruptedException {
        var answer = client.call(call).join().orThrow().json();
        var members = answer.required("items")
                .valueStream()
                .map(item -> new Member(
                        item.required("id").asInt(),
                        item.required("host").asString(),
                        item.required("port").asInt(),
                        item.required("holds_graph").asBoolean(),
                        item.path("site").stringValue(null),
                        item.has("mirror_of")
                                ? Integer.valueOf(item.path("mirror_of").asInt())
                                : null))
                .toList();
        local.adopt(members);
        return answer;
    }
}
