package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.store.Edges;
import ringwatch.store.edges.CachedList;

/**
 * Gets slices at one position, from the cached lists or with one question for each group of shards. The cache answers its part like one more
 * group, in a task of its own after the questions.
 *
 * @param mayThin whether a shard is likely to know its dead ends through {@code judged}, the transfer's position
 */
record Fetch(
        Keys keys,
        @Nullable ListCache lists,
        long forgottenThrough,
        long position,
        long judged,
        boolean mayThin,
        boolean skipExempt,
        Question.Lane lane) {

    interface Receiver {
        /** One group's slices, and the numbers of what they were wanted for. It is never called within {@link #start}. */
        void accept(int[] items, Edges.Slice[] slices);
    }

    void start(List<Wanted> all, Reads reads, Runnable beforeQuestions, Receiver then) {
        var wanted = forgottenThrough == 0 ? all : all.stream().map(this::kept).toList();
        var asked = new int[wanted.size()];
        var hits = new int[wanted.size()];
        var views = new CachedList.View[wanted.size()];
        int cached = 0;
        for (int item = 0; item < wanted.size(); item++) {
            var one = wanted.get(item);
            var list = lists == null ? null : lists.find(one.band(), forgottenThrough, position, mayThin(one));
            if (list == null) {
                asked[item - cached] = item;
            } else {
                views[cached] = list;
                hits[cached++] = item;
            }
        }
        if (cached < wanted.size()) {
            beforeQuestions.run();
            ask(wanted, asked, wanted.size() - cached, reads, then);
        }
        if (cached > 0) {
            int[] items = Arrays.copyOf(hits, cached);
            reads.after(0, _ -> read(wanted, items, views, then));
        }
    }

    private Wanted kept(Wanted one) {
        return new Wanted(one.band().above(forgottenThrough), one.limit(), one.followedBy());
    }

    private void ask(List<Wanted> wanted, int[] asked, int count, Reads reads, Receiver then) {
        var shards = new int[count];
        Arrays.setAll(shards, i -> keys.shard(wanted.get(asked[i]).band().account()));
        reads.askGroups(shards, some -> listingOf(wanted, asked, some), (some, listed) -> {
            var items = new int[some.length];
            Arrays.setAll(items, i -> asked[some[i]]);
            give(wanted, items, listed.slices(items.length), then);
        });
    }

    private Question<Listed> listingOf(List<Wanted> wanted, int[] asked, int[] some) {
        var probes = new ArrayList<Wanted>(some.length);
        boolean onward = false;
        for (int i = 0; i < some.length; i++) {
            var one = wanted.get(asked[some[i]]);
            probes.add(one);
            onward |= one.onwardOnly();
        }
        var listing = new Listing(position, skipExempt, lane, probes);
        return onward ? new Listing.Onward(listing, judged) : listing;
    }

    private void read(List<Wanted> wanted, int[] items, CachedList.View[] views, Receiver then) {
        var room = new AnswerRoom(lane);
        var slices = new Edges.Slice[items.length];
        for (int i = 0; i < items.length; i++) {
            var one = wanted.get(items[i]);
            slices[i] = room.take(views[i].slice(one.band(), room.limit(one.limit()), position));
        }
        give(wanted, items, slices, then);
    }

    private void give(List<Wanted> wanted, int[] items, Edges.Slice[] slices, Receiver then) {
        for (int i = 0; lists != null && i < items.length; i++) {
            if (!Listed.isNothing(slices[i])) {
                var one = wanted.get(items[i]);
                lists.onListed(one.band(), slices[i], mayThin(one));
            }
        }
        then.accept(items, slices);
    }

    private boolean mayThin(Wanted one) {
        return mayThin && one.onwardOnly();
    }
}
