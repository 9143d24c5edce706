package ringwatch.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.KeyInCountry;
import ringwatch.base.model.Name;
import ringwatch.base.model.Since;
import ringwatch.base.model.Transfer;

/**
 * A transfer as it is stored. What it shares with others comes first and all that is random last, so that compression
 * finds a few long repeats and not many short ones.
 *
 * @param id like the payer and the payee, with zeros where its serial part was
 * @param serials the three serial parts, and then the low bytes of the time
 */
record StoredPayment(
        boolean live,
        boolean stamped,
        @Nullable String payeeCountry,
        long timeHigh,
        byte[] id,
        byte[] payer,
        byte[] payee,
        byte[] serials,
        long amountMinor,
        @Since(4) @Nullable Fingerprint fingerprint) {
    private static final int TIME_LOW_BYTES = 6;

    static StoredPayment of(Event.Payment payment) {
        var transfer = payment.transfer();
        var names = List.of(transfer.id(), transfer.payer(), transfer.payee());
        int length = TIME_LOW_BYTES;
        for (var name : names) {
            length += name.serial().bytes();
        }
        var serials = new byte[length];
        var blanks = new byte[names.size()][];
        int at = 0;
        for (int i = 0; i < blanks.length; i++) {
            var serial = names.get(i).serial();
            blanks[i] = names.get(i).packed().clone();
            serial.moveOut(blanks[i], serials, at);
            at += serial.bytes();
        }
        long time = transfer.timeMicros();
        for (; at < length; time >>>= Byte.SIZE) {
            serials[at++] = (byte) time;
        }
        // A replay must write the very bytes that were written before.
        boolean isOld = transfer.print().kind() == Fingerprint.Kind.KEY_ALONE;
        return new StoredPayment(
                payment instanceof Event.Live,
                transfer.stamped(),
                isOld ? KeyInCountry.of(transfer) : transfer.payeeCountry(),
                time,
                blanks[0],
                blanks[1],
                blanks[2],
                serials,
                transfer.amountMinor(),
                isOld ? null : transfer.fingerprint());
    }

    Event.Payment payment() {
        var names = List.of(new Name(id.clone()), new Name(payer.clone()), new Name(payee.clone()));
        int at = 0;
        for (var name : names) {
            name.serial().fillIn(name.packed(), serials, at);
            at += name.serial().bytes();
        }
        long time = timeHigh;
        for (int i = serials.length - 1; i >= at; i--) {
            time = time << Byte.SIZE | Byte.toUnsignedInt(serials[i]);
        }
        var transfer = new Transfer(
                names.get(0), names.get(1), names.get(2), amountMinor, time, stamped, payeeCountry, fingerprint, null);
        return live ? new Event.Live(transfer) : new Event.History(transfer);
    }
}
