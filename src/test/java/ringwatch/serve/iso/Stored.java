package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.base.model.Match;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;
import ringwatch.store.Transfers;

/** A first transfer, as some release stored it. */
record Stored(Transfer transfer, boolean isEarlier) {
    static Stored stored(Transfer it) {
        return new Stored(throughLogAndStore(it), false);
    }

    /** As the releases before format 3 saved it. */
    static Stored withNoKey(Transfer it) {
        return new Stored(asJson(it).transfer, true);
    }

    /** Its fields, sent as JSON. */
    static Stored asJson(Transfer it) {
        return stored(new Transfer(
                it.id(), it.payer(), it.payee(), it.amountMinor(), it.timeMicros(), it.stamped(), it.payeeCountry()));
    }

    static Stored inFormat3(Transfer it, String key) {
        var text = it.payeeCountry() + " "
                + Base64.getEncoder().encodeToString(Arrays.copyOf(Digests.sha256(key.getBytes(UTF_8)), 6));
        var old = new Transfer(it.id(), it.payer(), it.payee(), it.amountMinor(), it.timeMicros(), it.stamped(), text);
        return new Stored(throughLogAndStore(old), true);
    }

    Match match(Transfer again) {
        return isEarlier ? EarlierTransfers.match(again, transfer) : again.match(transfer);
    }

    boolean answers(Transfer again) {
        return match(again) == Match.SAME || match(again) == Match.PRESUMED;
    }

    private static Transfer throughLogAndStore(Transfer it) {
        var codec = Codec.of(Transfer.class);
        var logged = new Event.Live(codec.decode(codec.encode(it)));
        return Transfers.paymentIn(Transfers.factsOf(0, 1, logged).getLast().value())
                .transfer();
    }
}
