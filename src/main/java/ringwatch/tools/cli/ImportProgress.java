package ringwatch.tools.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import ringwatch.tools.dataset.Importer;

/** Tells a person how an import goes, in plain lines that suit a terminal and a log alike. */
final class ImportProgress implements Importer.Listener {
    private static final long EVERY_NANOS = Duration.ofSeconds(2).toNanos();

    private final PrintWriter out;
    private final PrintWriter err;
    private String name = "";
    private long fileBytes;
    private long startNanos;
    private long shownNanos;

    ImportProgress(PrintWriter out, PrintWriter err) {
        this.out = out;
        this.err = err;
    }

    @Override
    public void started(Path file, long bytes, String dialect) {
        name = String.valueOf(file.getFileName());
        err.println(name + ": " + dialect);
        fileBytes = bytes;
        startNanos = System.nanoTime();
        shownNanos = startNanos;
    }

    @Override
    public void progress(Importer.Tally soFar, long readBytes) {
        long nowNanos = System.nanoTime();
        if (nowNanos - shownNanos > EVERY_NANOS) {
            shownNanos = nowNanos;
            long rows = soFar.saved() + soFar.earlier() + soFar.bad();
            err.printf(
                    Locale.ROOT,
                    "%s: %d%%, %,d rows, %,.0f a second%n",
                    name,
                    100 * readBytes / fileBytes,
                    rows,
                    rows * 1e9 / (nowNanos - startNanos));
        }
    }

    @Override
    public void problem(String message) {
        err.println(message);
    }

    @Override
    public void finished(Path file, Importer.Tally tally) {
        out.printf(
                Locale.ROOT,
                "%s: %,d rows saved, %,d saved earlier, %,d refused (%.1f s)%n",
                name,
                tally.saved(),
                tally.earlier(),
                tally.bad(),
                (System.nanoTime() - startNanos) / 1e9);
    }
}
