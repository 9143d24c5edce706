package ringwatch.tools.export;

import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

/** The way to a cluster whose members change, since an exporter may outlive them all. Owned by the exporter's thread. */
final class Nodes implements AutoCloseable {
    private final Supplier<List<URI>> members;
    private final Log log;
    private ClientSettings settings;
    private RingwatchClient client;

    Nodes(ClientSettings settings, Supplier<List<URI>> members, Log log) {
        this.log = log;
        this.members = members;
        this.settings = settings;
        client = new RingwatchClient(settings);
    }

    /** Reads from those that are members now. Any earlier source is of no more use. */
    Source source() {
        var next = withPresentMembers();
        if (!next.equals(settings)) {
            client.close();
            settings = next;
            client = new RingwatchClient(next);
        }
        return new Source(client);
    }

    /** The file that lists them may be in the middle of being copied. */
    private ClientSettings withPresentMembers() {
        try {
            return settings.withNodes(members.get());
        } catch (IllegalArgumentException | UncheckedIOException e) {
            log.say("Keeping to the known nodes, since their list cannot be read now: " + e.getMessage());
            return settings;
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
