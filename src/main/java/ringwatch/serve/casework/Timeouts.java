package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Aging;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Reads timeouts by the thousand, for {@link LateReleases}. Nodes know its questions from format 6 on. */
final class Timeouts {
    /** For fewer, it is as cheap to look each one's citations up. */
    private static final int MANY = 4;

    /** A transfer that timed out, and the shard of its id. */
    record Timeout(int shard, long position) {}

    /** The first of a shard's timeouts whose rows have numbers above one and through another. */
    @WireId(780)
    record Scan(long after, long through, int most) implements Question.Query<Part> {}

    /** It has looked through that number. */
    record Part(List<Timeout> items, long through) {}

    @WireId(781)
    record IfWaiting(long position) implements Question.Query<Archive.MaybeTransfer> {}

    /** What the alerts of a shard's cases cite, above one number and through another. */
    @WireId(782)
    record CitedLately(long after, long through, int mostAlerts) implements Question.Query<Archive.SomeIds> {}

    /** What the ledger knows at the moment of a read. The marks come newest first. */
    record Known(Checked checked, List<Aging.Progress> marks) {
        /** On the front loop. The checks of the timeouts that it is for must have ended. */
        static Known of(Ledger ledger) {
            var ages = LongStream.iterate(Nanos.millis(250), age -> age < Nanos.seconds(60), age -> 2 * age);
            return new Known(
                    new Checked(Long.MAX_VALUE, _ -> false, Requests.of(ledger)),
                    ages.mapToObj(age -> ledger.aging().progressAtAge(age / 1000))
                            .toList());
        }

        /** No alert through this number cites a transfer from a position on, since none cites what was not announced. */
        long alertsBefore(long position) {
            return marks.stream()
                    .filter(mark -> mark.announced() > 0 && mark.announced() < position)
                    .mapToLong(Aging.Progress::alerts)
                    .findFirst()
                    .orElse(0);
        }
    }

    private final Archive archive;
    private final Standings standings;

    Timeouts(Archive archive, Standings standings) {
        this.archive = archive;
        this.standings = standings;
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Part.class, this::scan);
        answers.serve(IfWaiting.class, Archive.MaybeTransfer.class, (shard, ask) -> {
            var file = ask.position > archive.facts.cutoff().records() ? archive.transfer(shard, ask.position) : null;
            return new Archive.MaybeTransfer(file != null && file.isWaiting() ? file : null);
        });
        answers.serve(CitedLately.class, Archive.SomeIds.class, (shard, ask) -> {
            var ids = new ArrayList<Name>();
            int[] left = {ask.mostAlerts};
            archive.alerts(shard, ask.after, ask.through, alert -> left[0]-- > 0 && ids.addAll(alert.cited()));
            return new Archive.SomeIds(ids, left[0] >= 0);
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
                    whichMayBeCited(
                            reads,
                            files,
                            known,
                            moment,
                            mayBeCited -> standings.read(reads, files, mayBeCited, known.checked, moment, done));
                });
    }

    /** Any shard may have a case that cites a transfer. To read their few alerts since is cheaper than to look all transfers up on each. */
    private void whichMayBeCited(
            Reads reads,
            List<TransferFile> files,
            Known known,
            Inquiries.Moment moment,
            Consumer<Predicate<TransferFile>> then) {
        long after = known.alertsBefore(
                files.stream().mapToLong(TransferFile::position).min().orElse(0));
        if (files.size() < MANY || after < moment.cutoff().alerts()) {
            then.accept(_ -> true);
            return;
        }
        reads.askEveryShard(archive.keys.shards(), new CitedLately(after, moment.alerts(), files.size()), parts -> {
            var cited = new HashSet<Name>();
            parts.forEach(part -> cited.addAll(part.ids()));
            boolean isAll = parts.stream().allMatch(Archive.SomeIds::complete);
            then.accept(file -> !isAll || cited.contains(file.transfer().id()));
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
