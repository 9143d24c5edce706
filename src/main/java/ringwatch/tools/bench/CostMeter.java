package ringwatch.tools.bench;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Scrapes the nodes when a run's warm-up ends, and again when its sending does, be that on time or by giving up. */
final class CostMeter {
    private final Supplier<Scrape> scraper;
    private final int firstSecond;
    private final int lastSecond;
    private final double rate;
    private @Nullable CompletableFuture<Scrape> before;
    private @Nullable CompletableFuture<Scrape> after;

    CostMeter(Supplier<Scrape> scraper, int warmUpSeconds, int measuredSeconds, double rate) {
        this.scraper = scraper;
        this.firstSecond = Math.max(1, warmUpSeconds);
        this.lastSecond = warmUpSeconds + measuredSeconds - 1;
        this.rate = rate;
    }

    void onSecond(int number, boolean isSending) {
        if (number == firstSecond) {
            before = CompletableFuture.supplyAsync(scraper);
        } else if (before != null && after == null && (number == lastSecond || !isSending)) {
            after = CompletableFuture.supplyAsync(scraper);
        }
    }

    /** Empty if the run measured nothing. */
    Optional<Costs> costs() {
        return before == null || after == null
                ? Optional.empty()
                : Optional.of(new Costs(before.join(), after.join(), rate));
    }
}
