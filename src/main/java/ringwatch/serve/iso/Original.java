package ringwatch.serve.iso;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.store.Aliases;

/**
 * All that a follow-up says of the payment that it is about. Any of it that differs rules a transfer out.
 *
 * @param messages the ids of those that it could have come in
 * @param amountMinor 0 if it is in another currency
 */
record Original(
        Optional<String> uetr,
        Optional<String> txId,
        Optional<String> endToEnd,
        List<String> messages,
        Optional<Long> amountMinor,
        Optional<StatedAccount> payer,
        Optional<StatedAccount> payee,
        Stake stake) {
    /** What a wrong match would do. */
    enum Stake {
        LEAVES_IT_STANDING,
        UNDOES_IT,
        /** It rejects a message of unknown kind. That may be a return, which carries its payment's ids. */
        UNDOES_IT_OR_ITS_RETURN
    }

    /** Those that the payment could be saved under, in its bank's id space. Earlier releases saved a UETR as it was written. */
    List<String> ids() {
        var spellings = uetr.stream()
                .flatMap(written -> Uuids.isOne(written)
                        ? Stream.of(References.uetr(written), written, written.toUpperCase(Locale.ROOT))
                        : Stream.of(written));
        return Stream.concat(spellings, txId.stream()).distinct().toList();
    }

    /** Names the first fact that differs. The id is the transfer's, in its id space. */
    Optional<String> difference(Transfer saved, String id) {
        if (!hasUetr(id) && uetr.isPresent() && saved.print().isOfUetr()) {
            return Optional.of("UETR");
        } else if (amountMinor.filter(minor -> minor != saved.amountMinor()).isPresent()) {
            return Optional.of("amount");
        } else if (differs(payer, saved.payer(), saved)) {
            return Optional.of("payer");
        } else if (differs(payee, saved.payee(), saved)) {
            return Optional.of("payee");
        } else if (hasAnotherEndToEndId(saved)) {
            return Optional.of("end-to-end id");
        } else if (!Identity.cameInOneOf(saved, messages).orElse(true)) {
            return Optional.of("message");
        }
        // A resend may have a new TxId. If that copy is settled so is the payment, but its undoing says nothing of the
        // first.
        boolean mayBeOfACopy = stake == Stake.LEAVES_IT_STANDING && hasAmountAndPayerOf(saved);
        return Optional.of("TxId").filter(_ -> hasAnotherTxId(saved, id) && !mayBeOfACopy);
    }

    /** For a transfer that its return has led to. The accounts may be the return's, and so the other way round. */
    Optional<String> differenceFromReturned(Transfer saved) {
        var id = saved.id().toString();
        if (uetr.isPresent() && saved.print().isOfUetr() && !hasUetr(id.substring(id.lastIndexOf(':') + 1))) {
            return Optional.of("UETR");
        } else if (hasAnotherEndToEndId(saved)) {
            return Optional.of("end-to-end id");
        }
        return Optional.of("payer or payee")
                .filter(_ -> Stream.of(payer, payee)
                        .anyMatch(it -> differs(it, saved.payer(), saved) && differs(it, saved.payee(), saved)));
    }

    private boolean hasAnotherEndToEndId(Transfer saved) {
        return !endToEnd.flatMap(it -> Identity.hadEndToEndId(saved, it)).orElse(true);
    }

    /**
     * Whether enough agrees, of a transfer in which nothing differs.
     *
     * @param isNamedByItsId the sender can mean no other payment by the transfer's id, as a bank by one of its own
     */
    boolean isBorneOutBy(Transfer saved, String id, boolean isNamedByItsId) {
        if (!isNoReturnOf(saved)) {
            return false;
        }
        return hasUetr(id)
                || hasAmountAndPayerOf(saved)
                || endToEnd.filter(this::addsToTxId)
                        .flatMap(it -> Identity.hadEndToEndId(saved, it))
                        .orElse(false)
                || Identity.isKnownToHaveComeInOneOf(
                        saved, messages.stream().filter(this::addsToTxId).toList())
                || loneTxId()
                        .filter(it -> Aliases.wasSavedWith(it, saved) && (Uuids.isOne(it) || isNamedByItsId))
                        .isPresent();
    }

    /** False if what is rejected may be the transfer's return. */
    boolean isNoReturnOf(Transfer saved) {
        return stake != Stake.UNDOES_IT_OR_ITS_RETURN || Identity.isKnownToHaveComeInOneOf(saved, messages);
    }

    /** The {@code TxId}, if there is no UETR to find a payment that is saved under one. */
    Optional<String> loneTxId() {
        return txId.filter(_ -> uetr.isEmpty());
    }

    boolean hasUetr(String id) {
        return uetr.map(References::uetr).equals(Optional.of(References.uetr(id)));
    }

    private boolean addsToTxId(String id) {
        return !txId.equals(Optional.of(id));
    }

    private boolean hasAmountAndPayerOf(Transfer saved) {
        return amountMinor.isPresent()
                && payer.filter(it -> it.is(saved.payer())).isPresent();
    }

    private boolean hasAnotherTxId(Transfer saved, String id) {
        long digest = saved.print().txId();
        boolean isInNoBanksSpace = id.equals(saved.id().toString());
        return digest != 0
                && txId.filter(it -> !Aliases.wasSavedWith(it, saved)
                                && !(isInNoBanksSpace && Fingerprint.longDigest(it) == digest))
                        .isPresent();
    }

    /** A payment from a pacs.008 has a key, and its follow-ups repeat its accounts. JSON may have named them in another form. */
    private static boolean differs(Optional<StatedAccount> stated, Name account, Transfer saved) {
        return stated.filter(it -> !it.is(account) && (saved.print().hasKey() || it.hasFormOf(account)))
                .isPresent();
    }
}
