package ringwatch.serve.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.store.Table;

class CursorTest {
    private final Horizon horizon = new Horizon(9, 9, 0, 0);

    @Test
    void aPlaceAmongTheEdgesThatNoCopyCouldReadIsRefused() {
        assertThat(Cursor.parse(Cursor.first(horizon, 0).text())).isPresent();
        assertThat(Cursor.parse(text(new byte[] {7, 1, 7, 7}))).isPresent();
        assertThat(Cursor.parse(new Cursor(horizon, 0, Table.IDS, new byte[] {7}).text()))
                .isPresent();

        assertThat(Cursor.parse(text(new byte[] {7}))).isEmpty();
        assertThat(Cursor.parse(text(new byte[] {7, 2, 7, 7}))).isEmpty();
    }

    private String text(byte[] from) {
        return new Cursor(horizon, 0, null, from).text();
    }
}
