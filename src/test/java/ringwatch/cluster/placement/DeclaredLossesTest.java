package ringwatch.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.store.MemoryDisk;

class DeclaredLossesTest {
    @Test
    void aDeclarationOnAFullDiskHoldsAndStopsNothing() {
        var disk = new MemoryDisk();
        disk.setFreeBytes(0);
        var losses = new DeclaredLosses(disk, Runnable::run);

        losses.add(4, 0);

        assertThat(losses.all()).containsExactly(4);
    }
}
