package ringwatch.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.base.model.TextRule;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.archive.Keying;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.OnCluster;
import tools.jackson.databind.JsonNode;

@Command(name = "upgrade", description = "Shows each node's release, and the cluster's format.")
final class UpgradeCommand extends OnCluster implements Runnable {
    private static final String ROW = "%4s  %-12s  %s%n";

    @Option(
            names = "--finish",
            description = "Raises the format, once every node can read it. No node can go back after that.")
    private boolean finish;

    @Override
    public void run() {
        try (var client = dir.connect()) {
            if (finish) {
                requireSameFieldNames(client);
            }
            var reply = finish ? finish(client) : client.get("/v1/upgrade").join();
            var shown = reply.orThrow().json();
            print(shown);
            if (finish && shown.required("format").asInt() < Formats.NEWEST) {
                throw new Failure("No node reads format %d yet. Restart them with %s, one at a time"
                        .formatted(Formats.NEWEST, Release.VERSION));
            }
            if (finish && dir.folder().addSealingKey()) {
                out().println(
                                "cluster.json now has a key for the sign-in provider's secret. Before you set one, copy that file to each node's host.");
            }
            var keying = new Keying(dir.folder());
            if (finish && keying.makeFirst(client)) {
                out().println(
                                "Backups are encrypted from now on, and so is each archive once its archiver has a copy of backup.key.");
                out().println(keying.advice());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The node that finishes saves the names of its own file. Were that out of date, payments would be refused. */
    private void requireSameFieldNames(RingwatchClient client) {
        var before = client.get("/v1/upgrade").join();
        if (before.status() != HttpURLConnection.HTTP_OK
                || before.json().has("objection")
                || before.json().required("format").asInt() >= Formats.NEWEST) {
            return;
        }
        var folder = dir.folder();
        var places = new LinkedHashMap<JsonNode, Object>();
        for (var url : folder.urls()) {
            try (var node = new RingwatchClient(ClientSettings.of(folder).withNodes(List.of(url)))) {
                var names = node.get("/v1/rules").join().orThrow().json().path(TextRule.FIELD_NAMES);
                if (names.isObject()) {
                    places.putIfAbsent(names, url);
                }
            }
        }
        if (places.size() > 1) {
            throw new Failure("fields.json differs between " + places.values()
                    + ". Give each node's folder the same, and run this again. Nothing was changed");
        }
    }

    /**
     * The entry that raises the format may lie on too few disks, and be committed when others return. A node refuses only after a
     * later entry is committed, which settles that.
     */
    static Reply finish(RingwatchClient client) {
        Reply reply;
        try {
            reply = client.call(Call.post("/v1/upgrade/finish", Call.JSON, new byte[0])
                            .asRepeatable())
                    .join();
        } catch (CompletionException e) {
            throw unsettled(Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
        if (reply.status() >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
            throw unsettled(reply.problem());
        }
        return reply;
    }

    private static Failure unsettled(@Nullable String cause) {
        return new Failure(
                "The cluster has not settled this, so the format may yet rise. Take no node back to the last release:"
                        + " start all with this one, and `upgrade` shows the format. " + cause);
    }

    private void print(JsonNode shown) {
        out().printf(ROW, "NODE", "RELEASE", "NEWEST FORMAT");
        for (var node : shown.required("nodes")) {
            out().printf(
                            ROW,
                            node.required("id"),
                            node.path("version").stringValue("no answer"),
                            node.has("newest_format") ? node.get("newest_format") : "-");
        }
        int format = shown.required("format").asInt();
        int newest = shown.required("newest_format").asInt();
        out().println("The cluster is in format " + format + ".");
        if (shown.has("objection")) {
            out().println(shown.required("objection").asString() + ".");
        } else if (newest > format) {
            out().println("`upgrade --finish` raises it to " + newest + ". No node can go back after that.");
        }
    }
}
