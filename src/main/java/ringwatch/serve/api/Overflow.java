package ringwatch.serve.api;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * One listener's requests that no token's share holds: those that need no token or have no good one, and replies that did not
 * fit. None can be refused any further, so at the bound the oldest loses its connection. That one's client is not reading, and
 * a newcomer such as a health check always finds room. Owned by the listener's thread.
 */
final class Overflow {
    private final long mostBytes;
    private final Budget.Lease memory;
    private final SequencedMap<Exchange, Long> held = new LinkedHashMap<>();

    Overflow(Budget budget, long mostBytes) {
        this.mostBytes = mostBytes;
        this.memory = budget.lease(":overflow", Budget.Lane.READS);
    }

    void hold(Exchange exchange, long bytes) {
        release(exchange);
        while (!held.isEmpty() && memory.bytes() + bytes > mostBytes) {
            var oldest = held.firstEntry().getKey();
            release(oldest);
            oldest.drop();
        }
        held.put(exchange, bytes);
        memory.resize(memory.bytes() + bytes);
    }

    void release(Exchange exchange) {
        var bytes = held.isEmpty() ? null : held.remove(exchange);
        if (bytes != null) {
            memory.resize(memory.bytes() - bytes);
        }
    }
}
