package ringwatch.pipeline.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LineTest {
    private static final List<Integer> HOLDERS = List.of(2, 3, 5, 7, 8);

    @Test
    void eachHolderHasARankOfItsOwn() {
        for (int size = 1; size <= 12; size++) {
            var holders = IntStream.range(0, size).boxed().toList();
            var line = new Line(holders, _ -> true);
            LongStream.range(0, 200)
                    .forEach(position -> assertThat(holders)
                            .map(node -> line.ahead(node, position, holders.size()))
                            .containsExactlyInAnyOrderElementsOf(holders));
        }
    }

    @Test
    void someNodeIsFirstWhomeverEachOneHears() {
        var random = new SplittableRandom(1);
        for (long position = 0; position < 2000; position++) {
            long at = position;
            int dead = HOLDERS.get(random.nextInt(HOLDERS.size()));

            assertThat(HOLDERS)
                    .filteredOn(self -> self != dead)
                    .anyMatch(self -> new Line(HOLDERS, node -> node == self || (node != dead && random.nextBoolean()))
                                    .ahead(self, at, 3)
                            == 0);
        }
    }

    @Test
    void aDeadNodesShareFallsEvenlyOnTheOthers() {
        var line = new Line(HOLDERS, node -> node != 5);

        assertThat(List.of(2, 3, 7, 8))
                .map(node -> LongStream.range(0, 1000)
                        .filter(position -> line.ahead(node, position, 3) == 0)
                        .count())
                .containsOnly(250L);
    }
}
