package ringwatch.serve.signin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.model.Provider;

/** Two addresses have made-up codes under way, at a provider that has not answered yet. */
class RelyingPartyTest {
    private final RelyingParty party = new RelyingParty();

    @AutoClose
    private ServerSocket silent;

    @BeforeEach
    void flood() throws IOException {
        silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        for (int i = 0; i < 100; i++) {
            var _ = finishFrom("flood " + i % 2);
        }
    }

    @Test
    void someoneAtAnotherAddressGetsHerTurn() {
        assertThat(finishFrom("hers")).isNotDone();
    }

    @Test
    @KnownBug(
            value = "A flood of made-up codes keeps people at its own address from signing in",
            failsWith = "too many sign-ins are under way")
    void soDoesSomeoneBehindTheSameProxy() {
        assertThat(finishFrom("flood 0")).isNotDone();
    }

    private CompletableFuture<Visitor> finishFrom(String address) {
        var issuer = "http://127.0.0.1:" + silent.getLocalPort();
        var provider =
                new Provider(true, issuer, "hub", null, null, "", null, "groups", List.of("a"), List.of(), 1, false);
        return party.finish(provider, new Attempt("token", URI.create(issuer)), "code", address);
    }
}
