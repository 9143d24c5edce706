package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.tls.MutualTls;

class InitCommandTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    a,b,c,d,e                   | 0 | may lose saved transfers: no sites are named
    a@x,b@x,c@y,d@y,e@X         | 0 | may lose saved transfers: with fewer than three sites
    a@x,b@x,c@x,d@y,e@z         | 0 | may lose saved transfers: one site must have three
    a@x,b@x,c@x,d@y,e@y,f@z     | 0 | Any one site may be lost
    a@x,b@x,c@y,d@y,e           | 1 | for every host or for none
    a@x,b@x,c@y,d@y,e@          | 1 | The site must be 1 to 32
    """)
    void itSaysWhetherASiteMayBeLost(String hosts, int status, String words, @TempDir Path hub) {
        var said = new StringWriter();
        var command = Main.commandLine().setOut(new PrintWriter(said)).setErr(new PrintWriter(said));

        assertThat(command.execute("init", "--dir", hub.toString(), "--hosts", hosts))
                .isEqualTo(status);
        assertThat(said.toString()).contains(words);
    }

    @Test
    void aHostIsGivenWhatItsNodeNeedsAndNoOtherSecret(@TempDir Path hub, @TempDir Path host) throws IOException {
        var out = new StringWriter();
        Main.commandLine()
                .setOut(new PrintWriter(out))
                .execute("init", "--dir", hub.toString(), "--hosts", "a,b,c,d,e");

        var listed = out.toString().lines().filter(line -> line.startsWith("  b: "));
        var files = List.of(
                listed.findFirst().orElseThrow().substring("  b: ".length()).split(" ", -1));

        assertThat(files)
                .containsExactly(
                        "cluster.json", "authority.pem", "tls/node-1.pem", "tls/node-1.key", "founding/node-1");
        for (var file : files) {
            Files.createDirectories(host.resolve(file).getParent());
            Files.copy(hub.resolve(file), host.resolve(file));
        }
        var there = new ClusterFolder(host);
        assertThat(there.member(1).host()).isEqualTo("b");
        assertThat(MutualTls.of(there.credentials(1).orElseThrow()).accepting().isServer())
                .isTrue();
        assertThat(there.foundingMarker(1)).exists();
    }
}
