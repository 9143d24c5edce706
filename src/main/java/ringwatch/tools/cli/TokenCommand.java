package ringwatch.tools.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Signature;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;
import ringwatch.tools.command.StatusPoll;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "token", description = "Creates, lists, enables and revokes tokens, and replaces the admin token.")
final class TokenCommand extends Printing {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    @Command(name = "create", description = "Prints a new token. It cannot be shown again.")
    void create(
            @Mixin DirOption dir,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description = "bank, switch, analyst, archiver or admin.")
                    Grant.Role role,
            @Option(names = "--name", required = true, paramLabel = "NAME", description = "Whose token it is.")
                    String name,
            @Option(
                            names = "--expires",
                            paramLabel = "DURATION",
                            description = "Ends it after so long, such as P90D or PT8H. Default: never.")
                    @Nullable
                    String expires) {
        var body = JsonMapper.shared()
                .createObjectNode()
                .put("name", name)
                .put("role", role.name().toLowerCase(Locale.ROOT))
                .put("expires", expires);
        var reply = call(dir, client -> client.post("/v1/tokens", body.toString()));
        out().println(reply.json().required("token").asString());
        if (reply.status() == 202) {
            err().println("It works once another admin has approved the request "
                    + reply.json().required("id").asString());
        }
    }

    @Command(
            name = "list",
            description = "Lists the id, role and name of each token, when it expires, and whether it is disabled.")
    void list(@Mixin DirOption dir) {
        for (var token : tokens(dir)) {
            out().printf(
                            "%s  %-7s  %s%s%s%n",
                            token.required("id").asString(),
                            token.required("role").asString(),
                            token.required("name").asString(),
                            token.has("expires_at")
                                    ? (token.has("session") ? "  (signed in until " : "  (expires ")
                                            + token.get("expires_at").asString() + ")"
                                    : "",
                            isDisabled(token) ? "  (disabled)" : "");
        }
    }

    @Command(name = "enable", description = "Lets tokens that came with a backup work again.")
    void enable(
            @Mixin DirOption dir,
            @Option(
                            names = "--all",
                            description =
                                    "All that are disabled, but for a former admin.token. Revoke those that must not work first.")
                    boolean all,
            @Parameters(paramLabel = "ID", arity = "0..*", description = "As `token list` shows.") @Nullable
                    List<String> ids) {
        if (all == (ids != null)) {
            throw new Failure("Give either the ids of tokens, as `token list` shows them, or --all");
        }
        var tokens = tokens(dir);
        var known = idsOf(tokens.stream());
        var disabled = tokens.stream().filter(TokenCommand::isDisabled).toList();
        var leftOut = all ? idsOf(disabled.stream().filter(TokenCommand::wasOfFolder)) : List.<String>of();
        var chosen = ids != null ? ids : idsOf(disabled.stream().filter(token -> !wasOfFolder(token)));
        var unknown = chosen.stream().filter(id -> !known.contains(id)).toList();
        if (!unknown.isEmpty()) {
            throw new Failure("No token has the id " + String.join(", ", unknown) + ". None was enabled");
        }
        try (var client = dir.connect()) {
            for (var id : chosen) {
                client.post("/v1/tokens/" + id + "/enable", "{}").join().orThrow();
                out().println("Enabled " + id);
            }
        }
        leftOut.forEach(id -> out().println("Left " + id
                + " disabled: it may be a former admin.token that was rotated. Give its id to enable it"));
    }

    /** The log never hears of a rotation, so not even an archive tells whether such a token was still in force. */
    private static boolean wasOfFolder(JsonNode token) {
        return token.required("name").asString().equals(Signature.FOLDER)
                && token.required("role").asString().equals("admin");
    }

    @Command(name = "revoke", description = "Revokes a token on all nodes.")
    void revoke(
            @Mixin DirOption dir, @Parameters(paramLabel = "ID", description = "As `token list` shows.") String id) {
        call(dir, client -> client.call(Call.delete("/v1/tokens/" + Call.encode(id))));
        out().println("Revoked " + id);
    }

    @Command(name = "rotate", description = "Replaces DIR/admin.token. The old one stops working.")
    void rotate(@Mixin DirOption dir) throws IOException, InterruptedException {
        var folder = dir.folder();
        folder.replaceAdminToken();
        out().println("The new admin token is in " + folder.tokenFile());
        var survey = new StatusPoll(folder);
        boolean allHaveIt = LocalNodes.await(() -> survey.unanswering(PATIENCE).isEmpty(), PATIENCE);
        // The wait's last look may have begun long before its end.
        var lacking = allHaveIt ? List.of() : survey.unanswering(PATIENCE);
        if (!lacking.isEmpty()) {
            err().println("Nodes " + lacking + " have not taken it yet. A node on another machine"
                    + " honours the old token until you copy cluster.json there. `status` shows which have taken it");
        }
    }

    private static List<JsonNode> tokens(DirOption dir) {
        return call(dir, client -> client.get("/v1/tokens"))
                .json()
                .required("items")
                .valueStream()
                .toList();
    }

    private static List<String> idsOf(Stream<JsonNode> tokens) {
        return tokens.map(token -> token.required("id").asString()).toList();
    }

    private static boolean isDisabled(JsonNode token) {
        return !token.path("enabled").asBoolean(true);
    }

    private static Reply call(DirOption dir, Function<RingwatchClient, CompletableFuture<Reply>> call) {
        try (var client = dir.connect()) {
            return call.apply(client).join().orThrow();
        }
    }
}
