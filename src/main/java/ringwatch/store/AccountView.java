package ringwatch.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/** An account as saved: its row if it has one, its flags, and its customer's identifiers as {@code kind:value}. */
public record AccountView(Name account, Event.@Nullable Account row, List<Flag> flags, List<Name> identifiers) {}
