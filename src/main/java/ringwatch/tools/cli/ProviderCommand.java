package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.client.Call;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "provider", description = "Sets the OpenID Connect provider through which analysts and admins sign in.")
final class ProviderCommand extends Printing {
    private static final String PATH = "/v1/provider";

    static final class Settings {
        @Option(names = "--issuer", required = true, paramLabel = "URL", description = "As the provider spells it.")
        private String issuer = "";

        @Option(names = "--client-id", required = true, paramLabel = "ID", description = "Ringwatch's id there.")
        private String clientId = "";

        @Option(names = "--client-secret-file", paramLabel = "FILE", description = "Default: none, a public client.")
        private @Nullable Path secretFile;

        @Option(names = "--analysts", paramLabel = "GROUP", description = "A group of analysts. May be repeated.")
        private List<String> analysts = new ArrayList<>();

        @Option(names = "--admins", paramLabel = "GROUP", description = "A group of admins. May be repeated.")
        private List<String> admins = new ArrayList<>();

        @Option(names = "--groups-claim", paramLabel = "CLAIM", description = "Default: groups.")
        private @Nullable String groupsClaim;

        @Option(
                names = "--name-claim",
                paramLabel = "CLAIM",
                description = "Default: preferred_username, else email, else sub.")
        private @Nullable String nameClaim;

        @Option(names = "--scope", paramLabel = "WORDS", description = "Beside openid. Default: 'profile email'.")
        private @Nullable String scope;

        @Option(names = "--session", paramLabel = "DURATION", description = "How long one lasts. Default: PT8H.")
        private @Nullable String session;

        @Option(
                names = "--authority",
                paramLabel = "FILE",
                description = "The PEM certificates to trust for the provider. Default: those of the JDK.")
        private @Nullable Path authority;

        ObjectNode json() throws IOException {
            var body = object().put("issuer", issuer)
                    .put("client_id", clientId)
                    .put("client_secret", content(secretFile))
                    .put("authority", content(authority))
                    .put("scope", scope)
                    .put("name_claim", nameClaim)
                    .put("groups_claim", groupsClaim)
                    .put("session", session);
            analysts.forEach(body.putArray("analyst_groups")::add);
            admins.forEach(body.putArray("admin_groups")::add);
            return body;
        }

        private static @Nullable String content(@Nullable Path file) throws IOException {
            return file == null ? null : Files.readString(file).strip();
        }
    }

    @Command(name = "show", description = "Prints the settings as JSON, without the secret.")
    void show(@Mixin DirOption dir) {
        try (var client = dir.connect()) {
            out().println(client.get(PATH).join().orThrow().json().toPrettyString());
        }
    }

    @Command(name = "set", description = "Replaces all settings, and ends every session.")
    void set(@Mixin DirOption dir, @Mixin Settings settings) throws IOException {
        change(dir, settings.json());
    }

    @Command(name = "off", description = "Ends every session, and lets nobody sign in. Tokens go on working.")
    void off(@Mixin DirOption dir) {
        change(dir, object().put("enabled", false));
    }

    @Command(name = "on", description = "Lets people sign in again, after `off` or a restore.")
    void on(@Mixin DirOption dir) {
        change(dir, object().put("enabled", true));
    }

    private void change(DirOption dir, ObjectNode body) {
        try (var client = dir.connect()) {
            var call = Call.post(PATH, Call.JSON, JsonMapper.shared().writeValueAsBytes(body));
            var reply = client.call(call).join().orThrow();
            var json = reply.json();
            if (reply.status() == 202) {
                out().println("It counts once another admin has approved the request "
                        + json.required("id").asString());
            } else {
                out().printf(
                                "Signing in through %s is %s%n",
                                json.required("issuer").asString(),
                                json.required("enabled").asBoolean() ? "on" : "off");
            }
        }
    }

    private static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }
}
