package ringwatch.check;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import ringwatch.cluster.Presence;
import ringwatch.cluster.Relief;

/**
 * Whose turn it is to check a position, as this node sees the cluster now. Turns go by position, not by account, so a
 * hub's checks spread over all nodes, and so do those of a node that is away.
 */
final class Rota {
    private static final int IN_LINE = 3;

    /** With fewer, a node has so few peers that its questions share packets anyway. */
    private static final int MIN_NODES_FOR_RUNS = 9;

    /** The more peers, the more questions it takes to fill a packet to each. */
    private static final int RUN_PER_NODE = 3;

    /** So many neighbouring positions go to one node, so that their questions share packets. */
    private final int runLength;

    private final int[] nodes;
    private final boolean[] up;
    private final boolean[] prompt;
    private final int[] reliefPercent;

    Rota(List<Integer> holders, Presence presence, Relief relief) {
        nodes = holders.stream().mapToInt(Integer::intValue).toArray();
        runLength = nodes.length < MIN_NODES_FOR_RUNS ? 1 : RUN_PER_NODE * nodes.length;
        up = new boolean[nodes.length];
        prompt = new boolean[nodes.length];
        reliefPercent = new int[nodes.length];
        for (int i = 0; i < nodes.length; i++) {
            up[i] = presence.isUp(nodes[i]);
            prompt[i] = presence.takesTurns(nodes[i]);
            reliefPercent[i] = relief.percentOf(nodes[i]);
        }
    }

    /** The first in line, or -1 if no node is up. */
    int owner(long position) {
        if (takes(position, 0)) {
            return nodes[turn(position, 0)];
        }
        var line = line(position);
        return line.isEmpty() ? -1 : line.getInt(0);
    }

    /** The first three nodes that are up, with those that do not take this turn at the back. */
    IntList line(long position) {
        var line = new IntArrayList(IN_LINE);
        int prompts = 0;
        for (int place = 0; place < nodes.length && line.size() < IN_LINE; place++) {
            int at = turn(position, place);
            if (up[at]) {
                line.add(takes(position, place) ? prompts++ : line.size(), nodes[at]);
            }
        }
        return line;
    }

    /** The positions of one run have the same line. */
    long run(long position) {
        return position / runLength;
    }

    /** A node whose writer lags takes no turn, and a strained one passes some of its own on. */
    private boolean takes(long position, int place) {
        int at = turn(position, place);
        return prompt[at]
                && (place > 0 || Math.floorMod(HashCommon.murmurHash3(run(position)), 100) >= reliefPercent[at]);
    }

    private int turn(long position, int place) {
        long run = run(position);
        long skip = place == 0 ? 0 : 1 + (run / nodes.length + place) % (nodes.length - 1);
        return (int) ((run + skip) % nodes.length);
    }
}
