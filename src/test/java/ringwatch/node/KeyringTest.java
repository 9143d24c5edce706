package ringwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.config.FolderSecrets;

/** In format 4, the folder's requests from before this time are refused. Here the token is rotated at 20. */
class KeyringTest {
    @Test
    @KnownBug("A node that starts after 0.2.0's `token rotate` lets the old token's requests be approved")
    void aRotationThatWroteNoTimeOutlivesARestart() {
        var keyring = new Keyring(null, null, "new");

        keyring.setSecrets(new FolderSecrets("new", 0, null), 30);

        assertThat(keyring.secrets().rotatedMicros()).isGreaterThanOrEqualTo(20);
    }

    @Test
    @KnownBug("A node that notices a rotation late refuses the new token's requests from in between")
    void aNodeThatWasPausedDatesItNoLater() {
        var keyring = new Keyring(null, null, "old");
        keyring.setSecrets(new FolderSecrets("old", 0, null), 10);

        keyring.setSecrets(new FolderSecrets("new", 20, null), 30);

        assertThat(keyring.secrets().rotatedMicros()).isEqualTo(20);
    }
}
