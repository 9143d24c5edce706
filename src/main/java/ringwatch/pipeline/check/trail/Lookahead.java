package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.store.Edges;

/**
 * The stored graph, for one search that stays on its loop. While a round waits for its slowest answer, or for the transfer to be saved, this
 * asks what the search is likely to ask next, and what is likely after that. So a thin side goes down at the pace of its own answers.
 *
 * <p>Why it is exact: the search is told nothing of it. A guess's answer is used only for a probe that it {@linkplain Wanted#covers covers},
 * and is first cut to that probe's band.
 */
final class Lookahead implements Graph {
    /** For one search. Guesses are not counted as its work until it uses them. */
    private static final int MOST_GUESSES = 64;

    private static final class Guess {
        final Wanted wanted;
        Edges.@Nullable Slice slice;

        /** Set if the search came to want it before it was answered. */
        @Nullable
        Consumer<Edges.Slice> taker;

        Guess(Wanted wanted) {
            this.wanted = wanted;
        }
    }

    private final KeyedGraph stored;
    private final Reader reader;
    private final Search search;

    /** Those that the search has not yet wanted, by their trails' last legs. */
    private final Long2ObjectOpenHashMap<Guess> guesses = new Long2ObjectOpenHashMap<>(0);

    /** The answers that have not been guessed from. */
    private final List<Search.Answer> news = new ArrayList<>(4);

    private int guessesLeft = MOST_GUESSES;
    private boolean isWaiting;
    private int rounds;
    private int countedRound;
    private int unanswered;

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
        var round = reader.gather(wanted, slices -> {
            isWaiting = false;
            news.clear();
            then.accept(slices);
        });
        isWaiting = true;
        rounds++;
        unanswered = probes.size();
        var ready = new ArrayList<Runnable>(0);
        var slots = new int[probes.size()];
        var unguessed = new ArrayList<Wanted>(probes.size());
        for (int slot = 0; slot < slots.length; slot++) {
            var guess = guesses.remove(keyOf(probes.get(slot).trail()));
            if (guess != null && guess.wanted.covers(wanted.get(slot))) {
                use(guess, probes.get(slot).trail(), wanted.get(slot), round, slot, ready);
            } else {
                slots[unguessed.size()] = slot;
                unguessed.add(wanted.get(slot));
            }
        }
        reader.fetch(unguessed, stored.skipExempt(), this::countRoundTrip, (items, slices) -> {
            for (int i = 0; i < items.length; i++) {
                news.add(new Search.Answer(probes.get(slots[items[i]]).trail(), slices[i]));
                unanswered--;
                round.accept(slots[items[i]], slices[i]);
            }
            guessOn();
        });
        ready.forEach(Runnable::run);
    }

    private void use(Guess guess, Trail trail, Wanted wanted, Listed.Receiver round, int slot, List<Runnable> ready) {
        countRoundTrip();
        var answered = guess.slice;
        if (answered != null) {
            ready.add(() -> round.accept(slot, wanted.partOf(answered)));
        } else {
            guess.taker = slice -> {
                var part = wanted.partOf(slice);
                news.add(new Search.Answer(trail, part));
                round.accept(slot, part);
            };
        }
    }

    /** A round counts though guesses answer it, since the search is just as likely to be a long one. */
    private void countRoundTrip() {
        if (countedRound < rounds) {
            countedRound = rounds;
            reader.onRoundTrip();
        }
    }

    /** Most searches end with their first round, which no part of its answers shows. */
    private void guessOn() {
        if (!isWaiting || news.isEmpty() || (rounds == 1 && unanswered > 0)) {
            return;
        }
        var probes = search.likelyAfter(news);
        news.clear();
        if (!probes.isEmpty() && probes.size() <= guessesLeft) {
            guessesLeft -= probes.size();
            ask(probes);
        }
    }

    private void ask(List<Probe> probes) {
        var wanted = stored.wantedBy(probes);
        var asked = new Guess[probes.size()];
        for (int i = 0; i < asked.length; i++) {
            asked[i] = new Guess(wanted.get(i));
            guesses.put(keyOf(probes.get(i).trail()), asked[i]);
        }
        reader.fetch(wanted, stored.skipExempt(), () -> {}, (items, slices) -> {
            for (int i = 0; i < items.length; i++) {
                var guess = asked[items[i]];
                guess.slice = slices[i];
                if (guess.taker != null) {
                    guess.taker.accept(slices[i]);
                } else if (isWaiting) {
                    news.add(new Search.Answer(probes.get(items[i]).trail(), slices[i]));
                }
            }
            guessOn();
        });
    }

    private static long keyOf(Trail trail) {
        return trail.heading == Heading.FORWARD ? trail.ref : -trail.ref;
    }
}
