package ringwatch.tools.dataset;

import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Collectors;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;

/**
 * What a cluster had under one digest when it was asked.
 *
 * @param dialect empty unless the import was begun with one
 */
public record SavedChunks(String digest, NavigableSet<Integer> numbers, OptionalLong began, String dialect) {
    public static SavedChunks ask(RingwatchClient client, String digest) {
        var reply = client.get(pathOf(digest)).join();
        var numbers = new TreeSet<>(ChunkLoader.numbers(reply, "chunks"));
        var json = reply.json();
        return new SavedChunks(
                digest,
                numbers,
                json.has("began") ? OptionalLong.of(json.get("began").asLong()) : OptionalLong.empty(),
                json.path("dialect").asString(""));
    }

    /** Whether the cluster has ever heard of it. */
    public boolean exists() {
        return began.isPresent() || !numbers.isEmpty();
    }

    /** Those from one number on, in steps, numbered afresh. */
    SavedChunks every(long first, int step) {
        var some = numbers.stream()
                .filter(number -> number % step == first)
                .map(number -> number / step)
                .collect(Collectors.toCollection(TreeSet::new));
        return new SavedChunks(digest, some, began, dialect);
    }

    String path() {
        return pathOf(digest);
    }

    private static String pathOf(String digest) {
        return "/v1/imports/" + Call.encode(digest);
    }
}
