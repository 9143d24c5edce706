package ringwatch.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.graph.Ref;

class ShelfTest {
    @Test
    void legsThatHaveLeftTheGraphMakeRoomOnTheirShelf() {
        var shelf = Shelf.EMPTY;
        int position = 1;
        for (; shelf.wantsUnproven(legAt(position)); position++) {
            shelf = shelf.with(legAt(position), Heading.FORWARD);
        }

        var rest = shelf.above(position - 2L);

        assertThat(rest.size()).isOne();
        assertThat(rest.ref(0)).isEqualTo(legAt(position - 1).ref());
        assertThat(rest.wantsUnproven(legAt(position))).isTrue();
    }

    private static Leg legAt(int position) {
        return new Leg(1, 2, 1000, position, Ref.of(position, 0));
    }
}
