package ringwatch.sim;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.log.ReplicatedLog;

/** Stands in for an earlier release: until the format is raised, it labels each entry with an older one, so nodes store what that would. */
final class RelabelledLog {
    private RelabelledLog() {}

    static ReplicatedLog over(ReplicatedLog log, int format) {
        return (ReplicatedLog) Proxy.newProxyInstance(
                ReplicatedLog.class.getClassLoader(), new Class<?>[] {ReplicatedLog.class}, (_, method, arguments) -> {
                    if (method.getName().equals("append")) {
                        arguments[0] = relabel((byte[]) arguments[0], format);
                    }
                    try {
                        return method.invoke(log, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private static byte[] relabel(byte[] entry, int format) {
        var envelope = Codec.of(Envelope.class).decode(entry);
        return Envelope.open(new ReplicatedLog.Entry(0, 0, entry)).format() == Formats.WRITTEN.oldest()
                ? Envelope.seal(format, envelope.wallMicros(), envelope.proposals())
                : entry;
    }
}
