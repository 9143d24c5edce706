package ringwatch.serve.signin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.SealingKey;
import ringwatch.base.model.Provider;

/** Made-up codes are under way, at a provider that has not answered yet. */
class RelyingPartyTest {
    private static final SealingKey KEY = new SealingKey("of this cluster");

    private final RelyingParty party = new RelyingParty();

    @AutoClose
    private ServerSocket silent;

    @BeforeEach
    void listen() throws IOException {
        silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    }

    @Test
    void someoneAtAnotherAddressGetsHerTurn() {
        flood(2000, 200);

        assertThat(finishFrom("hers", null)).isNotDone();
    }

    @Test
    void soDoesSomeoneBehindTheSameProxy() {
        flood(500, 1);

        assertThat(finishFrom("flood 0", null)).isNotDone();
    }

    @Test
    void noFloodKeepsOutSomeoneWhoHasSignedInBefore() {
        flood(2000, 2000);

        assertThat(finishFrom("flood 0", Origin.passOf("ana", KEY))).isNotDone();
        for (var forged : List.of(Origin.passOf("ana", new SealingKey("other")), KEY.seal("x".repeat(32)), "%", "")) {
            assertThat(finishFrom("flood 0", forged)).isCompletedExceptionally();
        }
    }

    private void flood(int codes, int addresses) {
        for (int i = 0; i < codes; i++) {
            var _ = finishFrom("flood " + i % addresses, null);
        }
    }

    private CompletableFuture<Visitor> finishFrom(String address, @Nullable String pass) {
        var issuer = "http://127.0.0.1:" + silent.getLocalPort();
        var provider =
                new Provider(true, issuer, "hub", null, null, "", null, "groups", List.of("a"), List.of(), 1, false);
        var origin = Origin.of(address, pass, KEY, () -> true);
        return party.finish(provider, new Attempt("token", URI.create(issuer)), "code", origin);
    }
}
