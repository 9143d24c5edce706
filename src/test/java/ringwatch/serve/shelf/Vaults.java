package ringwatch.serve.shelf;

import java.nio.file.Path;
import java.util.List;
import ringwatch.base.config.BackupKeys;

public final class Vaults {
    public static final BackupKeys.Key FIRST_KEY = new BackupKeys.Key("hub", "A".repeat(43));
    public static final BackupKeys.Key SECOND_KEY = new BackupKeys.Key("hub", "Q".repeat(43));
    public static final Vault FIRST = of(FIRST_KEY);

    private Vaults() {}

    /** It writes with the last. */
    public static Vault of(BackupKeys.Key... keys) {
        return new Vault(new BackupKeys(Path.of("backup.key"), List.of(keys)), keys[keys.length - 1]);
    }
}
