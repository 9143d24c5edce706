package ringwatch.serve.iso;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.serve.casework.Sought;
import ringwatch.store.Aliases;

/**
 * Looks for an {@link Original} that is named by neither a UETR nor a {@code TxId}. Payers reuse an end-to-end id, so that takes more:
 * the {@code InstrId}, or for a payment that is saved as {@code MsgId:n}, its message and amount.
 */
record EndToEndSearch(Original original, String endToEnd, Optional<String> instruction, IdSpaces spaces)
        implements Sought {
    /** Pix gives each payment such an end-to-end id, and no other id. A return's begins with a D. */
    private static final Pattern OF_PIX = Pattern.compile("[ED]\\w{8}\\d{12}\\p{Alnum}{11}");

    /** Empty if the follow-up says too little. */
    static Optional<Sought> of(Original original, Optional<String> instruction, IdSpaces spaces) {
        return original.endToEnd()
                .map(id -> new EndToEndSearch(
                        original, id, instruction.or(() -> Optional.of(id).filter(EndToEndSearch::isUnique)), spaces))
                .filter(search ->
                        search.instruction.isPresent() || search.place().isPresent())
                .map(Sought.class::cast);
    }

    static boolean isOfPixReturn(String instruction) {
        return instruction.startsWith("D") && OF_PIX.matcher(instruction).matches();
    }

    private static boolean isUnique(String endToEnd) {
        return Uuids.isOne(endToEnd) || OF_PIX.matcher(endToEnd).matches();
    }

    @Override
    public List<Name> ids() {
        return spaces.prefixes().stream()
                .flatMap(prefix -> Stream.concat(
                        place().map(it -> Aliases.inMessage(prefix, it, Identity.inPlaceOfTxId(it, endToEnd))).stream(),
                        instruction.map(it -> Aliases.ofOrigin(Identity.ofInstruction(prefix, it, endToEnd))).stream()))
                .toList();
    }

    @Override
    public Choice among(List<Transfer> known, Map<Name, List<Name>> aliases) {
        return OriginalSearch.choose(known, true, this::difference, this::isBorneOut);
    }

    private Optional<String> difference(Transfer saved) {
        return original.difference(saved, saved.id().toString())
                .or(() -> isAtThePlace(saved) ? Optional.empty() : differenceOfOrigin(saved));
    }

    /** An alias alone proves nothing, since a void copy writes one too. */
    private Optional<String> differenceOfOrigin(Transfer saved) {
        var origin = saved.print().origin();
        var space = spaces.prefixes().stream()
                .filter(prefix -> origin != null
                        && instruction.isPresent()
                        && origin.instruction() == Identity.ofInstruction(prefix, instruction.get(), endToEnd))
                .findFirst();
        if (origin == null || space.isEmpty()) {
            return Optional.of("instruction id");
        }
        boolean fitsMessage = isUnique(endToEnd)
                || original.messages().isEmpty()
                || original.messages().stream().anyMatch(it -> Identity.ofBulk(space.get(), it) == origin.bulk());
        return Optional.of("message").filter(_ -> !fitsMessage);
    }

    /** One id in both elements is no more than a bare {@code TxId}, which another bank's payment may have too. */
    private boolean isBorneOut(Transfer saved) {
        return original.isNoReturnOf(saved)
                && (isUnique(endToEnd)
                        || !original.messages().isEmpty()
                        || !instruction.equals(Optional.of(endToEnd))
                        || spaces.prefixes().size() == 1);
    }

    private boolean isAtThePlace(Transfer saved) {
        return place().filter(message -> spaces.prefixes().stream()
                        .anyMatch(prefix -> saved.id().toString().startsWith(prefix + message + ":")))
                .isPresent();
    }

    /** The message's id, if it may find the payment. */
    private Optional<String> place() {
        var messages = original.messages();
        return messages.stream()
                .findFirst()
                .filter(_ -> messages.size() == 1 && original.amountMinor().isPresent());
    }
}
