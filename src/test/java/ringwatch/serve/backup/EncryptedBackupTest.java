package ringwatch.serve.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Ledgers;
import ringwatch.serve.archive.MemoryShelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.serve.shelf.Vaults;
import ringwatch.store.FactStore;
import ringwatch.store.Table;

class EncryptedBackupTest {
    private static final int SEGMENT_BYTES = 1 << 16;

    /** Random, so that no compression hides it. */
    private static final byte[] SECRET = new byte[2 * SEGMENT_BYTES + 100];

    private final MemoryShelf shelf = new MemoryShelf();

    @BeforeEach
    void backUp() throws Exception {
        new Random(1).nextBytes(SECRET);
        write(shelf, Vaults.FIRST);
    }

    @Test
    void itsFilesShowNothingAndItsKeyReadsAll() throws Exception {
        var sample = new String(SECRET, 500, 16, ISO_8859_1);
        assertThat(shelf.files.values())
                .map(bytes -> new String(bytes, ISO_8859_1))
                .noneMatch(text -> text.contains(sample) || text.contains("Europe/Zuric"));

        var values = new ArrayList<byte[]>();
        Backup.open(shelf, Vaults.FIRST)
                .file(1)
                .read(part -> values.add(part.facts().getFirst().value()));
        assertThat(values).containsExactly(SECRET);
    }

    @Test
    void aMissingOrWrongKeyIsRefusedWithTheIdOfTheRightOne() {
        for (var keys : List.of(Vault.NO_KEY, Vaults.of(Vaults.SECOND_KEY))) {
            assertThatThrownBy(() -> Backup.open(shelf, keys)).hasMessageContaining(Vaults.FIRST_KEY.id());
        }
    }

    @Test
    void theEarlierReleasesRefuseItByItsVersion() {
        assertThatThrownBy(() -> new Sealed<>(Manifest.class, 7).open(shelf.read(Manifest.FILE)))
                .hasMessageEndingWith("not version 100");
    }

    @Test
    void aShardThatIsChangedCutOrLengthenedIsRefused() throws Exception {
        var sound = shelf.read("shard-1.enc");
        for (int at : new int[] {0, 1, 39, 40, SEGMENT_BYTES - 1, SEGMENT_BYTES, 2 * SEGMENT_BYTES, sound.length - 1}) {
            var changed = sound.clone();
            changed[at] ^= 1;
            assertRefused("shard-1.enc", changed);
            assertRefused("shard-1.enc", Arrays.copyOf(sound, at));
        }
        assertRefused("shard-1.enc", Arrays.copyOf(sound, sound.length + 1));
    }

    @Test
    void aShardThatIsSwappedOrDroppedIsRefused() throws Exception {
        var other = new MemoryShelf();
        write(other, Vaults.FIRST);

        assertRefused("shard-1.enc", shelf.read("shard-0.enc"));
        assertRefused("shard-1.enc", other.read("shard-1.enc"));
        assertRefused("manifest", other.read("manifest"));
        shelf.delete("shard-1.enc");
        assertThatThrownBy(() -> Backup.open(shelf, Vaults.FIRST).verify())
                .hasMessageContaining("shard-1.enc is missing");
    }

    @Test
    void aChangedManifestIsRefusedThoughItsChecksumWasMadeToFit() throws Exception {
        var changed = shelf.read("manifest");
        changed[changed.length / 2] ^= 1;
        var checksum = new CRC32C();
        checksum.update(changed, Integer.BYTES, changed.length - Integer.BYTES);

        assertRefused(
                "manifest",
                ByteBuffer.wrap(changed).putInt(0, (int) checksum.getValue()).array());
    }

    @Test
    void aPlainOneNeedsNoKeyAndMindsNone() throws Exception {
        var plain = new MemoryShelf();
        write(plain, Vault.NO_KEY);

        assertThat(plain.list()).contains("shard-0.gz");
        assertThat(Backup.open(plain, Vault.NO_KEY).verify())
                .isEqualTo(Backup.open(plain, Vaults.FIRST).verify());
        plain.files.get("shard-0.gz")[100] ^= 1;
        assertThatThrownBy(() -> Backup.open(plain, Vault.NO_KEY).verify()).hasMessageContaining("fails its checksum");
    }

    private void assertRefused(String name, byte[] bytes) {
        var harmed = shelf.copy();
        harmed.files.put(name, bytes);
        assertThatThrownBy(() -> Backup.open(harmed, Vaults.FIRST).verify()).hasMessageContaining("is damaged");
    }

    private static void write(MemoryShelf shelf, Vault vault) throws Exception {
        var snapshot =
                new Snapshot(0, 2, "EUR", "Europe/Zurich", "", Ledgers.of(5, 2).state(), null, false);
        var part = new Part(null, List.of(new FactStore.Fact(0, Table.REFERENCE, new byte[1], SECRET)), 0, null);
        var _ = Backups.write(snapshot, Collections.nCopies(2, List.of(part)), shelf, vault);
    }
}
