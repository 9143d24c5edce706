package ringwatch.tools.generate;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts one of the {@link Stories} into each block. It lasts hours to months, so all but its last payment are sent late. Those take the
 * columns of the second row that the {@link EvasiveRings} leave free, and the last one comes in the last row.
 */
record SplitMoney(long seed, Population population) {
    private static final int FIRST_PLACE = Planter.ROW + 51;
    private static final int END_PLACE = 2 * Planter.ROW;
    private static final int LAST_LEGS_PLACE = Meridian.BLOCK - Planter.ROW + 51;

    Plant plant(long block) {
        return planted(block).plant();
    }

    /** The payment at this live index, if there is one. */
    @Nullable
    Leg legAt(long index) {
        int place = (int) (index % Meridian.BLOCK);
        return (place >= FIRST_PLACE && place < END_PLACE) || place == LAST_LEGS_PLACE
                ? planted(index / Meridian.BLOCK).legAt(index)
                : null;
    }

    private Planted planted(long block) {
        var story = Stories.ALL.get((int) (block % Stories.ALL.size()));
        var episode = new Episode(
                population, new Dice(seed, Dice.Stream.SPLIT_MONEY, block), Planter.spareAccount(population, block));
        story.writer().accept(episode);
        long start = block * Meridian.BLOCK;
        var legs = episode.endingAt(Meridian.liveTimeMicros(start + LAST_LEGS_PLACE));
        List<Long> indexes = LongStream.concat(
                        LongStream.range(FIRST_PLACE, END_PLACE).limit(legs.size() - 1L),
                        LongStream.of(LAST_LEGS_PLACE))
                .mapToObj(place -> start + place)
                .toList();
        return new Planted(new Plant(story.kind(), story.title(), story.title(), indexes), legs);
    }
}
