package ringwatch.tools.export;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** What an exporter or a bridge tells its operator, each line with its time. */
record Log(PrintWriter out) {
    void say(String line) {
        out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line);
        out.flush();
    }
}
