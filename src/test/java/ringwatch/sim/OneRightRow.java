package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;

/** Each live transfer has one row, which is the oracle's or a timeout, and is the same wherever and whenever it is seen. */
final class OneRightRow implements Checker {
    private final Witness witness;
    private final Map<Long, Row> rows = new HashMap<>();
    private final List<Row> feed = new ArrayList<>();
    private final Set<Long> inFeed = new HashSet<>();

    OneRightRow(Witness witness) {
        this.witness = witness;
    }

    @Override
    public void on(Seen seen) {
        switch (seen) {
            case Seen.Answered(var _, var _, var _, var _, Outcome.Decided(var row, boolean _)) -> check(row);
            case Seen.LookedUp(var _, var _, var _, Read.Found<StoredTransfer>(var stored))
            when stored.row() != null -> check(stored.row());
            case Seen.RowRead(var _, int place, var row) -> {
                check(row);
                if (place == feed.size()) {
                    require(inFeed.add(row.position()), "The feed has one row for a transfer", row);
                    feed.add(row);
                }
                require(
                        feed.get(place).equals(row),
                        "The feed of decisions is the same everywhere",
                        seen,
                        feed.get(place));
            }
            default -> {}
        }
    }

    @Override
    public void atEnd() {
        require(
                feed.size() == witness.liveTransfers,
                "Every live transfer has a row",
                feed.size(),
                witness.liveTransfers);
    }

    private void check(Row row) {
        var earlier = rows.putIfAbsent(row.position(), row);
        if (earlier != null) {
            require(earlier.equals(row), "A row never changes", earlier, row);
            return;
        }
        var first = witness.at(row.position(), row.id()).filter(Witness.First::isLive);
        require(first.isPresent(), "A row belongs to a saved live transfer", row);
        var truth = first.orElseThrow().reasons();
        var strong = truth.stream()
                .filter(reason -> witness.oracle.isStrong(row.position(), reason))
                .toList();
        var weak = truth.stream().filter(reason -> !strong.contains(reason)).toList();
        var rules = witness.oracle.rulesAt(row.position());
        var watched = strong.stream()
                .filter(reason -> rules.watches(reason, row.id()))
                .toList();
        var stopping =
                strong.stream().filter(reason -> !watched.contains(reason)).toList();
        var decision = stopping.stream()
                .map(reason -> rules.effectOf(reason, row.id()).decision())
                .max(Comparator.naturalOrder())
                .orElse(Decision.APPROVE);
        boolean agrees = row.timedOut()
                ? row.reasons().stream().allMatch(reason -> reason == Reason.TIMEOUT || strong.contains(reason))
                        && weak.containsAll(row.weakReasons())
                : row.reasons().equals(stopping)
                        && row.watchedReasons().equals(watched)
                        && row.weakReasons().equals(weak)
                        && row.decision() == decision;
        require(agrees, "A decision agrees with the oracle", row, strong, weak);
    }
}
