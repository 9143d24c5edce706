package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNAVAILABLE;

import com.nimbusds.oauth2.sdk.ParseException;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Provider;

/** Runs the {@link CodeFlow} for callers who have no token yet, and so bounds what they can cost. Any thread may call. */
public final class RelyingParty {
    private static final int PLACES = 32;
    private static final int PLACES_WITH_PASS = 8;

    /** What the places take in eight seconds, which a browser still waits for. */
    private static final int WAITING_FOR_EACH_PLACE = 16;

    private static final long DISCOVERY_KEPT_NANOS = Nanos.seconds(2);
    private static final Executor OWN_THREAD =
            work -> Thread.ofPlatform().name("sign-in").daemon().start(work);

    private static final Executor AFTER_A_FAILURE = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

    private record Discovery(Provider provider, long beganNanos, CompletableFuture<CodeFlow> flow) {}

    private interface Step<T> {
        T take(ProviderLink link) throws IOException, ParseException;
    }

    private final Tries byAddress = tries(PLACES);
    private final Tries byPass = tries(PLACES_WITH_PASS);
    private @Nullable Discovery last;

    /** Completes once the provider has described itself. Like the other futures, it fails with {@link SignInFailed}. */
    public CompletableFuture<?> probe(Provider provider) {
        return ask(provider, link -> CodeFlow.discover(provider, link));
    }

    /** With {@code asksAnew}, the provider asks who she is even if it knows the browser. */
    public CompletableFuture<URI> loginPage(Provider provider, Attempt attempt, boolean asksAnew, Executor executor) {
        return flowOf(provider).thenApplyAsync(flow -> flow.loginPage(attempt, asksAnew), executor);
    }

    public CompletableFuture<Visitor> finish(Provider provider, Attempt attempt, String code, Origin origin) {
        return (origin.hasPass() ? byPass : byAddress)
                .inTurn(
                        origin.name(),
                        origin.isWaiting(),
                        () -> flowOf(provider)
                                .thenCompose(flow -> ask(provider, link -> flow.finish(attempt, code, link))));
    }

    private static Tries tries(int places) {
        return new Tries(places, places * WAITING_FOR_EACH_PLACE, AFTER_A_FAILURE);
    }

    private synchronized CompletableFuture<CodeFlow> flowOf(Provider provider) {
        long now = System.nanoTime();
        if (last == null
                || !last.provider.equals(provider)
                || (last.flow.isDone() && now - last.beganNanos > DISCOVERY_KEPT_NANOS)) {
            last = new Discovery(provider, now, ask(provider, link -> CodeFlow.discover(provider, link)));
        }
        return last.flow;
    }

    private static <T> CompletableFuture<T> ask(Provider provider, Step<T> step) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (var link = new ProviderLink(provider.authority())) {
                        return step.take(link);
                    } catch (IOException | ParseException | GeneralSecurityException e) {
                        throw new SignInFailed(
                                UNAVAILABLE,
                                "the provider " + provider.issuer() + " cannot be used: " + e.getMessage());
                    }
                },
                OWN_THREAD);
    }
}
