package ringwatch.serve.casework;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.cluster.ledger.BankNotes;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/** The banks of the {@link BankNotes}, whose prefixes a search must still try. */
final class FormerBanks {
    private final Keys keys;
    private final Facts facts;
    private final Map<String, History.Entry> firstNotes = new LinkedHashMap<>();
    private long readThrough;

    FormerBanks(Keys keys, Facts facts) {
        this.keys = keys;
        this.facts = facts;
    }

    /** One for each bank. There is a note for every token, so a copy reads only those that it has not read before. */
    synchronized History firstNotes() {
        var prefix = Indexes.actionsPrefix(keys, Action.Target.ACCOUNT, BankNotes.SUBJECT);
        facts.scanNumbers(
                keys.shard(BankNotes.SUBJECT), Table.ACTIONS, prefix, readThrough, Long.MAX_VALUE, (key, value) -> {
                    var note = Indexes.ACTION.decode(value);
                    readThrough = FactKey.number(key);
                    firstNotes.putIfAbsent(note.why(), new History.Entry(readThrough, note, true));
                    return true;
                });
        return new History(List.copyOf(firstNotes.values()));
    }

    static boolean isNote(Event event) {
        return event instanceof Event.Acted(var action) && isSubject(action.target(), action.subject());
    }

    static boolean isSubject(Action.Target target, Name subject) {
        return target == Action.Target.ACCOUNT && subject.equals(BankNotes.SUBJECT);
    }

    static Stream<String> namesIn(History history) {
        return history.entries().stream().map(entry -> entry.action().why());
    }
}
