package ringwatch.base.tls;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.HubAuthority;

class MutualTlsTest {
    private final EmbeddedChannel accepted = new EmbeddedChannel();
    private final EmbeddedChannel dialled = new EmbeddedChannel();
    private ClusterFolder folder;
    private Credentials own;
    private Credentials peer;
    private HubAuthority hub;

    @BeforeEach
    void createCluster(@TempDir Path dir) throws Exception {
        folder = new ClusterFolder(dir);
        folder.create(new Blueprint(
                Blueprint.loopbackHosts(5), 1, true, false, Blueprint.DEFAULT_CURRENCY, UTC, Duration.ofHours(1)));
        own = folder.credentials(1).orElseThrow();
        peer = folder.credentials(0).orElseThrow();
        hub = new HubAuthority();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHandshakeIsJudgedByTheAuthoritiesAtItsEnd(boolean oldAuthorityStays) throws Exception {
        dial(MutualTls.of(own));

        Files.writeString(own.authority(), (oldAuthorityStays ? Files.readString(own.authority()) : "") + hub.root());
        hub.issue(own, 1);
        own.reload(folder.member(1));
        shakeHands();

        assertThat(accepted.inboundMessages()).hasSize(oldAuthorityStays ? 1 : 0);
        assertThat(accepted.isOpen()).isEqualTo(oldAuthorityStays);
    }

    @Test
    void aChainOutOfOrderWithRepeatsAndStrangersServes() throws Exception {
        var running = MutualTls.of(own);
        var stranger = Files.readString(own.authority());
        Files.writeString(own.authority(), stranger + hub.root());
        hub.issue(own, 1);
        var chain = Files.readString(own.certificate());
        int second = chain.lastIndexOf("-----BEGIN");
        Files.writeString(
                own.certificate(),
                chain.substring(0, second) + hub.root() + stranger + chain.substring(second) + chain);

        assertThat(own.reload(folder.member(1))).isTrue();
        dial(running);
        shakeHands();

        assertThat(accepted.inboundMessages()).hasSize(1);
    }

    @Test
    void aRenewalKeepsAConnectionThatHasOutlivedThePeersCertificate() throws Exception {
        Files.writeString(own.authority(), Files.readString(own.authority()) + hub.root());
        own.reload(folder.member(1));
        var running = MutualTls.of(own);
        hub.issue(peer, "CN=node-0", Blueprint.LOOPBACK, Duration.ofSeconds(15));
        dial(running);
        shakeHands();
        Thread.sleep(Duration.between(Instant.now(), peer.identity().end().plusSeconds(1)));

        hub.issue(own, 1);
        own.reload(folder.member(1));
        accepted.runPendingTasks();

        assertThat(accepted.inboundMessages()).hasSize(1);
        assertThat(accepted.isOpen()).isTrue();
    }

    private void dial(MutualTls running) {
        running.secureAccepted(accepted);
        MutualTls.of(peer).secureDialled(dialled, Blueprint.LOOPBACK, 1);
        var _ = dialled.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    }

    private void shakeHands() {
        for (int trip = 0; trip < 3; trip++) {
            carry(dialled, accepted);
            carry(accepted, dialled);
        }
    }

    private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null && to.isOpen(); bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
