package ringwatch.base.loop;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Settings that are being compared. */
public final class Trial {
    private static final Map<String, Double> VALUES = new ConcurrentHashMap<>();

    private Trial() {}

    public static double of(String name, double usual) {
        var value = VALUES.get(name);
        return value == null ? usual : value;
    }

    public static boolean on(String name) {
        return of(name, 0) != 0;
    }

    public static long nanos(String name, double usualMillis) {
        return (long) (1e6 * of(name, usualMillis));
    }

    private static final java.io.File TURNS = new java.io.File(System.getProperty("ringwatch.turns", "/tmp/ringwatch-turns"));
    private static String current = "";

    /** The file lists settings between semicolons, and each holds for eight seconds of the wall clock. */
    public static void takeTurn() {
        try {
            var all = (TURNS.exists() ? java.nio.file.Files.readString(TURNS.toPath()).strip() : "").split(";", -1);
            var due = all[(int) (System.currentTimeMillis() / 8000 % all.length)];
            if (!due.equals(current)) {
                current = due;
                set(due.replace("OLD", "oldRoutes,oldUrgency,oldHedges,oldWeights"));
            }
        } catch (java.io.IOException | NumberFormatException _) {
            current = "";
        }
    }

    /** As in "a=1,b=2". */
    public static void set(String settings) {
        VALUES.clear();
        for (var setting : settings.split(",", -1)) {
            var parts = setting.split("=", -1);
            VALUES.put(parts[0], parts.length > 1 ? Double.parseDouble(parts[1]) : 1);
        }
    }
}
