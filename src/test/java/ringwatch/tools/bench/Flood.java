package ringwatch.tools.bench;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.base.loop.Nanos;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Rows;
import ringwatch.tools.generate.WorkloadOptions;

/**
 * Offers a running cluster the workload's transfers from its forty banks, at rates that may be far beyond its capacity. The banks
 * ignore {@code Retry-After}: what is refused goes again after 10 ms, and then after twice as long each time. One more bank stays
 * calm. Each second gives a line of the answers that came in it. A try is in time if it is decided within 150 ms of when it was due.
 */
@Command(name = "flood")
final class Flood implements Runnable {
    private static final long DEADLINE_NANOS = Nanos.millis(150);
    private static final long LONGEST_PAUSE_NANOS = Nanos.millis(640);

    /** Each second of the day has so many transfers of its own, so that no run repeats another's ids. */
    private static final long IDS_PER_SECOND = 100_000;

    @Mixin
    private DirOption dir = new DirOption();

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--lines", description = "Transfers in a request.")
    private int lines = 1;

    @Option(names = "--tries", description = "How often a request is sent at most.")
    private int tries = 7;

    @Option(names = "--calm", description = "The calm bank's transfers a second.")
    private int calmPerSecond = 100;

    @Option(names = "--start-at", description = "As `date +%%s` counts. Clients that use --part all need the same.")
    private long startAt = Instant.now().getEpochSecond() + 4;

    @Parameters(description = "RATE:SECONDS, or FROM-TO:SECONDS for a rate that creeps. Rates are over all clients.")
    private List<String> phases = List.of();

    private static final class Tally {
        final AtomicLong inTime = new AtomicLong();
        final AtomicLong slow = new AtomicLong();
        final AtomicLong timeouts = new AtomicLong();
        final AtomicLong refused = new AtomicLong();

        String take() {
            return "%6d %5d %5d %6d"
                    .formatted(inTime.getAndSet(0), slow.getAndSet(0), timeouts.getAndSet(0), refused.getAndSet(0));
        }
    }

    private final ScheduledExecutorService retries = Executors.newScheduledThreadPool(2);
    private final Recorder micros = new Recorder(2);
    private final Tally all = new Tally();
    private final Tally calm = new Tally();
    private RingwatchClient client;
    private Meridian meridian;
    private Currency currency;
    private long sent;

    static void main(String[] arguments) {
        System.exit(new CommandLine(new Flood()).execute(arguments));
    }

    @Override
    public void run() {
        meridian = workload.meridian();
        currency = dir.folder().config().currency();
        client = new RingwatchClient(
                ClientSettings.of(dir.folder()).withThreads(6).withRetryFor(Duration.ZERO));
        var tokens = Stream.concat(Meridian.banks().stream(), Stream.of("calm"))
                .map(name -> client.post("/v1/tokens", "{\"role\":\"bank\",\"name\":\"" + name + "\"}"))
                .toList()
                .stream()
                .map(reply -> reply.join().orThrow().json().required("token").asString())
                .toList();
        long startNanos = System.nanoTime() + Nanos.millis(1000 * startAt - System.currentTimeMillis());
        System.out.println("  s   rate | inTime  slow  late  refus | p50  p99 | calm bank");
        int second = 0;
        for (int rate : rates()) {
            sendForASecond(tokens, rate, startNanos + Nanos.seconds(second));
            var times = micros.getIntervalHistogram();
            System.out.printf(
                    "%3d %6d | %s | %3d %4d | %s%n",
                    second++,
                    rate,
                    all.take(),
                    times.getValueAtPercentile(50) / 1000,
                    times.getValueAtPercentile(99) / 1000,
                    calm.take().replaceAll(" +", " "));
        }
    }

    private List<Integer> rates() {
        var rates = new ArrayList<Integer>();
        for (var phase : phases) {
            var numbers = Stream.of(phase.split("[-:]")).map(Integer::valueOf).toList();
            int seconds = numbers.getLast();
            int rise = numbers.get(numbers.size() - 2) - numbers.getFirst();
            for (int second = 1; second <= seconds; second++) {
                rates.add(numbers.getFirst() + rise * second / seconds);
            }
        }
        return rates;
    }

    private void sendForASecond(List<String> tokens, int rate, long startNanos) {
        int requests = rate / lines / workload.share().of();
        int calmRequests = calmPerSecond / workload.share().of();
        for (int millis = 0, request = 0, calmRequest = 0; millis < 1000; millis++) {
            long dueNanos = startNanos + Nanos.millis(millis);
            Sender.parkUntil(dueNanos);
            for (; 1000L * request < (millis + 1L) * requests; request++) {
                var token = tokens.get(meridian.sendingBank(nextIndex()));
                attempt(request(lines).as(token), lines, all, dueNanos, 1);
            }
            for (; 1000 * calmRequest < (millis + 1) * calmRequests; calmRequest++) {
                attempt(request(1).as(tokens.getLast()), 1, calm, dueNanos, 1);
            }
        }
    }

    private long nextIndex() {
        long block = workload.share().piece(sent / Meridian.BLOCK);
        return startAt % 86_400 * IDS_PER_SECOND + block * Meridian.BLOCK + sent % Meridian.BLOCK;
    }

    private Call request(int transfers) {
        var body = new ByteArrayOutputStream();
        for (int line = 0; line < transfers; line++, sent++) {
            body.writeBytes(Rows.json(meridian.live(nextIndex()), currency));
            body.write('\n');
        }
        return Call.transfers(transfers == 1 ? Call.JSON : Call.NDJSON, body.toByteArray());
    }

    private void attempt(Call call, int transfers, Tally tally, long dueNanos, int attempt) {
        var _ = client.call(call).whenComplete((reply, _) -> {
            long now = System.nanoTime();
            if (reply != null && reply.status() == 200) {
                int timeouts = reply.text().split("timeout", -1).length - 1;
                tally.timeouts.addAndGet(timeouts);
                (now - dueNanos > DEADLINE_NANOS ? tally.slow : tally.inTime).addAndGet(transfers - timeouts);
                micros.recordValue(Math.max(0, now - dueNanos) / 1000);
            } else if (reply == null || reply.status() == 429 || reply.status() >= 500) {
                tally.refused.addAndGet(transfers);
                if (attempt < tries) {
                    long pauseNanos = Math.min(LONGEST_PAUSE_NANOS, Nanos.millis(10) << Math.min(attempt - 1, 10));
                    pauseNanos += ThreadLocalRandom.current().nextLong(pauseNanos / 2);
                    long againNanos = now + pauseNanos;
                    var _ = retries.schedule(
                            () -> attempt(call, transfers, tally, againNanos, attempt + 1),
                            pauseNanos,
                            TimeUnit.NANOSECONDS);
                }
            } else if (reply.status() == 202) {
                tally.timeouts.addAndGet(transfers);
            }
        });
    }
}
