import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

/** Submits a ring with the Java client, and prints each decision. The arguments are a node's URL, a token's file and authority.pem. */
class Submit {
    public static void main(String[] args) throws Exception {
        var settings = new ClientSettings(
                List.of(URI.create(args[0])), Files.readString(Path.of(args[1])), Optional.of(Path.of(args[2])));
        try (var client = new RingwatchClient(settings)) {
            for (var leg : List.of("AB", "BC", "CA")) {
                var json = """
                        {"id": "%s", "payer": "%c", "payee": "%c", "amount": "100.00"}
                        """.formatted(leg, leg.charAt(0), leg.charAt(1));
                var reply = client.submit(json.getBytes(StandardCharsets.UTF_8)).join().orThrow();
                System.out.println(leg + " " + reply.json().path("decision").asString());
            }
        }
    }
}
