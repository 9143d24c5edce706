package ringwatch.tools.bench;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.tools.audit.Records;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Rows;

/** Makes a run's requests in their order, ahead of time and on a thread of its own, so that none is late for being made. */
final class Requests implements AutoCloseable {
    private static final int TRANSFERS_IN_A_LOT = 256;
    private static final int LOTS_AHEAD = 16;

    /** Sends itself. */
    interface Request extends Supplier<CompletableFuture<Reply>> {}

    private final Records records;
    private final Banks banks;
    private final Meridian meridian;
    private final Schedule schedule;
    private final ExecutorService maker = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("bench-requests").daemon().factory());
    private final Queue<CompletableFuture<List<Request>>> lots = new ArrayDeque<>();
    private Iterator<Request> lot = Collections.emptyIterator();
    private int orderedTurns;

    Requests(Records records, Banks banks, Meridian meridian, Schedule schedule) {
        this.records = records;
        this.banks = banks;
        this.meridian = meridian;
        this.schedule = schedule;
        order();
    }

    /** For one thread. The schedule must have one more. */
    Request next() {
        if (!lot.hasNext()) {
            lot = lots.remove().join().iterator();
            order();
        }
        return lot.next();
    }

    @Override
    public void close() {
        maker.shutdownNow();
    }

    private void order() {
        int lotTurns = Math.ceilDiv(TRANSFERS_IN_A_LOT, schedule.lines()) * schedule.lines();
        while (lots.size() < LOTS_AHEAD && orderedTurns < schedule.turns()) {
            int from = orderedTurns;
            int to = Math.min(from + lotTurns, schedule.turns());
            lots.add(CompletableFuture.supplyAsync(() -> make(from, to), maker));
            orderedTurns = to;
        }
    }

    private List<Request> make(int fromTurn, int toTurn) {
        var requests = new ArrayList<Request>();
        for (int turn = fromTurn; turn < toTurn; turn += schedule.lines()) {
            requests.add(make(turn));
        }
        return requests;
    }

    private Request make(int firstTurn) {
        if (schedule.lines() > 1) {
            var bodies = IntStream.range(firstTurn, firstTurn + schedule.lines())
                    .mapToObj(this::body)
                    .toList();
            return () -> banks.client().submitLines(bodies);
        }
        var call = banks.sign(Call.transfers(Call.JSON, body(firstTurn)), meridian, schedule.liveIndex(firstTurn));
        return () -> banks.client().call(call);
    }

    private byte[] body(int turn) {
        return Rows.json(meridian.live(schedule.liveIndex(turn)), records.currency());
    }
}
