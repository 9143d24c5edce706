package ringwatch.store;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Fingerprint;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;

/**
 * The facts that lead from a transfer's alias to its id: from a UUID in capitals to its spellings in mixed case, from a
 * UETR to the spelling that it is saved in, and from a {@code TxId} to the payments that are saved under their UETRs.
 * They stand on the shard of the alias.
 */
public final class Aliases {
    /** Enough for the store's filters, and for a match to need no confirming. */
    private static final int DIGEST_BYTES = 16;

    /** A look-up that gives so many may have left others out. */
    public static final int MAX_IDS = 16;

    private Aliases() {}

    public static boolean include(Event event) {
        return event instanceof Event.Payment payment
                && aliasOf(payment.transfer()).isPresent();
    }

    public static Optional<FactStore.Fact> factOf(Keys keys, Saved saved) {
        return saved.event() instanceof Event.Payment payment
                ? aliasOf(payment.transfer()).map(alias -> factOf(keys, saved, alias))
                : Optional.empty();
    }

    /** A second fact, which only format 5 can have. */
    public static Optional<FactStore.Fact> factOfUetr(Keys keys, Saved saved) {
        return saved.event() instanceof Event.Live(var transfer)
                        && transfer.print().kind() == Fingerprint.Kind.RESPELT_UETR
                ? Optional.of(factOf(keys, saved, ofUetr(transfer.id())))
                : Optional.empty();
    }

    /** Those by which a status finds a payment of a pacs.008, from format 6. */
    public static Stream<FactStore.Fact> factsOfOrigin(Keys keys, Saved saved) {
        var origin = saved.event() instanceof Event.Live(var transfer)
                ? transfer.print().origin()
                : null;
        return origin == null
                ? Stream.of()
                : Stream.of(origin.bulk(), origin.instruction())
                        .filter(digest -> digest != 0)
                        .map(digest -> factOf(keys, saved, ofOrigin(digest)));
    }

    /** That by which a status finds the payment of a return that came in a pacs.004, from format 6. */
    public static Optional<FactStore.Fact> factOfReturn(Keys keys, long position, PaymentOutcome outcome) {
        return outcome.kind() == PaymentOutcome.Kind.RETURNED && outcome.message() != 0
                ? Optional.of(
                        factOf(keys, position, outcome.transfer(), ofReturn(outcome.message(), outcome.returnId())))
                : Optional.empty();
    }

    public static Name ofReturn(long message, String returnId) {
        return ofOrigin(Fingerprint.longDigest(message + "\nRtrId " + returnId));
    }

    /** For one of the digests of a {@link Fingerprint.Origin}. */
    public static Name ofOrigin(long digest) {
        return ofDigest(" ", digest);
    }

    /** The same in every letter case. */
    public static Name ofUetr(Name id) {
        return Name.of(" " + Uuids.inSmallLettersIfNot(id).orElse(id));
    }

    public static FactStore.Fact factOf(Keys keys, Saved payment, Name alias) {
        return factOf(
                keys,
                payment.position(),
                ((Event.Payment) payment.event()).transfer().id(),
                alias);
    }

    private static FactStore.Fact factOf(Keys keys, long position, Name id, Name alias) {
        return new FactStore.Fact(keys.shard(alias), Table.ALIASES, FactKey.of(stem(alias), position), id.packed());
    }

    /** Leads to some of the payments, the newest among them, that an earlier release may have saved under their UETRs. It kept no {@code TxId}. */
    public static Name ofUnknownTxId(String idPrefix) {
        return ofDigest(idPrefix, 0);
    }

    /** For an event of an earlier release. Empty if it is no such payment. */
    public static Optional<Name> ofUnknownTxId(Event old) {
        if (!(old instanceof Event.Live(var transfer))) {
            return Optional.empty();
        }
        var prefix = idPrefixOf(transfer);
        return Uuids.isOne(transfer.id().toString().substring(prefix.length()))
                ? Optional.of(ofUnknownTxId(prefix))
                : Optional.empty();
    }

    /** The oldest first. */
    public static List<Name> of(Facts facts, int shard, Name alias, long through) {
        return of(facts, shard, alias, through, MAX_IDS);
    }

    public static List<Name> of(Facts facts, int shard, Name alias, long through, int limit) {
        var ids = new LinkedHashSet<Name>();
        facts.scanNumbers(shard, Table.ALIASES, stem(alias), 0, through, (_, id) -> {
            ids.add(new Name(id));
            return ids.size() < limit;
        });
        return List.copyOf(ids);
    }

    public static Name ofTxId(String idPrefix, String txId) {
        return ofDigest(idPrefix, Fingerprint.longDigest(idPrefix + txId));
    }

    /** For a payment that is saved under its place in a message. Outside a bank's id space, that message's id passes for a prefix. */
    public static Name inMessage(String idPrefix, String messageId, String inPlaceOfTxId) {
        return ofDigest(idPrefixOf(idPrefix + messageId + ":"), Fingerprint.longDigest(idPrefix + inPlaceOfTxId));
    }

    /** An alias proves less: a void copy writes one too, and that may have been another payment under the same UETR. */
    public static boolean wasSavedWith(String txId, Transfer saved) {
        var inItsSpace = idPrefixOf(saved) + txId;
        return List.of(txId, inItsSpace).contains(saved.id().toString())
                || saved.print().txId() == Fingerprint.longDigest(inItsSpace);
    }

    public static boolean couldBe(Name name) {
        return name.toString().startsWith(" ")
                || (Uuids.inSmallLettersIfNot(name).isPresent()
                        && Uuids.inCapitalsIfMixed(name).isEmpty());
    }

    private static Optional<Name> aliasOf(Transfer transfer) {
        long txId = transfer.print().txId();
        return txId != 0 ? Optional.of(ofDigest(idPrefixOf(transfer), txId)) : Uuids.inCapitalsIfMixed(transfer.id());
    }

    /** No id begins with a space. The digest is too short to keep the banks apart by itself. */
    private static Name ofDigest(String idPrefix, long digest) {
        return Name.of(" " + idPrefix + Long.toHexString(digest));
    }

    public static String idPrefixOf(Transfer transfer) {
        return idPrefixOf(transfer.id().toString());
    }

    private static String idPrefixOf(String id) {
        return id.substring(0, id.indexOf(':') + 1);
    }

    private static byte[] stem(Name alias) {
        return Arrays.copyOf(Ids.digest(alias), DIGEST_BYTES);
    }
}
