package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import ringwatch.client.Call;
import ringwatch.serve.iso.FollowUpReader;
import ringwatch.serve.iso.Totals;

/** Cuts a file of outcomes into requests. It is XML or NDJSON, plain or packed, and is told apart as a file of transfers is. */
public final class OutcomeFile {
    private static final int LINES_PER_CALL = 2000;

    /** Sends one request. */
    public interface Sender {
        void send(String contentType, byte[] body) throws InterruptedException;
    }

    private OutcomeFile() {}

    /** Gives the totals of its headers that their transactions do not bear out. */
    public static List<Totals.Mismatch> send(Path path, Sender sender) throws IOException, InterruptedException {
        var file = new DataFile(path);
        boolean isXml = TransferReader.firstCharacter(file) == '<';
        try (var in = file.open()) {
            if (isXml) {
                var document = in.readAllBytes();
                sender.send(Call.XML, document);
                return FollowUpReader.read(new ByteArrayInputStream(document), _ -> {});
            }
            // The bytes stay as they are, for the node to judge line by line.
            var lines = new BufferedReader(new InputStreamReader(in, ISO_8859_1)).lines();
            for (var parts = lines.gather(Gatherers.windowFixed(LINES_PER_CALL)).iterator(); parts.hasNext(); ) {
                sender.send(Call.NDJSON, String.join("\n", parts.next()).getBytes(ISO_8859_1));
            }
            return List.of();
        }
    }
}
