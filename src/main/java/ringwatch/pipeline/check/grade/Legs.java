package ringwatch.pipeline.check.grade;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Twin;
import ringwatch.pipeline.check.Agenda;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Selection;

/**
 * Reads the legs and steps of strong evidence. An imported one is also undone if the {@link Twin} is that it gives way to, which takes a
 * further round to tell.
 */
public record Legs(Agenda agenda, Keys keys, Subject subject) {
    private static final int MOST_OF_ONE_AMOUNT = 256;

    public void read(long ref, Consumer<Standing> then) {
        Standing.read(agenda, subject, ref, own -> {
            if (own.isImported() && !own.isUndone()) {
                listAlike(own.transfer(), Direction.OUT, alike -> withTwins(own.transfer(), ref, alike, then));
            } else {
                then.accept(own);
            }
        });
    }

    /** In their order. */
    public void readAll(List<Long> refs, Consumer<List<Standing>> then) {
        var all = new Standing[refs.size()];
        var onRead = Agenda.afterAll(all.length, () -> then.accept(List.of(all)));
        IntStream.range(0, all.length)
                .forEach(i -> read(refs.get(i), standing -> {
                    all[i] = standing;
                    onRead.run();
                }));
    }

    /** From the payer's edges, or else the payee's. If both have too many of this very amount, a twin may be missed. */
    private void listAlike(Transfer transfer, Direction side, Consumer<List<Edge>> then) {
        boolean isPayers = side == Direction.OUT;
        long account = keys.key(isPayers ? transfer.payer() : transfer.payee());
        long other = keys.key(isPayers ? transfer.payee() : transfer.payer());
        long amount = transfer.amountMinor();
        var question = new Activity(
                account,
                amount,
                0,
                Transfer.MAX_TIME_MICROS,
                Selection.Order.ANY,
                MOST_OF_ONE_AMOUNT,
                subject.forgottenThrough(),
                subject.position(),
                amount);
        agenda.ask(keys.shard(account), question, found -> {
            if (isPayers && found.edges().size() >= MOST_OF_ONE_AMOUNT) {
                listAlike(transfer, Direction.IN, then);
            } else {
                then.accept(found.edges().stream()
                        .filter(edge ->
                                edge.direction() == side && edge.other() == other && edge.amountMinor() == amount)
                        .toList());
            }
        });
    }

    private void withTwins(Transfer imported, long ref, List<Edge> alike, Consumer<Standing> then) {
        var others = alike.stream().filter(edge -> edge.ref() != ref).toList();
        var undone = new ArrayList<Twin>();
        var onRead = Agenda.afterAll(
                others.size(),
                () -> then.accept(
                        new Standing(imported, undone.stream().anyMatch(new Twin(imported, true)::givesWayTo), true)));
        others.forEach(edge -> Standing.read(agenda, subject, edge.ref(), other -> {
            if (other.isUndone()) {
                undone.add(new Twin(other.transfer(), other.isImported()));
            }
            onRead.run();
        }));
    }
}
