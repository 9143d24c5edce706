package ringwatch.serve.signin;

import static ringwatch.serve.signin.SignInFailed.Kind.UNAVAILABLE;

import com.nimbusds.oauth2.sdk.ParseException;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Provider;

/** Runs the {@link CodeFlow} for callers who have no token yet, and so bounds what they can cost. Any thread may call. */
public final class RelyingParty {
    private static final int MAX_UNDER_WAY = 16;
    private static final int MAX_FROM_ONE_ADDRESS = 8;

    /** An address with no try under way is let in up to here, so a few that flood cannot keep it out. */
    private static final int MAX_WITH_FIRST_TRIES = 128;

    private static final long DISCOVERY_KEPT_NANOS = Nanos.seconds(2);
    private static final Executor OWN_THREAD =
            work -> Thread.ofPlatform().name("sign-in").daemon().start(work);

    /** A try that fails keeps its place for a while, which bounds the rate of made-up codes. */
    private static final Executor AFTER_A_FAILURE = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private record Discovery(Provider provider, long beganNanos, CompletableFuture<CodeFlow> flow) {}

    private interface Step<T> {
        T take(ProviderLink link) throws IOException, ParseException;
    }

    private final List<String> addressesUnderWay = new ArrayList<>();
    private @Nullable Discovery last;

    /** Completes once the provider has described itself. Like the other futures, it fails with {@link SignInFailed}. */
    public CompletableFuture<?> probe(Provider provider) {
        return ask(provider, link -> CodeFlow.discover(provider, link));
    }

    /** With {@code asksAnew}, the provider asks who she is even if it knows the browser. */
    public CompletableFuture<URI> loginPage(Provider provider, Attempt attempt, boolean asksAnew, Executor executor) {
        return flowOf(provider).thenApplyAsync(flow -> flow.loginPage(attempt, asksAnew), executor);
    }

    public CompletableFuture<Visitor> finish(Provider provider, Attempt attempt, String code, String fromAddress) {
        if (!tryEnter(fromAddress)) {
            return CompletableFuture.failedFuture(new SignInFailed(UNAVAILABLE, "too many sign-ins are under way"));
        }
        return flowOf(provider)
                .thenCompose(flow -> ask(provider, link -> flow.finish(attempt, code, link)))
                .whenComplete((_, failure) -> {
                    Executor when = failure == null ? Runnable::run : AFTER_A_FAILURE;
                    when.execute(() -> leave(fromAddress));
                });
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

    private synchronized boolean tryEnter(String address) {
        int own = Collections.frequency(addressesUnderWay, address);
        return addressesUnderWay.size() < (own == 0 ? MAX_WITH_FIRST_TRIES : MAX_UNDER_WAY)
                && own < MAX_FROM_ONE_ADDRESS
                && addressesUnderWay.add(address);
    }

    private synchronized void leave(String address) {
        addressesUnderWay.remove(address);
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
