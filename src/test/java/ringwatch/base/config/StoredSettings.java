package ringwatch.base.config;

import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Changes the settings of a cluster that a test did not create by a command, such as a stored one. */
public final class StoredSettings {
    private StoredSettings() {}

    /** All else stays as its release wrote it. */
    public static void setDeadline(ClusterFolder folder, Duration deadline) {
        var path = folder.dir().resolve("cluster.json");
        var file = (ObjectNode) JsonMapper.shared().readTree(path);
        var cluster = file.withObject("/settings/cluster");
        if (!cluster.has("longDeadline")) {
            cluster.put("longDeadline", deadline.toString());
            file.put("checksum", ConfigFile.checksum(file.get("settings")));
            JsonMapper.shared().writeValue(path, file);
        }
    }
}
