package ringwatch.base.net;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;

/** Connections that are accepted and not yet read. Their callers' addresses take turns. It is not thread-safe. */
final class Lobby {
    private final SequencedMap<Optional<InetAddress>, Queue<Channel>> queues = new LinkedHashMap<>();
    private int size;

    /** The address that last had the longest queue when it grew. */
    private Optional<InetAddress> busiest = Optional.empty();

    int size() {
        return size;
    }

    void add(Channel channel) {
        var address = channel.remoteAddress() instanceof InetSocketAddress caller
                ? Optional.of(caller.getAddress())
                : Optional.<InetAddress>empty();
        var queue = queues.computeIfAbsent(address, _ -> new ArrayDeque<>(1));
        queue.add(channel);
        size++;
        var longest = queues.get(busiest);
        if (longest == null || longest.size() < queue.size()) {
            busiest = address;
        }
    }

    Channel next() {
        return takeFrom(queues.firstEntry().getKey());
    }

    Channel oldestOfTheBusiest() {
        return queues.containsKey(busiest) ? takeFrom(busiest) : next();
    }

    private Channel takeFrom(Optional<InetAddress> address) {
        var queue = Objects.requireNonNull(queues.remove(address));
        var channel = queue.remove();
        size--;
        if (!queue.isEmpty()) {
            queues.putLast(address, queue);
        }
        return channel;
    }
}
