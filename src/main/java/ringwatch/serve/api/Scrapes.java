package ringwatch.serve.api;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import ringwatch.base.model.Grant;
import ringwatch.serve.Service;
import ringwatch.serve.metrics.Senders;
import ringwatch.serve.query.Read;

/** Answers {@code /metrics}. A scrape is never refused, so a token that this node cannot judge counts as none. */
final class Scrapes implements Routes.Handler {
    private final Service service;
    private final PrometheusRegistry metrics;
    private final OneAtATime<Reply> withNames = new OneAtATime<>();
    private final OneAtATime<Reply> withoutNames = new OneAtATime<>();

    Scrapes(Service service, PrometheusRegistry metrics) {
        this.service = service;
        this.metrics = metrics;
    }

    @Override
    public CompletionStage<Reply> handle(Call call) {
        boolean named = Authenticator.anyTokenHash(call.request().getHeader(HttpHeaders.AUTHORIZATION))
                .filter(this::maySeeBanks)
                .isPresent();
        return (named ? withNames : withoutNames)
                .ask(() -> CompletableFuture.supplyAsync(() -> scrape(named), call.executor()));
    }

    private boolean maySeeBanks(String tokenHash) {
        return service.grant(tokenHash) instanceof Read.Found<Grant>(Grant grant)
                && Access.ANALYST.admits(grant.role());
    }

    private Reply scrape(boolean named) {
        var all = metrics.scrape();
        var out = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(out, named ? all : Senders.addedUp(all));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Reply.ok(PrometheusTextFormatWriter.CONTENT_TYPE, out.toByteArray());
    }
}
