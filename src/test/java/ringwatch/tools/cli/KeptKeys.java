package ringwatch.tools.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import ringwatch.base.config.ClusterFolder;

/** Does as an operator: keeps a copy of the key for each backup in a folder, and gives it to a restore of that backup, which it trusts. */
public final class KeptKeys {
    private KeptKeys() {}

    public static Path of(Object backup) {
        return Path.of(backup + ".key");
    }

    static void accompany(List<String> line, ClusterFolder folder) throws IOException {
        var words = line.subList(line.indexOf(Main.class.getName()) + 1, line.size());
        var paths = words.stream().filter(word -> word.startsWith("/")).toList();
        if (words.getFirst().equals("backup") && paths.size() == 2 && Files.exists(folder.backupKeyFile())) {
            Files.copy(folder.backupKeyFile(), of(paths.getLast()), REPLACE_EXISTING);
        } else if ((words.contains("restore") || words.contains("--restore")) && !words.contains("--key")) {
            paths.stream()
                    .map(KeptKeys::of)
                    .filter(Files::exists)
                    .findFirst()
                    .ifPresent(key -> words.addAll(List.of("--key", key.toString(), "--trust-older")));
        }
    }
}
