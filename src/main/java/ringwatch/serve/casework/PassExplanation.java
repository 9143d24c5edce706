package ringwatch.serve.casework;

import static ringwatch.serve.casework.Sentence.count;
import static ringwatch.serve.casework.Sentence.span;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Passage;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.CaseFile.Exhibit;
import ringwatch.serve.casework.Gradings.Suspicion;

/** Explains a {@code pass_through} by the {@link Passage} that its check recorded. Before format 7 none did. */
record PassExplanation() implements Explanation.Graded {
    private static final String SHAPES = "abroad, through a funnel or a relay, or to a payee who gathers such sums";

    @Override
    public String summary(Exhibit exhibit, Currency currency) {
        var judged = exhibit.subject().transfer();
        var recorded = exhibit.alert().evidence().passage();
        var passage = recorded == null ? ofBareSpan(exhibit) : recorded;
        if (passage == null) {
            return "%s passed on money that it had just received, and paid %s to %s."
                    .formatted(judged.payer(), Sentence.money(judged, currency), judged.payee());
        }
        return "%s received %s from %s, and passed %s on to %s in %s."
                .formatted(
                        judged.payer(),
                        Sentence.money(new BigInteger(passage.incomeMinor()), currency),
                        count(passage.payers(), "payer"),
                        Sentence.money(new BigInteger(passage.outgoMinor()), currency),
                        count(passage.payees(), "payee"),
                        span(judged.timeMicros() - passage.startMicros()));
    }

    @Override
    public String strength(Exhibit exhibit, Rules rules, Currency currency) {
        var passage = exhibit.alert().evidence().passage();
        var shape = switch (passage == null ? Passage.Shape.NONE : passage.shape()) {
            case NONE -> "the money went " + SHAPES;
            case ABROAD -> "it went to a high-risk country";
            case FUNNEL -> "the money of many payers went to few payees";
            case RELAY -> "its largest payer had just received unusual sums too";
            case GATHER -> "the payee has gathered unusual sums from three payers or more";
        };
        return "the account received more than it had %s, and %s".formatted(earlier(rules), shape);
    }

    @Override
    public String lack(Rules rules) {
        return "the account had received as much, or very often, %s, or the money did not go %s"
                .formatted(earlier(rules), SHAPES);
    }

    @Override
    public Stream<Suspicion> suspicions(Exhibit exhibit, Rules rules) {
        return Stream.of();
    }

    @Override
    public Optional<String> busyWith(Exhibit exhibit, Rules rules) {
        return Optional.empty();
    }

    @Override
    public boolean needsRecentLegs() {
        return false;
    }

    /** Null unless all that it cites is surely its span. A relay or a gathering cites a leg between others, or one to a payer. */
    private static @Nullable Passage ofBareSpan(Exhibit exhibit) {
        var account = exhibit.subject().transfer().payer();
        var legs = exhibit.legs().stream().map(TransferFile::transfer).toList();
        var in = legs.stream().filter(leg -> leg.payee().equals(account)).toList();
        var out = legs.stream().filter(leg -> leg.payer().equals(account)).toList();
        var payers = in.stream().map(Transfer::payer).distinct().toList();
        var payees = out.stream().map(Transfer::payee).distinct().toList();
        return exhibit.isWhole() && in.size() + out.size() == legs.size() && Collections.disjoint(payers, payees)
                ? new Passage(
                        legs.getFirst().timeMicros(),
                        sum(in),
                        payers.size(),
                        sum(out),
                        payees.size(),
                        Passage.Shape.NONE)
                : null;
    }

    private static String sum(List<Transfer> legs) {
        return legs.stream()
                .map(leg -> BigInteger.valueOf(leg.amountMinor()))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .toString();
    }

    private static String earlier(Rules rules) {
        return "between %s and %s before this transfer (in sums of at least a fiftieth of it)"
                .formatted(span(rules.busyWindowMicros()), span(rules.passWindowMicros()));
    }
}
