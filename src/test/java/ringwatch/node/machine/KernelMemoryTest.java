package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelMemoryTest {
    private static final long MACHINE_AVAILABLE = 900 << 10;

    @TempDir
    private Path root;

    @BeforeEach
    void describeTheMachine() throws IOException {
        write("proc/meminfo", "MemTotal:  2000 kB\nMemFree:  10 kB\nMemAvailable:  900 kB");
    }

    @Test
    void whatIsResidentLeavesOutTheFilesThatTheKernelCanDrop() throws IOException {
        write(
                "proc/self/status",
                "VmRSS:\t 730 kB\nRssAnon:\t 600 kB\nRssFile:\t 100 kB\nRssShmem:\t 30 kB\nVmPTE:\t 4 kB");

        assertThat(new KernelMemory(root).residentBytes()).isEqualTo(634 << 10);
    }

    @Test
    void inVersionTwoTheTightestEnclosingGroupCountsAndItsPageCacheIsAvailable() throws IOException {
        write("proc/self/cgroup", "0::/hub.slice/node.service");
        groupOfVersionTwo("hub.slice/node.service", "max", 300);
        groupOfVersionTwo("hub.slice", "max", 800);
        var memory = new KernelMemory(root);
        assertThat(memory.availableBytes()).isEqualTo(MACHINE_AVAILABLE);

        groupOfVersionTwo("hub.slice/node.service", "1000", 300);
        assertThat(memory.availableBytes()).isEqualTo(700 + 70);

        groupOfVersionTwo("hub.slice", "1000", 800);
        assertThat(memory.availableBytes()).isEqualTo(200 + 70);
    }

    @Test
    void aContainerOfVersionOneFindsItsGroupThoughThePathIsTheHosts() throws IOException {
        write("proc/self/cgroup", "5:cpu,cpuacct:/docker/1a\n4:memory:/docker/1a\n0::/");
        write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000");
        write("sys/fs/cgroup/memory/memory.usage_in_bytes", "990");
        write(
                "sys/fs/cgroup/memory/memory.stat",
                "total_cache 500\ntotal_shmem 200\ntotal_inactive_file 100\ntotal_active_file 200");
        var memory = new KernelMemory(root);
        assertThat(memory.availableBytes()).isEqualTo(10 + 300);

        write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
        assertThat(memory.availableBytes()).isEqualTo(MACHINE_AVAILABLE);
    }

    @Test
    void theRealKernelGivesBothFigures() {
        var memory = new KernelMemory(Path.of("/"));

        assertThat(memory.residentBytes()).isBetween(16L << 20, 1L << 40);
        assertThat(memory.availableBytes()).isBetween(16L << 20, 1L << 50);
    }

    private void groupOfVersionTwo(String path, String limit, long usage) throws IOException {
        var folder = "sys/fs/cgroup/" + path;
        write(folder + "/memory.max", limit);
        write(folder + "/memory.high", "max");
        write(folder + "/memory.current", Long.toString(usage));
        write(
                folder + "/memory.stat",
                "anon 100\nfile 90\nshmem 30\ninactive_file 40\nactive_file 20\nslab_reclaimable 10");
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(root.resolve(file).getParent());
        Files.writeString(root.resolve(file), text + "\n");
    }
}
