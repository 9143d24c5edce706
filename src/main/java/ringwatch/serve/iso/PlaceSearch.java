package ringwatch.serve.iso;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.Sought;
import ringwatch.store.Aliases;

/** Looks for an {@link Original} that had no id of its own, and so is saved as {@code MsgId:n}. */
record PlaceSearch(Original original, IdSpaces spaces) implements Sought {
    @Override
    public List<Name> ids() {
        var message = original.messages().getFirst();
        var alias = Identity.inPlaceOfTxId(message, original.endToEnd().orElseThrow());
        return spaces.prefixes().stream()
                .map(prefix -> Aliases.inMessage(prefix, message, alias))
                .toList();
    }

    @Override
    public Choice among(List<Transfer> known, Map<Name, List<Name>> aliases) {
        return OriginalSearch.choose(known, true, this::difference, original::isNoReturnOf);
    }

    private Optional<String> difference(Transfer saved) {
        return original.difference(saved, saved.id().toString());
    }
}
