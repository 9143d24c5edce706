package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.store.Edges;

/**
 * The stored graph, for one search with a head start. The search cannot take its first answers until the transfer is saved. Meanwhile this asks
 * what the search is likely to ask next, and what is likely after that. So a slow trip through the log costs a thin side no time.
 *
 * <p>Why it is exact: the search is told nothing of it. A guess's answer is used only for a probe that it {@linkplain Wanted#covers covers},
 * and is first cut to that probe's band.
 */
final class Lookahead implements Graph {
    /** For one search. Guesses are not counted as its work until it uses them. */
    private static final int MOST_GUESSES = 64;

    private static final class Guess {
        final Wanted wanted;
        private Edges.@Nullable Slice slice;
        private Consumer<Edges.Slice> taker = _ -> {};

        Guess(Wanted wanted) {
            this.wanted = wanted;
        }

        void onAnswer(Edges.Slice answer) {
            slice = answer;
            taker.accept(answer);
        }

        void whenAnswered(Consumer<Edges.Slice> then) {
            taker = then;
            if (slice != null) {
                then.accept(slice);
            }
        }
    }

    private final KeyedGraph stored;
    private final Reader reader;
    private final Search search;

    /** Those that the search has not yet wanted, by their trails' last legs. */
    private final Long2ObjectOpenHashMap<Guess> guesses = new Long2ObjectOpenHashMap<>(0);

    private int guessesLeft = MOST_GUESSES;

    Lookahead(KeyedGraph stored, Search search) {
        this.stored = stored;
        this.reader = stored.reader();
        this.search = search;
    }

    @Override
    public long number(Name account) {
        return stored.number(account);
    }

    @Override
    public boolean isCached(Trail trail) {
        return stored.isCached(trail);
    }

    @Override
    public void list(List<Probe> probes, Consumer<List<Edges.Slice>> then) {
        var wanted = stored.wantedBy(probes);
        if (!reader.isSaved()) {
            listFirst(probes, wanted, reader.gather(wanted, then));
            return;
        }
        var covering = new Guess[probes.size()];
        boolean isGuessed = false;
        for (int slot = 0; slot < covering.length && !guesses.isEmpty(); slot++) {
            var guess = guesses.remove(keyOf(probes.get(slot).trail()));
            if (guess != null && guess.wanted.covers(wanted.get(slot))) {
                covering[slot] = guess;
                isGuessed = true;
            }
        }
        if (isGuessed) {
            listGuessed(wanted, covering, reader.gather(wanted, then));
        } else {
            reader.list(wanted, stored.skipExempt(), then);
        }
    }

    private void listFirst(List<Probe> probes, List<Wanted> wanted, Listed.Receiver round) {
        var answers = new ArrayList<Search.Answer>(probes.size());
        reader.fetch(wanted, stored.skipExempt(), reader::onRoundTrip, (items, slices) -> {
            for (int i = 0; i < items.length; i++) {
                answers.add(new Search.Answer(probes.get(items[i]).trail(), slices[i]));
                round.accept(items[i], slices[i]);
            }
            if (answers.size() == probes.size()) {
                guessFrom(answers);
            }
        });
    }

    private void listGuessed(List<Wanted> wanted, @Nullable Guess[] covering, Listed.Receiver round) {
        // It may need none, but the search is just as likely to be a long one.
        reader.onRoundTrip();
        var slots = new int[covering.length];
        var unguessed = new ArrayList<Wanted>();
        for (int slot = 0; slot < covering.length; slot++) {
            if (covering[slot] == null) {
                slots[unguessed.size()] = slot;
                unguessed.add(wanted.get(slot));
            }
        }
        reader.fetch(unguessed, stored.skipExempt(), () -> {}, (items, slices) -> {
            for (int i = 0; i < items.length; i++) {
                round.accept(slots[items[i]], slices[i]);
            }
        });
        for (int i = 0; i < covering.length; i++) {
            int slot = i;
            var guess = covering[slot];
            if (guess != null) {
                guess.whenAnswered(slice -> round.accept(slot, wanted.get(slot).partOf(slice)));
            }
        }
    }

    private void guessFrom(List<Search.Answer> answers) {
        var probes = reader.isSaved() ? List.<Probe>of() : search.likelyAfter(answers);
        if (probes.isEmpty() || probes.size() > guessesLeft) {
            return;
        }
        guessesLeft -= probes.size();
        var wanted = stored.wantedBy(probes);
        var asked = new Guess[probes.size()];
        for (int i = 0; i < asked.length; i++) {
            asked[i] = new Guess(wanted.get(i));
            guesses.put(keyOf(probes.get(i).trail()), asked[i]);
        }
        reader.fetch(wanted, stored.skipExempt(), () -> {}, (items, slices) -> {
            var further = new ArrayList<Search.Answer>(items.length);
            for (int i = 0; i < items.length; i++) {
                further.add(new Search.Answer(probes.get(items[i]).trail(), slices[i]));
                asked[items[i]].onAnswer(slices[i]);
            }
            guessFrom(further);
        });
    }

    private static long keyOf(Trail trail) {
        return trail.heading == Heading.FORWARD ? trail.ref : -trail.ref;
    }
}
