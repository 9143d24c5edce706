package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Citations.Cited;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Reads timeouts by the thousand, for {@link LateReleases}. Nodes know its questions from format 6 on. */
record Timeouts(Archive archive, Standings standings) {
    /** A transfer that timed out, and the shard of its id. */
    record Timeout(int shard, long position) {}

    /** The first of a shard's timeouts whose rows have numbers above one and through another. */
    @WireId(780)
    record Scan(long after, long through, int most) implements Question.Query<Part> {}

    /** It has looked through that number. */
    record Part(List<Timeout> items, long through) {}

    @WireId(781)
    record IfWaiting(long position) implements Question.Query<Archive.MaybeTransfer> {}

    /** What the front loop knows at the moment of a read. */
    record Known(Checked checked, Predicate<Cited> mayBeCited) {
        /** The checks of the timeouts that it is for must have ended. */
        static Known of(Ledger ledger, LatelyCited cited) {
            return new Known(new Checked(Long.MAX_VALUE, _ -> false, Requests.of(ledger)), cited.mayBeCited());
        }
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Part.class, this::scan);
        answers.serve(IfWaiting.class, Archive.MaybeTransfer.class, (shard, ask) -> {
            var file = ask.position > archive.facts.cutoff().records() ? archive.transfer(shard, ask.position) : null;
            return new Archive.MaybeTransfer(file != null && file.isWaiting() ? file : null);
        });
    }

    /** Of those that wait, and whose own findings would not have stopped them. */
    void standings(
            Reads reads, List<Timeout> timeouts, Known known, Inquiries.Moment moment, Consumer<List<Standing>> done) {
        reads.<Timeout, Archive.MaybeTransfer>askAll(
                timeouts, Timeout::shard, each -> new IfWaiting(each.position), found -> {
                    var files = found.stream()
                            .map(Archive.MaybeTransfer::file)
                            .filter(Objects::nonNull)
                            .filter(file -> !file.hasStoppingFinding())
                            .toList();
                    standings.read(reads, files, known.mayBeCited, known.checked, moment, done);
                });
    }

    private Part scan(int shard, Scan ask) {
        var items = new ArrayList<Timeout>();
        long[] through = {ask.through};
        archive.facts
                .stored()
                .scanNumbers(shard, Table.TIMEOUTS, FactKey.NONE, ask.after, ask.through, (key, value) -> {
                    if (items.size() == ask.most) {
                        through[0] = FactKey.number(key) - 1;
                        return false;
                    }
                    return items.add(new Timeout(shard, FactKey.number(value)));
                });
        return new Part(items, through[0]);
    }
}
