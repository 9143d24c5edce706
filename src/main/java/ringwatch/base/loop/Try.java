package ringwatch.base.loop;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** An experiment's switches: words such as gap=4000 in a file that is read five times a second. */
public final class Try {
    private static final Path FILE = Path.of(System.getenv().getOrDefault("RINGWATCH_TRY", "/tmp/ringwatch-try"));
    private static volatile Map<String, Long> values = Map.of();

    static {
        Thread.ofPlatform().name("try").daemon().start(() -> {
            while (true) {
                try {
                    Thread.sleep(200);
                    var read = new HashMap<String, Long>();
                    for (var word : Files.exists(FILE) ? Files.readString(FILE).trim().split("\\s+") : new String[0]) {
                        var pair = word.split("=");
                        read.put(pair[0], Long.parseLong(pair[1]));
                    }
                    values = read;
                } catch (Exception _) {
                    // It is being written.
                }
            }
        });
    }

    private Try() {}

    public static long get(String name, long usual) {
        var value = values.get(name);
        return value == null ? usual : value;
    }
}
