package ringwatch.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * One entry of the log as the leader writes it. The proposals stay packed, so the leader does no work for each event.
 *
 * @param version of the format that was in force, which says what the entry means
 */
public record Envelope(int version, long wallMicros, List<byte[]> proposals) {
    /** Three versions came before the first release. */
    private static final int VERSION_LESS_FORMAT = 3;

    private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);

    /** An entry, unpacked and ready for the ledger. */
    public record Opened(int format, long index, long term, long wallMicros, List<Proposal> proposals, int bytes) {
        public Opened(long index, long term, long wallMicros, List<Proposal> proposals, int bytes) {
            this(Formats.NEWEST, index, term, wallMicros, proposals, bytes);
        }

        /** About how much history it cites in parcels. */
        public long parcelledBytes() {
            return sumOfHandles(Events.Parcelled::bytes);
        }

        /** What keeping it costs a node: its own bytes, and about this part of its parcels. */
        public long bytesOnOneOf(int nodes) {
            return bytes + parcelledBytes() * Placement.COPIES / Math.max(Placement.COPIES, nodes);
        }

        /** All that it cites, whether or not they count. */
        public List<Events.Parcelled> handles() {
            var handles = new ArrayList<Events.Parcelled>(0);
            for (var proposal : proposals) {
                if (proposal instanceof Proposal.Amended amended
                        && amended.batch().events() instanceof Events.Parcelled handle) {
                    handles.add(handle);
                }
            }
            return handles;
        }

        /** How many rows that history has. */
        public long parcelledRows() {
            return sumOfHandles(Events.Parcelled::size);
        }

        private long sumOfHandles(ToIntFunction<Events.Parcelled> measure) {
            long cited = 0;
            for (var handle : handles()) {
                cited += measure.applyAsInt(handle);
            }
            return cited;
        }

        /** Empty in the formats before 3. */
        Optional<Proposal.Uptime> uptime() {
            return !proposals.isEmpty() && proposals.getLast() instanceof Proposal.Uptime uptime
                    ? Optional.of(uptime)
                    : Optional.empty();
        }
    }

    public static byte[] seal(int format, long wallMicros, List<byte[]> proposals) {
        return CODEC.encode(new Envelope(format + VERSION_LESS_FORMAT, wallMicros, proposals));
    }

    public static byte[] seal(long wallMicros, List<byte[]> proposals) {
        return seal(Formats.NEWEST, wallMicros, proposals);
    }

    public static Opened open(ReplicatedLog.Entry entry) {
        var envelope = CODEC.decode(entry.bytes());
        int format = Formats.requireKnown(envelope.version - VERSION_LESS_FORMAT, "An entry of the log");
        var proposals = new ArrayList<Proposal>(envelope.proposals.size());
        envelope.proposals.forEach(proposal -> proposals.add(Proposal.CODEC.decode(proposal)));
        return new Opened(format, entry.index(), entry.term(), envelope.wallMicros, proposals, entry.bytes().length);
    }
}
