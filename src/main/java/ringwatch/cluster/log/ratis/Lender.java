package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/**
 * Answers a {@link Borrower}. It runs on the loop, so no leader's entries come between its reads. Those may wait for the
 * disk, which holds up nobody while there is no leader.
 */
record Lender(Context context, RaftServer server) {
    Message lend(int borrower, Message.Borrow request) throws IOException {
        var division = server.getDivision(context.group());
        var point = Replica.trimPoint(division);
        long first = Math.max(
                point.index() + 1, Math.min(request.from(), request.last().index()));
        var previous = Replica.placeOf(division, first - 1);
        if (previous == null
                || !Replica.isLeaderless(division.getInfo(), context.node())
                || !Replica.last(division).equals(request.last())
                || !context.hazards().lendsTo(borrower)) {
            throw new RaftException("This member has a leader, or another log than was asked for");
        }
        var entries = read(division, first);
        boolean isTrimmed = previous.equals(point) && !point.equals(Place.NOWHERE);
        return new Message.Lent(
                previous, entries, isTrimmed ? TrimPoint.of(division).pack().toByteArray() : null);
    }

    private List<byte[]> read(RaftServer.Division division, long first) throws RaftLogIOException {
        try {
            return Appender.read(division.getRaftLog(), first).stream()
                    .map(LogEntryProto::toByteArray)
                    .toList();
        } catch (RaftLogIOException e) {
            if (division.getInfo().isAlive()) {
                context.fatal().accept(e);
            }
            throw e;
        }
    }
}
