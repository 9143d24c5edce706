package ringwatch.serve.iso;

import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Name;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Reading;
import ringwatch.base.model.Transfer;
import ringwatch.store.Aliases;

/** Works out a transaction's {@link Fingerprint} and {@link Reading}. The texts that are digested are part of the stored format. */
final class Identity {
    private static final Pattern MIDNIGHT = Pattern.compile(".{11}00:00:00(\\.0+)?([Z+-].*)?");

    private Identity() {}

    static Transfer of(Transaction transaction, Transfer parsed, EventParser parser, String idPrefix) {
        var numberings = Stream.concat(
                        Party.PAYER.numberings(parsed.payer(), transaction.parts()),
                        Party.PAYEE.numberings(parsed.payee(), transaction.parts()))
                .toList();
        var txId = transaction.txId();
        var print = new Fingerprint(
                transaction.uetr() == null ? Fingerprint.Kind.OWN_ID : Fingerprint.Kind.UETR,
                Fingerprint.digest(key(transaction)),
                Fingerprint.digest(message(transaction)),
                Numbering.digest(numberings),
                parsed.print().offsetMicros(),
                alias(transaction)
                        .map(it -> Fingerprint.longDigest(idPrefix + it))
                        .orElse(0L),
                origin(transaction, parser, idPrefix));
        var misread = transaction
                .asMisread()
                .filter(_ -> !transaction.place().followsIfMisread())
                .flatMap(it -> parser.transferWithAnyNames(it, idPrefix));
        return parsed.with(
                print,
                new Reading(
                        parsed.asRead().resendTime(),
                        transaction.place().followsItsLike(),
                        txId != null && print.message() != 0,
                        misread.orElse(null),
                        otherIds(transaction).map(id -> Name.of(idPrefix + id)).toList(),
                        numberings));
    }

    /** What a follow-up may call it, beside the id that it is saved under. */
    private static Optional<String> alias(Transaction transaction) {
        if (transaction.uetr() != null || transaction.txId() != null) {
            return Optional.ofNullable(transaction.txId()).filter(txId -> !txId.equals(transaction.id()));
        }
        return Optional.ofNullable(transaction.parts().firstValue(Part.END_TO_END_ID))
                .map(endToEnd ->
                        inPlaceOfTxId(String.valueOf(transaction.header().first(Part.MESSAGE_ID)), endToEnd));
    }

    /** For a payment with no id of its own. No {@code TxId} begins with a space. */
    static String inPlaceOfTxId(String messageId, String endToEnd) {
        return " " + messageId + "\n" + endToEnd;
    }

    private static Fingerprint.Origin origin(Transaction transaction, EventParser parser, String idPrefix) {
        var header = transaction.header();
        var message = header.firstValue(Part.MESSAGE_ID);
        var endToEnd = transaction.parts().firstValue(Part.END_TO_END_ID);
        var instruction = transaction.parts().firstValue(Part.INSTRUCTION_ID);
        return new Fingerprint.Origin(
                message == null ? 0 : ofBulk(idPrefix, message),
                seconds(header.first(Part.CREATED), parser.zone()).orElse(0L),
                endToEnd == null
                        ? 0
                        : ofInstruction(idPrefix, Objects.requireNonNullElse(instruction, endToEnd), endToEnd),
                Pacs002Writer.reference(header.first(Part.MESSAGE_ID)),
                Pacs002Writer.reference(transaction.parts().first(Part.END_TO_END_ID)));
    }

    static long ofBulk(String idPrefix, String messageId) {
        return Fingerprint.longDigest(idPrefix + "\nMsgId " + messageId);
    }

    /** A payment with no {@code InstrId} has its end-to-end id in that place, as a status must then give it. */
    static long ofInstruction(String idPrefix, String instruction, String endToEnd) {
        return Fingerprint.longDigest(idPrefix + "\nInstrId " + instruction + "\n" + endToEnd);
    }

    /** A header's time refuses no transaction that has its own. */
    static Optional<Long> seconds(@Nullable String time, ZoneId zone) {
        try {
            return Optional.ofNullable(time).map(it -> TimeUnit.MICROSECONDS.toSeconds(Times.parse(it, zone)));
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    /** No resend changes the end-to-end id or drops its own time. No value begins with a space, so a marked key is no other's. */
    static String key(Transaction transaction) {
        var endToEnd = Objects.requireNonNullElse(transaction.parts().firstValue(Part.END_TO_END_ID), "NOTPROVIDED");
        int twins = transaction.place().earlierTwins();
        var mark = (twins == 0 ? "" : Integer.toString(twins)) + (transaction.ownTime() != null ? "t" : "");
        return mark.isEmpty() ? endToEnd : " " + mark + " " + endToEnd;
    }

    /** Whether a saved payment had this end-to-end id. Nothing if it was not saved with that. */
    static Optional<Boolean> hadEndToEndId(Transfer saved, String endToEnd) {
        var print = saved.print();
        return Optional.of(
                        Stream.of(endToEnd, " t " + endToEnd).anyMatch(key -> Fingerprint.digest(key) == print.key()))
                .filter(_ -> print.hasKey());
    }

    /** Whether a saved payment came in a message with one of these ids. Nothing if there are none, or it was not saved with its own. */
    static Optional<Boolean> cameInOneOf(Transfer saved, List<String> messageIds) {
        long digest = saved.print().message();
        return Optional.of(messageIds.stream().anyMatch(id -> Fingerprint.digest("MsgId " + id) == digest))
                .filter(_ -> digest != 0 && !messageIds.isEmpty());
    }

    /** From format 6 that is known too of a payment which may be resent in any message, so that no other id rules it out. */
    static boolean isKnownToHaveComeInOneOf(Transfer saved, List<String> messageIds) {
        var origin = saved.print().origin();
        return cameInOneOf(saved, messageIds)
                .orElseGet(() -> origin != null
                        && Stream.of("", Aliases.idPrefixOf(saved))
                                .anyMatch(prefix ->
                                        messageIds.stream().anyMatch(id -> ofBulk(prefix, id) == origin.bulk())));
    }

    /** Empty for a payment that its UETR, or the moment of its acceptance, identifies in any message. Midnight is only a date. */
    private static String message(Transaction transaction) {
        boolean hasMoment = transaction.ownTime() != null
                && !MIDNIGHT.matcher(String.valueOf(transaction.get("time"))).matches();
        return transaction.uetr() != null || hasMoment
                ? ""
                : "MsgId " + transaction.header().first(Part.MESSAGE_ID);
    }

    /** An earlier release may have saved both spellings of a UETR, and then each keeps its own row. */
    private static Stream<String> otherIds(Transaction transaction) {
        var written = transaction.formerId();
        if (transaction.uetr() == null) {
            return Stream.of(written).filter(id -> !id.equals(transaction.id()));
        }
        return Stream.of(written, written.toLowerCase(Locale.ROOT), written.toUpperCase(Locale.ROOT))
                .distinct();
    }
}
