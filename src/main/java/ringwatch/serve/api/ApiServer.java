package ringwatch.serve.api;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.Lineage;
import ringwatch.base.input.EventParser;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Member;
import ringwatch.base.net.Addresses;
import ringwatch.base.net.Doorway;
import ringwatch.serve.Service;
import ringwatch.serve.signin.RelyingParty;

/** Serves a node's API over HTTP/1.1 and HTTP/2. */
public final class ApiServer implements AutoCloseable {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int EVENT_LOOPS = Math.clamp(Math.ceilDiv(CORES, 4), 1, 4);

    /** As many again are for strangers: see {@link Porch}. */
    private static final int LISTENERS = 2 * EVENT_LOOPS;

    private static final int WORKERS = Math.clamp(CORES / 2, 2, 4);
    private static final int ACCEPT_BACKLOG = 4096;
    private static final int DRAIN_SECONDS = 3;

    /** Enough for a few connections to carry peak traffic through a stall of the cluster. */
    static final int STREAMS_PER_CONNECTION = 4096;

    /** The longest identifier takes over 6,000 characters in an address, where Vert.x would stop at 4,096. */
    static final int REQUEST_LINE_CHARS = 8192;

    private final Doorway doorway;
    private final Porch porch;
    private final Vertx vertx;
    private final Workers workers = new Workers(WORKERS);
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();

    private ApiServer(Optional<Credentials> tls, Limits limits, Authenticator authenticator) {
        porch = new Porch(tls, EVENT_LOOPS, limits.idle(), authenticator::looksGood);
        doorway = new Doorway(limits.connections(), limits.strangers());
        vertx = Vertx.builder()
                .withTransport(GuardedTransport.of(doorway, porch))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(LISTENERS)
                        .setFileSystemOptions(new FileSystemOptions()
                                .setClassPathResolvingEnabled(false)
                                .setFileCachingEnabled(false)))
                .build();
    }

    /** Returns once it listens at {@code self}'s address, which must be loopback unless there are credentials for TLS. */
    public static ApiServer start(
            ClusterConfig config,
            Member self,
            Optional<Credentials> tls,
            Service service,
            PrometheusRegistry metrics,
            HeapAccount heap) {
        return start(config, self, tls, service, metrics, heap, Limits.DEFAULT);
    }

    static ApiServer start(
            ClusterConfig config,
            Member self,
            Optional<Credentials> tls,
            Service service,
            PrometheusRegistry metrics,
            HeapAccount heap,
            Limits limits) {
        var options = options(self, tls, limits);
        var routes = routes(config, service, metrics);
        var budget = new Budget(limits.memoryBytes(), heap);
        var authenticator = new Authenticator(service);
        var server = new ApiServer(tls, limits, authenticator);
        var shared = new Listener.Shared(
                routes,
                authenticator,
                limits,
                budget,
                limits.overflowBytes() / LISTENERS,
                server.doorway,
                server.workers,
                new HttpMetrics(metrics, budget),
                new PositionHeader(config.lineage().forks()),
                service::lastPosition);
        try {
            server.listen(shared, options);
            return server;
        } catch (CompletionException e) {
            server.close();
            throw new IllegalStateException(
                    "Cannot serve HTTP at " + self.host() + ":" + self.port() + ": " + e.getCause(), e);
        }
    }

    /** A new group of calls is one more line here, and its entries in {@code openapi.json}. */
    static Routes routes(ClusterConfig config, Service service, PrometheusRegistry metrics) {
        var parser = new EventParser(config.currency(), config.zone());
        var names = new FormerNames(config, service);
        var currency = config.currency();
        var lineage = config.lineage();
        var actions = new Actions(service);
        var changes = new Changes(service, currency);
        var caseViews = new CaseViews(service, currency);
        var changeViews = new ChangeViews(currency);
        var byRow = new Paging(lineage, Lineage.Fork::rows);
        var byAlert = new Paging(lineage, Lineage.Fork::alerts);
        var byPosition = new Paging(lineage, Lineage.Fork::positions);
        var routes = new Routes();
        new TransferRoutes(service, parser, names, currency).addTo(routes);
        new TransferStatusRoutes(service, currency, caseViews).addTo(routes);
        new OutcomeRoutes(service, parser, currency).addTo(routes);
        new TraceRoutes(service, currency).addTo(routes);
        new BankRoutes(service, currency, lineage).addTo(routes);
        new ReferenceRoutes(service, parser, names, changes).addTo(routes);
        new ReportRoutes(service, currency, parser.zone()).addTo(routes);
        new ResultRoutes(service, service.results(), byRow, byAlert, new CasePages(service.results(), lineage))
                .addTo(routes);
        new RuleRoutes(service, changes, currency).addTo(routes);
        new RetentionRoutes(service, changes).addTo(routes);
        new BacktestRoutes(service, currency).addTo(routes);
        var spread = new Spread(service, config.deadline());
        new TokenRoutes(service, changeViews, spread).addTo(routes);
        var party = new RelyingParty();
        new ProviderRoutes(service, party, changes).addTo(routes);
        new SignInRoutes(service, party, new Authenticator(service)).addTo(routes);
        new ImportRoutes(service, names).addTo(routes);
        new CaseRoutes(service, currency, caseViews, byRow).addTo(routes);
        new AlertRoutes(service, names, actions, caseViews).addTo(routes);
        new ActionRoutes(service, names, actions, changeViews).addTo(routes);
        new ResolutionRoutes(service, actions, byPosition, changeViews).addTo(routes);
        new OversightRoutes(service, changeViews, byPosition).addTo(routes);
        new LookRoutes(service, names, caseViews).addTo(routes);
        new ConsoleRoutes(service, config).addTo(routes);
        new BackupRoutes(service, lineage).addTo(routes);
        new ArchiveRoutes(service).addTo(routes);
        new MemberRoutes(service).addTo(routes);
        new UpgradeRoutes(service).addTo(routes);
        new ClockRoutes(service).addTo(routes);
        new NodeRoutes(service, config, new Scrapes(service, metrics)).addTo(routes);
        routes.wrap("POST", List.of("/v1/rules", "/v1/approvals/{id}"), spread::ofTextRules);
        return routes;
    }

    /** Sends clients elsewhere. Completes once all that was under way is answered, or after a few seconds. */
    public CompletableFuture<?> drain() {
        var drained = listeners.stream()
                .map(listener -> listener.drain(Duration.ofSeconds(DRAIN_SECONDS)))
                .toList();
        return Future.join(drained).otherwiseEmpty().toCompletionStage().toCompletableFuture();
    }

    /** Cuts off whatever is still under way. When it returns, the port is free. */
    @Override
    public void close() {
        doorway.close();
        porch.close();
        vertx.close().toCompletionStage().toCompletableFuture().join();
        workers.close();
    }

    private void listen(Listener.Shared shared, HttpServerOptions options) {
        Supplier<Listener> next = () -> {
            var listener = new Listener(shared, options);
            listeners.add(listener);
            return listener;
        };
        vertx.deployVerticle(next, new DeploymentOptions().setInstances(LISTENERS))
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private static HttpServerOptions options(Member self, Optional<Credentials> tls, Limits limits) {
        var address = Addresses.own(self.host());
        if (tls.isEmpty() && !address.isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "Will not serve " + self.host() + " without TLS credentials: tokens would travel in the clear");
        }
        var options = new HttpServerOptions()
                .setHost(address.getHostAddress())
                .setPort(self.port())
                .setAcceptBacklog(ACCEPT_BACKLOG)
                .setIdleTimeout(Math.toIntExact(limits.idle().toMillis()))
                .setIdleTimeoutUnit(TimeUnit.MILLISECONDS)
                .setMaxInitialLineLength(REQUEST_LINE_CHARS)
                .setMaxChunkSize(Body.SMALL_BYTES)
                // A cancelled request keeps its place in the budget until it is answered, so cancelling gains nothing.
                .setHttp2RstFloodMaxRstFramePerWindow(Integer.MAX_VALUE)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false);
        options.getInitialSettings()
                .setMaxConcurrentStreams(STREAMS_PER_CONNECTION)
                .setMaxHeaderListSize(2L * REQUEST_LINE_CHARS);
        return options;
    }
}
