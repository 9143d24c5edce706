package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;

class MainTest {
    @Test
    void aCommandWhoseOutputIsLostFails() {
        var broken = new PrintWriter(Writer.nullWriter());
        broken.close();
        var err = new StringWriter();

        int status =
                Main.commandLine().setOut(broken).setErr(new PrintWriter(err)).execute("help");

        assertThat(status).isOne();
        assertThat(err.toString()).contains("could not be written");
    }
}
