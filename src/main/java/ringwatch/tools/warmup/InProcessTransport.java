package ringwatch.tools.warmup;

import java.util.List;
import java.util.Map;
import ringwatch.base.model.Member;
import ringwatch.cluster.mesh.Transport;
import ringwatch.cluster.mesh.Transport.Receiver;

/** Passes frames between nodes in one process. */
record InProcessTransport(int self, Map<Integer, Receiver> receivers) implements Transport {
    @Override
    public void listen(Receiver receiver) {
        receivers.put(self, receiver);
    }

    @Override
    public void meet(List<Member> members) {}

    @Override
    public void send(int to, byte[] frame) {
        receivers.getOrDefault(to, (_, _) -> {}).receive(self, frame);
    }
}
