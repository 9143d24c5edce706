package ringwatch.tools.export;

import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

/** The way to a cluster whose members change, since an exporter or a bridge may outlive them all. Any thread may call. */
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

    synchronized RingwatchClient client() {
        return client;
    }

    /** For after a setback. If the members have changed, calls of the earlier client fail. */
    synchronized RingwatchClient renewed() {
        var next = withPresentMembers();
        if (!next.equals(settings)) {
            client.close();
            settings = next;
            client = new RingwatchClient(next);
        }
        return client;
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
        client().close();
    }
}
