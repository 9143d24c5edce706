package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HeadTest {
    @ParameterizedTest
    @EnumSource
    void headIsAnsweredAsGetWithoutTheBody(HttpClient.Version version) {
        try (var served = new Served();
                var client = HttpClient.newBuilder().version(version).build()) {
            var admin = new Caller(client, served.admin.node(), served.admin.token());
            for (var caller : List.of(admin, admin.with(""))) {
                for (var path : List.of("/healthz", "/openapi.json", "/v1/me", "/nothing")) {
                    var get = caller.get(path);

                    var head = caller.send("HEAD", path, new byte[0], request -> request);

                    assertThat(head.version()).isEqualTo(version);
                    assertThat(head.status()).isEqualTo(get.status());
                    assertThat(head.headers()).isEqualTo(get.headers());
                    assertThat(head.body()).isEmpty();
                }
            }
        }
    }
}
