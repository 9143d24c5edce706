package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.ImportChunk;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.client.FakeNode;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.Importer.Tally;
import ringwatch.tools.legacy.EarlierImports;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A fake node that keeps what an import saves, and the words in which its stories are told. */
abstract class ImportStory {
    static final String HEADER = "id,payer,payee,amount,time,payee_country\n";
    static final String DUMP = HEADER + row("H1", "DE") + row("H2", "\\N") + row("H3", "\\N");
    static final String HISTORY_AS_READ = "HISTORY ,[0, 1, 2, 3, 4, -1, 5] ";

    @TempDir
    Path dir;

    final Map<String, Set<Integer>> chunks = new ConcurrentHashMap<>();
    final Map<String, String> readable = new ConcurrentHashMap<>();
    final List<Event> saved = new CopyOnWriteArrayList<>();
    final Map<String, Integer> began = new ConcurrentHashMap<>();
    final Map<String, JsonNode> dialects = new ConcurrentHashMap<>();
    final List<String> printedDialects = new ArrayList<>();
    final Map<Integer, String> savedBy = new ConcurrentHashMap<>();
    final List<Event> replaced = new CopyOnWriteArrayList<>();
    final FakeNode node = new FakeNode(this::serve);
    final List<String> problems = new ArrayList<>();
    final List<Tally> tallies = new ArrayList<>();
    volatile Runnable afterChunk = () -> {};
    volatile Predicate<String> isLost = _ -> false;
    Runnable onStarted = () -> {};
    volatile List<String> banks = List.of();
    volatile boolean looksUpTransfers;
    volatile int largestBodyBytes;
    volatile long forgottenThrough;
    volatile int lastChunkKept = Integer.MAX_VALUE;

    @AfterEach
    void stop() {
        node.close();
    }

    void loadFirstChunkOnly() throws IOException {
        lastChunkKept = 0;
        load(ReadOptions.NONE);
        lastChunkKept = Integer.MAX_VALUE;
        tallies.clear();
    }

    static Event mule(String account, boolean remove) {
        return new Event.Flagged(Name.of(account), Flag.MULE, remove);
    }

    Event inForce(Event about) {
        return saved.stream()
                .filter(event -> StaleRows.subjectOf(event).equals(StaleRows.subjectOf(about)))
                .toList()
                .getLast();
    }

    boolean isStale(String digest, Event row) {
        var before = saved.stream()
                .limit(began.get(digest))
                .filter(event -> isOfOneThing(event, row))
                .toList();
        boolean wasReplaced = replaced.contains(row)
                || (before.contains(row) && !before.getLast().equals(row));
        return (wasReplaced || wasChangedByOthers(digest, row)) && !wasSavedSince(digest, row);
    }

    boolean wasChangedByOthers(String digest, Event row) {
        return began.containsKey(digest)
                && IntStream.range(began.get(digest), saved.size())
                        .anyMatch(i -> !digest.equals(savedBy.get(i)) && isOfOneThing(saved.get(i), row));
    }

    boolean wasSavedSince(String digest, Event row) {
        return saved.lastIndexOf(row) >= began.get(digest);
    }

    static boolean isOfOneThing(Event one, Event other) {
        return StaleRows.subjectOf(one).equals(StaleRows.subjectOf(other));
    }

    static String row(String id, String rest) {
        return id + ",A,B,5,2026-01-01T10:00:00Z," + rest + "\n";
    }

    /** The digest is made as both earlier releases made it. */
    void importedEarlier(String name, String text, String reading) throws IOException {
        Files.writeString(dir.resolve(name), text);
        var digest = Digests.sha256().digest(("import 1 " + reading + "\n" + text).getBytes(UTF_8));
        chunksOf(HexFormat.of().formatHex(digest)).add(0);
    }

    void isStored(String id, String amount) {
        readable.put("/v1/transfers/" + id, transfer(amount));
    }

    static String transfer(String amount) {
        return """
                {"payer":"A","payee":"B","amount":"%s","time":"2026-01-01T10:00:00.000000Z","payee_country":null}""".formatted(amount);
    }

    List<String> savedIds() {
        return saved.stream()
                .map(event -> ((Event.History) event).transfer().id().toString())
                .toList();
    }

    Set<Integer> chunksOf(String digest) {
        return chunks.computeIfAbsent(digest, _ -> ConcurrentHashMap.newKeySet());
    }

    static ReadOptions options(String... arguments) {
        var options = new FileOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        return options.options(Currency.getInstance("EUR"));
    }

    boolean load(String... arguments) throws IOException {
        return load(options(arguments));
    }

    boolean load(ReadOptions options) throws IOException {
        return load(options, false);
    }

    boolean load(ReadOptions options, boolean overwrites) throws IOException {
        return load(new Importer.Request(dir, options, overwrites, false));
    }

    boolean load(Importer.Request request) throws IOException {
        var listener = new Importer.Listener() {
            @Override
            public void started(Path file, long bytes, String dialect) {
                printedDialects.add(dialect);
                onStarted.run();
            }

            @Override
            public void progress(Tally soFar, long readBytes) {}

            @Override
            public void problem(String message) {
                problems.add(message);
            }

            @Override
            public void finished(Path file, Tally tally) {
                tallies.add(tally);
            }
        };
        try (var client = new RingwatchClient(FakeNode.settings(node))) {
            return new Importer(
                            client,
                            new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC),
                            new EarlierImports(client),
                            listener)
                    .load(request);
        }
    }

    void serve(FakeNode.Seen call) {
        largestBodyBytes = Math.max(largestBodyBytes, call.body().length());
        var path = call.request().path();
        var steps = path.split("/", -1);
        if (path.equals("/v1/retention")) {
            call.answer(200, "{\"records_forgotten_through\":" + forgottenThrough + "}");
        } else if (path.equals("/v1/tokens")) {
            var tokens = banks.stream().map(name -> Map.of("name", name, "role", "bank"));
            call.answer(200, JsonMapper.shared().writeValueAsString(Map.of("items", tokens.toList())));
        } else if (path.equals("/v1/totals")) {
            call.answer(200, "{\"live_transfers\":" + readable.size() + "}");
        } else if (path.equals("/v1/rules")) {
            call.answer(200, "{\"second_approval_from\":null}");
        } else if (!steps[2].equals("imports")) {
            call.answer(readable.containsKey(path) ? 200 : 404, readable.getOrDefault(path, "{}"));
        } else if (steps.length == 3 && call.body().length() == 0) {
            call.answer(200, "{\"position\":" + saved.size() + "}");
        } else if (steps.length == 3) {
            call.answer(
                    200,
                    "{\"rows\":"
                            + among(
                                    call,
                                    row -> !saved.contains(row) || !inForce(row).equals(row)) + "}");
        } else if (steps.length == 4) {
            call.answer(
                    200,
                    "{\"chunks\":" + chunksOf(steps[3])
                            + (began.containsKey(steps[3]) ? "," + beginningOf(steps[3]) : "") + "}");
        } else {
            call.answer(200, serveFile(call, steps[3], steps[4]));
        }
    }

    /** As {@link ringwatch.serve.query.Imports} has it, which the simulator tests. A position is an index among the saved. */
    String serveFile(FakeNode.Seen call, String digest, String step) {
        return switch (step) {
            case "begin" -> {
                int position = chunksOf(digest).isEmpty()
                        ? Integer.parseInt(call.request().getParam("position"))
                        : 0;
                began.putIfAbsent(digest, position);
                dialects.putIfAbsent(
                        digest,
                        JsonMapper.shared().readTree(call.body().getBytes()).required("dialect"));
                yield "{" + beginningOf(digest) + "}";
            }
            case "compare" -> "{\"rows\":" + among(call, row -> isStale(digest, row)) + "}";
            case "changed" -> "{\"rows\":" + among(call, row -> wasChangedByOthers(digest, row)) + "}";
            case "end" -> "{}";
            default -> saveChunk(call, digest, Integer.parseInt(step));
        };
    }

    private String beginningOf(String digest) {
        return "\"began\":" + began.get(digest) + ",\"dialect\":" + dialects.get(digest);
    }

    String saveChunk(FakeNode.Seen call, String digest, int number) {
        var overtaken = among(call, row -> wasChangedByOthers(digest, row) && !wasSavedSince(digest, row));
        boolean isNew = !chunksOf(digest).contains(number);
        if (number <= lastChunkKept && !isLost.test(digest) && chunksOf(digest).add(number)) {
            var rows = rowsOf(call).stream()
                    .filter(row -> !wasChangedByOthers(digest, row))
                    .toList();
            IntStream.range(0, rows.size()).forEach(i -> savedBy.put(saved.size() + i, digest));
            saved.addAll(rows);
            afterChunk.run();
        }
        var absent =
                looksUpTransfers ? among(call, row -> row instanceof Event.History && !saved.contains(row)) : List.of();
        return "{\"conflicts\":" + absent + ",\"absent\":" + absent + ",\"new\":" + isNew + ",\"overtaken\":"
                + overtaken + "}";
    }

    static List<Integer> among(FakeNode.Seen call, Predicate<Event> test) {
        var rows = rowsOf(call);
        return IntStream.range(0, rows.size())
                .filter(i -> test.test(rows.get(i)))
                .boxed()
                .toList();
    }

    static List<Event> rowsOf(FakeNode.Seen call) {
        return ImportChunk.decodeChecked(call.body().getBytes()).events();
    }
}
