package ringwatch.serve.iso;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.serve.casework.Sought;
import ringwatch.store.Aliases;

/** Looks for an {@link Original} in some id spaces. One transfer must be left that nothing rules out, and something must bear it out. */
record OriginalSearch(Original original, IdSpaces spaces) implements Sought {
    private static final Choice UNPROVEN = new Choice.None(
            "nothing shows that the one with that id is meant. A UETR, a message's or end-to-end id that it was saved with,"
                    + " or its amount and payer's account would. A rejection that names a message also needs OrgnlMsgNmId."
                    + " Or send it as JSON");

    @Override
    public List<Name> ids() {
        var prefixes = spaces.prefixes();
        return Stream.concat(
                        original.ids().stream().flatMap(id -> prefixes.stream().map(prefix -> Name.of(prefix + id))),
                        original.loneTxId().stream()
                                .flatMap(txId -> prefixes.stream().map(prefix -> Aliases.ofTxId(prefix, txId))))
                .toList();
    }

    @Override
    public Choice among(List<Transfer> known, Map<Name, List<Name>> aliases) {
        return choose(known, original.loneTxId().isPresent(), this::difference, only -> {
            var id = foundBy(only);
            return original.isBorneOutBy(only, id, spaces.isNamedBy(id, only));
        });
    }

    static Choice choose(
            List<Transfer> known,
            boolean isByAlias,
            Function<Transfer, Optional<String>> difference,
            Predicate<Transfer> isBorneOut) {
        boolean mayLackSome = isByAlias && known.size() >= Aliases.MAX_IDS;
        var left = known.stream()
                .filter(it -> mayLackSome || difference.apply(it).isEmpty())
                .toList();
        if (left.isEmpty()) {
            return Choice.None.hasAnother(difference.apply(known.getFirst()).orElseThrow());
        } else if (left.size() > 1) {
            return new Choice.Several(left.stream().map(Transfer::id).toList());
        }
        return isBorneOut.test(left.getFirst()) ? new Choice.One(left.getFirst().id()) : UNPROVEN;
    }

    private Optional<String> difference(Transfer saved) {
        var id = foundBy(saved);
        return original.hasUetr(id) || original.txId().equals(Optional.of(id))
                ? original.difference(saved, id)
                : Optional.of("letter case");
    }

    /** Its id in its id space, as it spells that. Or the {@code TxId}, if that is only its alias. */
    private String foundBy(Transfer saved) {
        var whole = saved.id().toString();
        var capitals = Uuids.inCapitalsIfMixed(saved.id()).orElse(saved.id()).toString();
        var ids = original.ids();
        return spaces.prefixes().stream()
                .filter(prefix -> whole.startsWith(prefix)
                        && Stream.of(whole, capitals).anyMatch(it -> ids.contains(it.substring(prefix.length()))))
                .reduce((_, ofItsBank) -> ofItsBank)
                .map(prefix -> whole.substring(prefix.length()))
                .or(original::loneTxId)
                .orElseThrow();
    }
}
