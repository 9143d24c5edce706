package ringwatch.base.tls;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.HubAuthority;

class MutualTlsTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHandshakeIsJudgedByTheAuthoritiesAtItsEnd(boolean oldAuthorityStays, @TempDir Path dir) throws Exception {
        var folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5), 1, true, false, Blueprint.DEFAULT_CURRENCY, UTC, Duration.ofHours(1)));
        var own = folder.credentials(1).orElseThrow();
        var accepted = new EmbeddedChannel();
        var dialled = new EmbeddedChannel();
        MutualTls.of(own).secureAccepted(accepted);
        MutualTls.of(folder.credentials(0).orElseThrow()).secureDialled(dialled, Blueprint.LOOPBACK, 1);
        var _ = dialled.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));

        var hub = new HubAuthority();
        Files.writeString(own.authority(), (oldAuthorityStays ? Files.readString(own.authority()) : "") + hub.root());
        hub.issue(own, 1);
        own.reload(folder.member(1));
        for (int trip = 0; trip < 3; trip++) {
            carry(dialled, accepted);
            carry(accepted, dialled);
        }

        assertThat(accepted.inboundMessages()).hasSize(oldAuthorityStays ? 1 : 0);
        assertThat(accepted.isOpen()).isEqualTo(oldAuthorityStays);
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null && to.isOpen(); bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
