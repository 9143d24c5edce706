package ringwatch.serve.casework;

import static ringwatch.base.model.Payments.sum;
import static ringwatch.serve.casework.Sentence.count;
import static ringwatch.serve.casework.Sentence.span;

import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Payments;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.CaseFile.Exhibit;
import ringwatch.serve.casework.Gradings.Suspicion;

/** Explains a {@code pass_through} from the transfers that it cites. Its account is the judged transfer's payer. */
record PassExplanation() implements Explanation.Graded {
    @Override
    public String summary(Exhibit exhibit, Currency currency) {
        var in = own(exhibit, Transfer::payee);
        var out = own(exhibit, Transfer::payer);
        return "%s received %s from %s, and passed %s on to %s in %s."
                .formatted(
                        exhibit.subject().transfer().payer(),
                        Sentence.money(sum(in), currency),
                        count(distinct(in, Transfer::payer), "payer"),
                        Sentence.money(sum(out), currency),
                        count(distinct(out, Transfer::payee), "payee"),
                        span(List.of(in.getFirst(), out.getLast())));
    }

    @Override
    public String strength(Exhibit exhibit, Rules rules, Currency currency) {
        return "that is more than the account had received before, within %s, and %s"
                .formatted(span(rules.busyWindowMicros()), exhibit.isWhole() ? shape(exhibit) : "of where it went");
    }

    @Override
    public String lack(Rules rules) {
        return "the account had received as much before, within %s, or the money did not go abroad, through a funnel or a relay, or to a payee who gathers such sums"
                .formatted(span(rules.busyWindowMicros()));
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

    /** Only a relay and a gathering cite transfers between other accounts. */
    private static String shape(Exhibit exhibit) {
        var account = exhibit.subject().transfer().payer();
        var further = cited(exhibit)
                .filter(leg -> !leg.payer().equals(account) && !leg.payee().equals(account))
                .toList();
        var in = own(exhibit, Transfer::payee);
        if (further.isEmpty()) {
            return Payments.isFunnel(in, own(exhibit, Transfer::payer))
                    ? "the money of many payers went to few payees"
                    : "it went to a high-risk country";
        }
        var payee = exhibit.subject().transfer().payee();
        return further.stream().allMatch(leg -> leg.payee().equals(payee))
                        && in.stream().noneMatch(leg -> leg.payer().equals(payee))
                ? "the payee has gathered unusual sums from three payers or more"
                : "an account that it dealt with had just received unusual sums too";
    }

    private static List<Transfer> own(Exhibit exhibit, Function<Transfer, Name> end) {
        var account = exhibit.subject().transfer().payer();
        return cited(exhibit).filter(leg -> end.apply(leg).equals(account)).toList();
    }

    private static Stream<Transfer> cited(Exhibit exhibit) {
        return exhibit.legs().stream().map(TransferFile::transfer);
    }

    private static int distinct(List<Transfer> legs, Function<Transfer, Name> end) {
        return (int) legs.stream().map(end).distinct().count();
    }
}
