package ringwatch.base.input;

import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

/** One part of an imported file, as it travels to a node: history and reference events only. */
public record ImportChunk(List<Event> events) {
    /** The most that a node takes of one chunk, once encoded. */
    public static final int MAX_BYTES = 2 << 20;

    private static final Codec<ImportChunk> CODEC = Codec.of(ImportChunk.class);

    /**
     * Decodes a chunk and makes sure that {@link EventParser} could have made each of its events. Once saved, an event
     * is read by every node at every replay, so a malformed one must not get that far.
     */
    public static ImportChunk decodeChecked(byte[] bytes) {
        try {
            var chunk = CODEC.decode(bytes);
            for (int i = 0; i < chunk.events.size(); i++) {
                if (!isNormal(chunk.events.get(i))) {
                    throw new BadInput("body: row " + i + " is not history or reference data in its normal form");
                }
            }
            return chunk;
        } catch (BadInput e) {
            throw e;
        } catch (RuntimeException _) {
            throw new BadInput("body: not a chunk as this version's import command encodes it");
        }
    }

    private static boolean isNormal(Event event) {
        return switch (event) {
            case Event.History(Transfer transfer) ->
                !transfer.stamped()
                        && isId(transfer.id())
                        && isNormal(transfer.payer(), Names::account)
                        && isNormal(transfer.payee(), Names::account)
                        && isNormal(transfer.payeeCountry(), Names::country);
            case Event.Account row ->
                isNormal(row.account(), Names::account)
                        && (row.customer() == null || isNormal(row.customer(), Names::customer))
                        && isNormal(row.bank(), Names::text)
                        && isNormal(row.country(), Names::country);
            case Event.Identifier row ->
                isNormal(row.customer(), row.remove() ? Names::anyId : Names::customer)
                        && isNormal(row.identifier(), row.remove() ? Names::anyIdentifier : Names::identifier);
            case Event.Flagged row
            when row.flag() == Flag.EXEMPT_IDENTIFIER ->
                isNormal(row.subject(), row.remove() ? Names::anyIdentifier : Names::identifier);
            case Event.Flagged row -> isNormal(row.subject(), row.remove() ? Names::anyAccount : Names::account);
            case Event.HighRisk row ->
                isNormal(row.country(), row.remove() ? CountryCodes::twoLetters : Names::country);
            case Event.Live _, Event.Numbered _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ ->
                false;
        };
    }

    /** A bank's name does not count toward its length. */
    private static boolean isId(Name id) {
        var own = Subject.inHubsSpace(id).filter(_ -> id.toString().length() > Names.MAX_ID_CHARS);
        return own.isEmpty()
                ? isNormal(id, Names::id)
                : isNormal(own.get(), Names::anyId) && isNormal(Subject.senderOf(id), Names::anyId);
    }

    private static boolean isNormal(Name name, BinaryOperator<String> normalise) {
        return Name.of(normalise.apply("body", name.toString())).equals(name);
    }

    private static boolean isNormal(@Nullable String text, BinaryOperator<String> normalise) {
        return text == null || normalise.apply("body", text).equals(text);
    }
}
