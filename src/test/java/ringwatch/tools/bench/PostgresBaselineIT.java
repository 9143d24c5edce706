package ringwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PostgresBaselineIT {
    /** So low a degree makes many hubs, and takes the check through all its steps. */
    @Test
    void theBaselineFindsRingsAndGivesNoWrongAnswer() {
        var out = new StringWriter();
        var options =
                "--scale 0.00002 --hub-degree 30 --no-search --rate 300 --seconds 3 --warm-up 0 --clients 4 --sample 900";

        int status = new CommandLine(new PostgresBaseline())
                .setOut(new PrintWriter(out, true))
                .execute(options.split(" "));

        assertThat(out.toString()).containsPattern(" rings=[1-9]\\d* no_ring_checked=[1-9]\\d* wrong=0 ");
        assertThat(status).isZero();
    }
}
