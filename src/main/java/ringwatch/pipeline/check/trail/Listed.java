package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import ringwatch.base.wire.Encoder;
import ringwatch.base.wire.VarLongs;
import ringwatch.store.Edges;

/** The answer to a {@link Listing}. Most probes of a large round find nothing, and those take no room here. */
record Listed(List<Found> found) {
    static final Edges.Slice NOTHING = new Edges.Slice(new long[0], Edges.Cut.past(0), 0);

    private static final Listed EMPTY = new Listed(List.of());

    /** A slice of so many edges, in about 21 bytes each. A byte costs the network more than packing it does. */
    record Found(int probe, int edges, byte[] packed, Edges.Cut cut, long remaining) {
        private static Found of(int probe, Edges.Slice slice) {
            byte[] packed = Encoder.encode(slice.edges(), Found::pack);
            return new Found(probe, slice.edges().length / STRIDE, packed, slice.cut(), slice.remaining());
        }

        private static void pack(Output out, long[] longs) {
            long time = 0;
            for (int at = 0; at < longs.length; at += STRIDE) {
                out.writeLong(longs[at]);
                VarLongs.write(out, longs[at + 1]);
                VarLongs.writeSigned(out, longs[at + 2] - time);
                VarLongs.write(out, longs[at + 3]);
                time = longs[at + 2];
            }
        }

        private Edges.Slice unpack() {
            var in = new Input(packed);
            var longs = new long[edges * STRIDE];
            long time = 0;
            for (int at = 0; at < longs.length; at += STRIDE) {
                longs[at] = in.readLong();
                longs[at + 1] = VarLongs.read(in);
                time += VarLongs.readSigned(in);
                longs[at + 2] = time;
                longs[at + 3] = VarLongs.read(in);
            }
            return new Edges.Slice(longs, cut, remaining);
        }
    }

    interface Receiver {
        void accept(int probe, Edges.Slice slice);
    }

    static Listed of(Edges.Slice[] slices) {
        var found = new ArrayList<Found>(0);
        for (int probe = 0; probe < slices.length; probe++) {
            if (!isNothing(slices[probe])) {
                found.add(Found.of(probe, slices[probe]));
            }
        }
        return found.isEmpty() ? EMPTY : new Listed(found);
    }

    static boolean isNothing(Edges.Slice slice) {
        return slice.edges().length == 0 && slice.remaining() == 0;
    }

    /** One for each of so many probes. */
    Edges.Slice[] slices(int probes) {
        var slices = new Edges.Slice[probes];
        Arrays.fill(slices, NOTHING);
        for (var one : found) {
            slices[one.probe] = one.unpack();
        }
        return slices;
    }
}
