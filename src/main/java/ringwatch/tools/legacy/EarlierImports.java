package ringwatch.tools.legacy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.Chunks;
import ringwatch.tools.dataset.EarlierReleases;
import ringwatch.tools.dataset.Meanings;
import ringwatch.tools.dataset.OtherReading;
import ringwatch.tools.dataset.ReadOptions;
import ringwatch.tools.dataset.SavedChunks;
import ringwatch.tools.dataset.Table;
import ringwatch.tools.dataset.TableRow;

/** Asks a cluster for a file under each name that an earlier release may have given it. */
public record EarlierImports(RingwatchClient client) implements EarlierReleases {

    @Override
    public List<OtherReading> readingsOf(Table table) throws IOException {
        var digests = new FileDigests(table);
        var readings = new ArrayList<OtherReading>();
        for (var options : withFewer(table.dialect().stated())) {
            var spellings = new EarlierSpellings(table, options);
            var oldest = found(digests.ofFirstTwoReleases(options, spellings).stream());
            var third = digests.ofThirdRelease(options);
            // It put what it added to another reading's import under names of their own.
            var later = found(Stream.concat(
                    Stream.of(third, third + "-rest", third + "-left"),
                    oldest.stream().map(saved -> saved.digest() + "-left")));
            if (!oldest.isEmpty() || !later.isEmpty()) {
                var rows = new EarlierRows(table, table.readWith(options), spellings);
                oldest.forEach(
                        saved -> readings.add(new Reading(saved, TableRow::isRecounted, rows::firstTwoTookAlike)));
                later.forEach(saved -> readings.add(new Reading(saved, _ -> false, rows::thirdTookAlike)));
            }
        }
        return readings;
    }

    private List<SavedChunks> found(Stream<String> digests) {
        return digests.map(digest -> SavedChunks.ask(client, digest))
                .filter(SavedChunks::exists)
                .toList();
    }

    /** A refusal may have asked for the mark, the order or both since. No earlier release had {@link Meanings}. */
    private static List<ReadOptions> withFewer(ReadOptions given) {
        return withAndWithout(given.decimalMark())
                .flatMap(mark -> withAndWithout(given.dateOrder())
                        .map(order -> new ReadOptions(
                                given.columns(),
                                mark,
                                order,
                                given.timeUnit(),
                                given.roundTo(),
                                given.exactExponents(),
                                given.quotes(),
                                given.hasThreeDecimals(),
                                given.headerLines(),
                                Meanings.NONE)))
                .toList();
    }

    private static <T> Stream<Optional<T>> withAndWithout(Optional<T> option) {
        return Stream.of(option, Optional.<T>empty()).distinct();
    }

    /** A row that {@code isRecounted} may have been in any chunk, or in none. */
    private record Reading(SavedChunks saved, Predicate<TableRow> isRecounted, Predicate<TableRow> tookAlike)
            implements OtherReading {
        @Override
        public Function<TableRow, Fate> fatesOf(Chunks.Rows chunk) {
            boolean isSaved = saved.numbers().contains(chunk.number());
            return row -> {
                if (isRecounted.test(row) || (isSaved && !tookAlike.test(row))) {
                    return Fate.IN_DOUBT;
                }
                return isSaved ? Fate.SENT : Fate.NOT_SENT;
            };
        }
    }
}
