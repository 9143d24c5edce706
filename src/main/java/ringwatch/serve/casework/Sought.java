package ringwatch.serve.casework;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;
import ringwatch.store.Aliases;

/** The transfer that an outcome or a report is about, as its sender describes it. */
public interface Sought {
    /** All that it could be saved under, or have as its alias. They may be hundreds, so they are worked out anew and not kept. */
    List<Name> ids();

    /** Chooses among the transfers that have those, of which there is at least one. */
    Choice among(List<Transfer> known, Map<Name, List<Name>> aliases);

    /** Which is meant. */
    sealed interface Choice {
        record One(Name id) implements Choice {}

        /** Each may be meant, and none is sure, even if it is the only one. */
        record Several(List<Name> ids) implements Choice {}

        record None(String cause) implements Choice {
            public static final None UNKNOWN = new None("none is saved under that id");

            public static None hasAnother(String fact) {
                return new None("the one with that id has another " + fact);
            }
        }
    }

    /**
     * The id is exact, but that a UETR is found in any letter case. Any other UUID in another letter case is in doubt, as until
     * format 5 a resend under that UETR left no trace. An account is null unless it is stated.
     */
    record ById(Name id, @Nullable Name payer, @Nullable Name payee) implements Sought {
        public ById(Name id) {
            this(id, null, null);
        }

        @Override
        public List<Name> ids() {
            var spellings = Uuids.spellings(id);
            return spellings.size() == 1
                    ? spellings
                    : Stream.concat(spellings.stream(), Stream.of(Aliases.ofUetr(id)))
                            .toList();
        }

        @Override
        public Choice among(List<Transfer> known, Map<Name, List<Name>> aliases) {
            var resentAsUetr = aliases.getOrDefault(Aliases.ofUetr(id), List.of());
            return known.stream()
                    .filter(it -> it.id().equals(id) || it.print().isOfUetr() || resentAsUetr.contains(it.id()))
                    .findFirst()
                    .map(this::unlessItDiffers)
                    .orElseGet(() ->
                            new Choice.Several(known.stream().map(Transfer::id).toList()));
        }

        private Choice unlessItDiffers(Transfer saved) {
            if (payer != null && !payer.equals(saved.payer())) {
                return Choice.None.hasAnother("payer");
            }
            return payee != null && !payee.equals(saved.payee())
                    ? Choice.None.hasAnother("payee")
                    : new Choice.One(saved.id());
        }
    }
}
