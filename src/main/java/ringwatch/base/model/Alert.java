package ringwatch.base.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one alert for a transfer and a reason.
 *
 * @param number its place in the feed of alerts, from 1 and without gaps
 * @param position the transfer's, as is {@code amountMinor}
 * @param ofPayee it is a report that joins its payee's case, and opens none of its own
 * @param watched it is strong, but the rules only watched its reason
 * @param ofPosition it is a report with a case of its own, which a later transfer with the same id does not share
 * @param arrivals of a report, as its money was traced when it was made
 */
public record Alert(
        long number,
        Name transfer,
        long position,
        long amountMinor,
        Evidence evidence,
        long announcedThrough,
        long madeAtMicros,
        @Since(6) boolean ofPayee,
        @Since(6) boolean watched,
        @Since(6) List<Arrival> arrivals,
        @Since(7) boolean ofPosition) {
    private static final int CASE_ID_BYTES = 16;

    /** A payment that brought traced money to an account where some rests, and that account's bank. */
    public record Arrival(String bank, Name account, long amountMinor, long timeMicros) {}

    /** As before format 6. */
    public Alert(
            long number,
            Name transfer,
            long position,
            long amountMinor,
            Evidence evidence,
            long announcedThrough,
            long madeAtMicros) {
        this(
                number,
                transfer,
                position,
                amountMinor,
                evidence,
                announcedThrough,
                madeAtMicros,
                false,
                false,
                List.of(),
                false);
    }

    /** Its number and its times are those of the place in the log at which the report is saved. */
    public static Alert ofReport(Transfer transfer, long position, boolean ofPayee) {
        var evidence = new Evidence(
                Reason.REPORT,
                List.of(transfer.id()),
                Stream.of(transfer.payer(), transfer.payee()).distinct().toList(),
                List.of(),
                position);
        long amount = transfer.amountMinor();
        return new Alert(0, transfer.id(), position, amount, evidence, 0, 0, ofPayee, false, List.of(), false);
    }

    /** Of a report, from format 7 on. */
    public Alert apartFromNamesakes() {
        return copy(number, announcedThrough, madeAtMicros, arrivals, !ofPayee);
    }

    public Alert with(List<Arrival> traced) {
        return copy(number, announcedThrough, madeAtMicros, traced, ofPosition);
    }

    public Alert raisedAs(long place, long announced, long atMicros) {
        return copy(place, announced, atMicros, arrivals, ofPosition);
    }

    private Alert copy(long place, long announced, long at, List<Arrival> traced, boolean isApart) {
        return new Alert(
                place, transfer, position, amountMinor, evidence, announced, at, ofPayee, watched, traced, isApart);
    }

    public String id() {
        return transfer + "/" + evidence.kind().label();
    }

    /** Its own transfer, and then the others in its evidence. */
    public List<Name> cited() {
        return Stream.concat(Stream.of(transfer), evidence.transfers().stream())
                .distinct()
                .toList();
    }

    /** Follows from this alert alone, so that a replay cannot open a second case. A weak alert opens none. */
    public String caseId() {
        if (ofPosition) {
            return Reason.CaseKind.REPORT.idPrefix() + digest(List.of(transfer, Name.of("at " + position)));
        }
        return ofPayee ? caseOfReportsAgainst(evidence.accounts().getLast()) : caseIdOf(evidence);
    }

    public static String caseOfReportsAgainst(Name payee) {
        return caseIdOf(new Evidence(Reason.REPORTED, List.of(), List.of(payee), List.of(), 0));
    }

    public static String caseIdOf(Evidence evidence) {
        var kind = evidence.kind().caseKind();
        return kind.idPrefix() + digest(kind.keyOf(evidence));
    }

    private static String digest(List<Name> accounts) {
        var names = new String[accounts.size()];
        Arrays.setAll(names, i -> accounts.get(i).toString());
        Arrays.sort(names);
        return HexFormat.of().formatHex(Digests.sha256(String.join("\n", names).getBytes(UTF_8)), 0, CASE_ID_BYTES);
    }
}
