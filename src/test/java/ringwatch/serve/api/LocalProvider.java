package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import no.nav.security.mock.oauth2.OAuth2Config;
import no.nav.security.mock.oauth2.token.KeyProvider;
import no.nav.security.mock.oauth2.token.OAuth2TokenProvider;

/** NAV's mock-oauth2-server on loopback. It vouches for whatever subject and claims are typed into its form. */
final class LocalProvider implements AutoCloseable {
    static final String REDIRECT = "?redirect_uri=http://127.0.0.1/";

    /** Its own page loads a font from elsewhere. */
    private static final String FORM = """
            <!doctype html><link rel="icon" href="data:,"><h1>The provider</h1>
            <form method="post"><input name="claims"><input name="username"><button>Go</button></form>""";

    private final Path form;
    private MockOAuth2Server server;
    private int port;

    /** A sign-in that the provider has answered, and that a node has yet to finish. */
    record Answered(String token, String code, String nonce) {
        Caller.Got finishAt(Caller node) {
            return node.with(token).post("/v1/session" + REDIRECT + "&code=" + code, "");
        }
    }

    LocalProvider(Path scratch) throws IOException, JOSEException {
        form = Files.writeString(scratch.resolve("form.html"), FORM);
        startWithANewKey();
    }

    void startWithANewKey() throws JOSEException {
        var tokens = new OAuth2TokenProvider(new KeyProvider(List.of(new RSAKeyGenerator(2048).generate())));
        server = new MockOAuth2Server(new OAuth2Config(true, form.toString(), null, false, tokens));
        server.start(InetAddress.getLoopbackAddress(), port);
        port = server.baseUrl().port();
    }

    int port() {
        return port;
    }

    String issuer() {
        return "http://localhost:" + port + "/hub";
    }

    String settings(String more) {
        return "{'issuer':'%s','client_id':'ringwatch','analyst_groups':['fraud'],'admin_groups':['ops']%s}"
                .formatted(issuer(), more);
    }

    static String claims(String name, String group) {
        return Caller.quoted("{'preferred_username':'%s','groups':['staff','%s']}".formatted(name, group));
    }

    static Answered beginAt(Caller node, String subject, String claims) {
        var begun = node.with("").post("/v1/sign-in" + REDIRECT, "").ok();
        var back = new QueryStringDecoder(fillIn(begun.get("url").asString(), subject, claims)).parameters();
        assertThat(back.get("state")).containsExactly(begun.get("state").asString());
        var asked = new QueryStringDecoder(begun.get("url").asString()).parameters();
        return new Answered(
                begun.get("token").asString(),
                back.get("code").getFirst(),
                asked.get("nonce").getFirst());
    }

    static Caller signIn(Caller node, String subject, String claims) {
        var answered = beginAt(node, subject, claims);
        answered.finishAt(node).ok();
        return node.with(answered.token);
    }

    @Override
    public void close() {
        server.shutdown();
    }

    private static String fillIn(String page, String subject, String claims) {
        var fields = "username=" + Caller.encoded(subject) + "&claims=" + Caller.encoded(Caller.quoted(claims));
        var request = HttpRequest.newBuilder(URI.create(page))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(fields));
        try (var http = HttpClient.newHttpClient()) {
            return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                    .join()
                    .headers()
                    .firstValue("location")
                    .orElseThrow();
        }
    }
}
