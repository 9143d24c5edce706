package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.parcel.Packer;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.pipeline.sink.TransferLookup;

/**
 * Saves the chunks of imports about in the order that they came, as fast as the slowest writer takes them. History goes in parcels
 * while the {@link Packer} is open. A chunk whose parcel fails goes through the log, as all else does. Owned by the front loop.
 */
final class ImportQueue {
    private static final int MAX_WAITING = 128;
    private static final int MAX_UNDER_WAY = 16;
    private static final int MAX_UNDER_WAY_IN_PARCELS = 128;

    /** Beside live traffic, one chunk goes at a time, and then the writers rest this many times as long as it took. */
    private static final int REST_FACTOR = 2;

    /** All nodes together keep about this much on its way into the log. More would only queue at the leader. */
    private static final long UNSAVED_BYTES_OF_ALL = 16 << 20;

    /** No chunk follows one that has been unsaved for this long, so that the leader's queue is short on slow machines too. */
    private static final long SLOW_SAVE_NANOS = Nanos.millis(300);

    /** Nor one that is this old, which keeps notices well within the time after which transfers are refused. */
    private static final long SLOW_NOTICE_NANOS = Nanos.millis(700);

    /** Beside live traffic, chunks wait for a writer that is this far behind. */
    private static final long LIVE_LAG_NANOS = Nanos.millis(100);

    private static final long MAX_WAIT_NANOS = Nanos.seconds(10);
    private static final long GIVE_UP_NANOS = Nanos.seconds(20);

    private static final class Load {
        final Chunk chunk;
        final Amendment rows;
        final List<Event> events;
        final CompletableFuture<Receipt> result;
        final long cameNanos;
        final int bytes;
        final Job job = new Job(0);

        /** The rows that may have lost their ids to other transfers. */
        final List<Integer> doubtful = new ArrayList<>();

        long sentNanos;
        long firstPosition;
        boolean isSent;
        boolean isSaved;
        boolean isNew;

        /** Null unless it is history, and has not been tried in a parcel in vain. */
        Events.@Nullable History history;

        boolean isInParcel;
        boolean isBeingPacked;

        Load(Chunk chunk, Amendment rows, CompletableFuture<Receipt> result, long cameNanos) {
            this.chunk = chunk;
            this.rows = rows;
            this.events = rows.events();
            this.result = result;
            this.cameNanos = cameNanos;
            history = Events.packed(events) instanceof Events.History packed ? packed : null;
            bytes = history == null ? 0 : history.bytes();
        }

        boolean isSlow(long nowNanos) {
            return nowNanos - sentNanos >= (isSaved || isBeingPacked ? SLOW_NOTICE_NANOS : SLOW_SAVE_NANOS);
        }

        long lastPosition() {
            return firstPosition + events.size() - 1;
        }
    }

    private final Loop loop;
    private final Ledger ledger;
    private final Outbox outbox;
    private final Amendments amendments;
    private final Headroom headroom;
    private final TransferLookup lookup;
    private final Packer packer;
    private final ArrayDeque<Load> waiting = new ArrayDeque<>();
    private final List<Load> underWay = new ArrayList<>();
    private long restUntilNanos;
    private long busyNanos;

    /** Not kept up beside live traffic, unless chunks come. */
    private @Nullable WriterBacklogs backlogs;

    ImportQueue(
            Loop loop, Ledger ledger, Outbox outbox, Amendments amendments, Headroom headroom, TransferLookup lookup) {
        this.loop = loop;
        this.ledger = ledger;
        this.outbox = outbox;
        this.amendments = amendments;
        this.headroom = headroom;
        this.lookup = lookup;
        this.packer = amendments.packer();
        this.restUntilNanos = loop.nowNanos();
    }

    void add(Chunk chunk, Amendment rows, CompletableFuture<Receipt> result) {
        if (waiting.size() >= MAX_WAITING) {
            result.complete(new Receipt.Refused("Too many chunks are waiting"));
        } else {
            waiting.add(new Load(chunk, rows, result, loop.nowNanos()));
            sendMore();
        }
    }

    void onAnnounced(Change.Announced notice) {
        for (var load : List.copyOf(underWay)) {
            if (load.firstPosition > 0) {
                Arrays.stream(notice.voids())
                        .filter(position -> position >= load.firstPosition && position <= load.lastPosition())
                        .forEach(position -> load.doubtful.add((int) (position - load.firstPosition)));
                if (load.lastPosition() <= notice.through()) {
                    load.firstPosition = 0;
                    findConflicts(load);
                }
            }
        }
    }

    void tick() {
        long now = loop.nowNanos();
        // A node that has fallen behind the log gives its chunks back, for the others to take.
        while (!waiting.isEmpty()
                && (now - waiting.element().cameNanos > outbox.deadline().stretch(MAX_WAIT_NANOS)
                        || !outbox.isInTouch())) {
            waiting.remove()
                    .result
                    .complete(new Receipt.Refused(headroom.refusal().orElse("The writers are behind")));
        }
        if (!underWay.isEmpty()
                && now - underWay.getFirst().sentNanos > outbox.deadline().stretch(GIVE_UP_NANOS)) {
            finish(underWay.getFirst(), new Receipt.Unknown());
        }
        watchWriters(now);
        sendMore();
    }

    private void watchWriters(long now) {
        if (!waiting.isEmpty() || !underWay.isEmpty() || (backlogs != null && !headroom.hasLiveTraffic())) {
            busyNanos = now;
            backlogs = backlogs != null
                    ? backlogs
                    : new WriterBacklogs(
                            headroom.loneImportLagNanos(),
                            ledger.placement().holders().size(),
                            ledger.lastPosition());
        } else if (now - busyNanos > MAX_WAIT_NANOS) {
            backlogs = null;
        }
        if (backlogs != null) {
            backlogs.tick(
                    now,
                    ledger.index(),
                    ledger.lastPosition(),
                    headroom.statuses().toList());
        }
    }

    private void sendMore() {
        while (!waiting.isEmpty() && hasRoom(goesInParcel(waiting.element()))) {
            var load = waiting.remove();
            load.isInParcel = goesInParcel(load);
            load.sentNanos = loop.nowNanos();
            underWay.add(load);
            if (headroom.hasLiveTraffic()) {
                amendments.prepare(load.rows, () -> send(load));
            } else {
                send(load);
            }
        }
    }

    private boolean goesInParcel(Load load) {
        return load.history != null && packer.isOpen();
    }

    private void send(Load load) {
        load.isSent = true;
        if (load.isInParcel && load.history != null) {
            load.isBeingPacked = true;
            packer.add(load.history, handle -> {
                load.isBeingPacked = false;
                handle.ifPresentOrElse(
                        rows -> offer(load, new Amendment(rows.asList(), load.rows.author())),
                        () -> sendThroughTheLog(load));
            });
        } else {
            offer(load, load.rows);
        }
    }

    private void offer(Load load, Amendment rows) {
        if (underWay.contains(load)) {
            load.sentNanos = loop.nowNanos();
            amendments.load(load.chunk, rows, saved -> onSaved(load, saved), receipt -> {
                if (load.isInParcel && receipt instanceof Receipt.Outdated) {
                    sendThroughTheLog(load);
                } else {
                    finish(load, receipt);
                }
            });
        }
    }

    /** It is certainly not saved yet. It waits its turn again, since the log takes fewer chunks at once. */
    private void sendThroughTheLog(Load load) {
        if (underWay.remove(load)) {
            load.history = null;
            load.isSent = false;
            waiting.addFirst(load);
            sendMore();
        }
    }

    private boolean hasRoom(boolean inParcel) {
        boolean isTurn = headroom.hasLiveTraffic()
                ? underWay.isEmpty() && loop.nowNanos() - restUntilNanos >= 0 && writersAreCurrent()
                : underWay.isEmpty() || keepsUp(inParcel);
        return isTurn
                && (backlogs == null || !backlogs.anyTooLong())
                && headroom.refusal().isEmpty();
    }

    private boolean writersAreCurrent() {
        return headroom.statuses().noneMatch(status -> status.ready() && status.writerLagNanos() > LIVE_LAG_NANOS);
    }

    /** A chunk that still waits for the reading of mules' neighbours must not be overtaken. */
    private boolean keepsUp(boolean inParcel) {
        long now = loop.nowNanos();
        int alike = 0;
        long parcelledBytes = 0;
        for (var load : underWay) {
            if (!load.isSent || load.isSlow(now)) {
                return false;
            }
            alike += load.isInParcel == inParcel ? 1 : 0;
            parcelledBytes += load.isInParcel ? load.bytes : 0;
        }
        boolean hasPlace = inParcel
                ? alike < MAX_UNDER_WAY_IN_PARCELS && parcelledBytes < packer.maxBytesUnderWay()
                : alike < MAX_UNDER_WAY;
        return hasPlace
                && outbox.unsavedBytes()
                        < UNSAVED_BYTES_OF_ALL / ledger.placement().members().size();
    }

    private void onSaved(Load load, List<Saved> saved) {
        load.isSaved = true;
        load.isNew = !saved.isEmpty();
        if (load.isNew) {
            load.firstPosition = SavedEvents.firstPositionOf(saved);
            sendMore();
            return;
        }
        // It was saved before, and its sender may never have heard which rows were void.
        IntStream.range(0, load.events.size())
                .filter(row -> load.events.get(row) instanceof Event.Payment)
                .forEach(load.doubtful::add);
        findConflicts(load);
    }

    /** A doubtful row counts as saved only if it is found, or if it would be forgotten by now anyway. */
    private void findConflicts(Load load) {
        var conflicts = new TreeSet<Integer>();
        var absent = new TreeSet<Integer>();
        Runnable answer =
                () -> finish(load, new Receipt.Loaded(List.copyOf(conflicts), List.copyOf(absent), load.isNew));
        int[] missing = {load.doubtful.size()};
        for (int row : load.doubtful) {
            var transfer = ((Event.Payment) load.events.get(row)).transfer();
            lookup.find(transfer.id(), Question.Lane.QUERY, load.job, first -> {
                if (first.isPresent() && !transfer.repeats(first.get().payment().transfer())) {
                    conflicts.add(row);
                } else if (first.isEmpty() && !ledger.hasForgotten(load.chunk.fileDigest())) {
                    conflicts.add(row);
                    absent.add(row);
                }
                if (--missing[0] == 0) {
                    answer.run();
                }
            });
        }
        if (load.doubtful.isEmpty()) {
            answer.run();
        }
    }

    private void finish(Load load, Receipt receipt) {
        long now = loop.nowNanos();
        restUntilNanos = now + Math.min(REST_FACTOR * (now - load.sentNanos), Nanos.seconds(1));
        underWay.remove(load);
        load.job.callOff();
        load.result.complete(receipt);
        sendMore();
    }
}
