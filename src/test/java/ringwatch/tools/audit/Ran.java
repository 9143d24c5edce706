package ringwatch.tools.audit;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import ringwatch.tools.cli.Main;

/** A command that was run in this process, and all that it printed. */
public record Ran(int status, String text) {
    public static Ran command(Object... arguments) {
        var text = new StringWriter();
        var out = new PrintWriter(text, true);
        int status = Main.commandLine()
                .setOut(out)
                .setErr(out)
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new Ran(status, text.toString());
    }

    public String lastLine() {
        return text.lines().toList().getLast();
    }
}
