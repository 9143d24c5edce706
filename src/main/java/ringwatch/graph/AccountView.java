package ringwatch.graph;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.model.Event;
import ringwatch.model.Flag;
import ringwatch.model.Name;

/** An account as saved: its row if it has one, its flags, and its customer's identifiers as {@code kind:value}. */
public record AccountView(Name account, Event.@Nullable Account row, List<Flag> flags, List<Name> identifiers) {}
