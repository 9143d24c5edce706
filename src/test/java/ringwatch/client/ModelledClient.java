package ringwatch.client;

/** Picks nodes as a {@link Lane} does, for a model of a cluster. */
public final class ModelledClient {
    private final NodeWeights weights;
    private final double[] credit;
    private int turn;

    public ModelledClient(int nodes) {
        weights = new NodeWeights(nodes, 0);
        credit = new double[nodes];
    }

    public int pick() {
        do {
            turn = (turn + 1) % credit.length;
            credit[turn] += weights.of(turn);
        } while (credit[turn] < 1);
        credit[turn]--;
        return turn;
    }

    public void onAnswer(int node, long tookNanos, double statedWeight, long nowNanos) {
        weights.onAnswer(node, tookNanos, statedWeight, nowNanos);
    }
}
