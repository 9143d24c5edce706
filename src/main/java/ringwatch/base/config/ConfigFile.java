package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Member;
import ringwatch.base.wire.Formats;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The settings as JSON, with a checksum: nodes that disagreed on them would place the same account differently. */
final class ConfigFile {
    private static final JsonMapper JSON = new JsonMapper();

    private ConfigFile() {}

    static byte[] encode(Object content) {
        JsonNode settings = JSON.valueToTree(content);
        // An earlier release must not start a cluster that was created for a later format.
        int format = content instanceof Settings all ? all.format() : 1;
        var file = JSON.createObjectNode().put("format", format).put("checksum", checksum(settings));
        file.set("settings", settings);
        return (file.toPrettyString() + "\n").getBytes(UTF_8);
    }

    /** What the file holds. Releases before format 5 lack the last two, which are {@link FolderSecrets}. */
    record Settings(
            boolean tls,
            ClusterConfig cluster,
            @Nullable Long rotatedMicros,
            @Nullable String sealingKey) {
        /** An earlier release would drop the key when it writes the file anew. */
        private int format() {
            return Math.max(cluster.firstFormat(), sealingKey == null ? 1 : 5);
        }
    }

    /** The members, when they are no longer those of the settings. Earlier releases named no cluster. */
    record Roster(@Nullable UUID cluster, List<Member> members) {}

    static <T> T read(Path path, Class<T> type) {
        try {
            var file = JSON.readTree(Files.readAllBytes(path));
            Formats.requireKnown(file.path("format").asInt(0), path.toString());
            if (file.path("checksum").asLong(-1) != checksum(file.path("settings"))) {
                throw new IllegalArgumentException(
                        path + " was changed or damaged: its checksum is wrong. Copy it again from another node");
            }
            return JSON.treeToValue(file.path("settings"), type);
        } catch (JacksonException e) {
            throw new IllegalArgumentException(path + " is damaged: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static long checksum(JsonNode settings) {
        var crc = new CRC32C();
        crc.update(JSON.writeValueAsBytes(settings));
        return crc.getValue();
    }
}
