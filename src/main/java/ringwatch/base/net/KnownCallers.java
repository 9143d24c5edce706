package ringwatch.base.net;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * A port's connections, each under the first name that it showed. Any thread may call {@link #contains} and {@link #noteUse},
 * which every request passes. The rest needs the {@link Doorway}'s lock.
 */
final class KnownCallers {
    private static final class Connection {
        final Channel channel;
        final String name;
        volatile boolean wasUsedAgain;

        Connection(Channel channel, String name) {
            this.channel = channel;
            this.name = name;
        }
    }

    private final Map<Channel, Connection> byChannel = new ConcurrentHashMap<>();
    private final Map<String, SequencedSet<Connection>> byName = new HashMap<>();

    boolean contains(Channel channel) {
        return byChannel.containsKey(channel);
    }

    /** False if it is none of these. */
    boolean noteUse(Channel channel) {
        var connection = byChannel.get(channel);
        if (connection != null) {
            connection.wasUsedAgain = true;
        }
        return connection != null;
    }

    int size() {
        return byChannel.size();
    }

    void forEach(Consumer<Channel> action) {
        byChannel.keySet().forEach(action);
    }

    void add(Channel channel, String name) {
        var connection = new Connection(channel, name);
        byChannel.put(channel, connection);
        byName.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(connection);
    }

    void remove(Channel channel) {
        var connection = byChannel.remove(channel);
        if (connection != null) {
            byName.computeIfPresent(connection.name, (_, line) -> {
                line.remove(connection);
                return line.isEmpty() ? null : line;
            });
        }
    }

    /** The first in the line of the name that has most. One that was used since it joined the line goes to its end instead. */
    Channel removeLeastMissed() {
        var line = Collections.max(byName.values(), Comparator.comparingInt(SequencedSet::size));
        for (int left = line.size(); left > 0 && line.getFirst().wasUsedAgain; left--) {
            var spared = line.removeFirst();
            spared.wasUsedAgain = false;
            line.addLast(spared);
        }
        var channel = line.getFirst().channel;
        remove(channel);
        return channel;
    }
}
