package ringwatch.serve.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.FolderSecrets;
import ringwatch.base.config.SealingKey;
import ringwatch.base.config.Tokens;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.model.Alert;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Match;
import ringwatch.base.model.Member;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SenderView;
import ringwatch.base.model.TextRule;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.SignIns;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.EarlierReadings;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.ingest.Resends;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.Controls;
import ringwatch.serve.Service;
import ringwatch.serve.backtest.Backtests;
import ringwatch.serve.casework.AccountStanding;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.History;
import ringwatch.serve.casework.OutcomeHistory;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.metrics.Outlook;
import ringwatch.serve.query.Conflicts;
import ringwatch.serve.query.Imports;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.AccountView;
import ringwatch.tools.audit.Totals;

/** A node that keeps what it is sent and approves it, unless a test sets another outcome. */
class FakeService implements Service, Intake, Results, Imports {
    volatile boolean hasSecondApprovals;
    volatile Rules rules = Rules.DEFAULT;
    volatile FolderSecrets secrets = new FolderSecrets("", 0, new SealingKey("of this cluster"));
    volatile int format = Formats.NEWEST;
    final List<Event> saved = new ArrayList<>();
    final Map<String, Grant> knownHere = new ConcurrentHashMap<>();
    final List<Grant> inForce = new CopyOnWriteArrayList<>();
    volatile boolean doubtsPayees;
    volatile Function<Transfer, Outcome> outcome = transfer -> new Outcome.Decided(approval(transfer.id()));
    volatile Supplier<Receipt> receipt = () -> new Receipt.Stored(7);
    volatile Supplier<CompletableFuture<Read<List<Grant>>>> grants = () -> found(inForce);
    volatile Read<StoredTransfer> stored = new Read.Missing<>();
    volatile List<Alert> alerts = List.of();
    volatile Read<List<Row>> ended = new Read.Found<>(List.of());
    volatile @Nullable String refusal;
    volatile String problem = "";
    volatile List<HardChecks> hardChecks = List.of();
    volatile long peerAnnouncedThrough = Long.MAX_VALUE;
    volatile boolean inTouch = true;
    volatile double weight = 1;
    volatile List<Member> members = List.of();
    volatile Name askedFor;
    volatile Optional<String> fullness = Optional.empty();
    volatile Optional<SignIns.Setting> provider = Optional.empty();

    static Row approval(Name id) {
        return new Row(id, 812, List.of(), 1_799_143_200_004_211L, 0);
    }

    String know(String token, Grant.Role role) {
        var grant = new Grant(Tokens.hash(token), token, role);
        knownHere.put(grant.tokenHash(), grant);
        inForce.add(grant);
        return token;
    }

    synchronized List<Transfer> transfers() {
        return saved.stream().map(event -> ((Event.Payment) event).transfer()).toList();
    }

    @Override
    public synchronized CompletableFuture<List<Outcome>> submit(String sender, List<Transfer> transfers, long nanos) {
        transfers.forEach(transfer -> saved.add(new Event.Live(transfer)));
        return CompletableFuture.supplyAsync(
                () -> transfers.stream().map(outcome).toList());
    }

    @Override
    public synchronized CompletableFuture<Receipt> save(Amendment amendment) {
        saved.addAll(amendment.events());
        for (var event : amendment.events()) {
            if (event instanceof Event.ProviderChanged(var next)) {
                provider = Optional.of(new SignIns.Setting(next, 7));
            } else if (event instanceof Event.SignedIn signIn) {
                inForce.add(signIn.session());
            }
        }
        return CompletableFuture.supplyAsync(receipt);
    }

    @Override
    public CompletableFuture<Outcome> answerResend(EarlierReadings again, StoredTransfer first) {
        var saved = first.payment().transfer();
        var match = Stream.concat(again.later().stream(), again.beforeFormat7().stream())
                .map(it -> EarlierTransfers.match(it, saved).unlessTimesDiffer(it, saved))
                .filter(it -> it != Match.OTHER)
                .findFirst()
                .orElse(Match.OTHER);
        return CompletableFuture.completedFuture(
                Resends.outcome(doubtsPayees && match == Match.PRESUMED ? Match.UNSURE : match, first));
    }

    @Override
    public CompletableFuture<Receipt> load(Chunk chunk, Amendment rows) {
        return save(rows);
    }

    @Override
    public CompletableFuture<Read<List<String>>> banks() {
        return found(List.of("a", "b"));
    }

    @Override
    public CompletableFuture<Read<List<Row>>> mayHaveEnded(List<Row> rows) {
        return CompletableFuture.completedFuture(ended);
    }

    @Override
    public Casework casework() {
        throw new UnsupportedOperationException("Casework is tested on real stores");
    }

    @Override
    public CompletableFuture<Read<Boolean>> isExpiryPaused() {
        return found(false);
    }

    @Override
    public CompletableFuture<Read<Map<Event.Flagged, AccountStanding>>> loosenedBy(List<Event.Flagged> rows) {
        return found(Map.of());
    }

    @Override
    public CompletableFuture<Read<TransferFile>> fileOf(StoredTransfer found) {
        return found(new TransferFile(
                found, List.of(), List.of(), new History(List.of()), new OutcomeHistory(List.of(), null)));
    }

    @Override
    public @Nullable String refusal(String sender, int fingerprint) {
        return refusal;
    }

    @Override
    public double weight() {
        return weight;
    }

    @Override
    public Intake intake() {
        return this;
    }

    @Override
    public Results results() {
        return this;
    }

    @Override
    public Backtests backtests() {
        return (_, _, _) -> CompletableFuture.completedFuture(new Read.Missing<>());
    }

    @Override
    public int format() {
        return format;
    }

    @Override
    public boolean isSupervised(String adminTokenHash) {
        return hasSecondApprovals;
    }

    @Override
    public TextRule fieldNames() {
        return rules.text(TextRule.FIELD_NAMES).orElse(TextRule.NO_FIELD_NAMES);
    }

    @Override
    public Rules rules() {
        return rules;
    }

    @Override
    public FolderSecrets folderSecrets() {
        return secrets;
    }

    @Override
    public Controls controls() {
        throw new UnsupportedOperationException("The operator's calls are tested on real nodes");
    }

    @Override
    public long lastPosition() {
        return 7;
    }

    @Override
    public long nowMicros() {
        return 1_799_143_200_000_000L;
    }

    @Override
    public Optional<String> fullness() {
        return fullness;
    }

    @Override
    public Outlook outlook() {
        return new Outlook(1, 1, 2.5, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    }

    @Override
    public Placement placement() {
        return new Placement(0, members, List.of(), List.of(List.of(0, 1, 2)), List.of());
    }

    @Override
    public NodeStatus status() {
        return status(0);
    }

    private NodeStatus status(int id) {
        return new NodeStatus(
                id,
                problem,
                1,
                0,
                true,
                0,
                peerAnnouncedThrough,
                0,
                0,
                hardChecks,
                0,
                new int[1],
                new int[0],
                0,
                "",
                1,
                false,
                true,
                List.of());
    }

    @Override
    public List<NodeStatus> peers() {
        return List.of(status(1));
    }

    @Override
    public Optional<SignIns.Setting> provider() {
        return provider;
    }

    @Override
    public Optional<Grant> lastKnownGrant(String tokenHash) {
        return Optional.ofNullable(knownHere.get(tokenHash));
    }

    @Override
    public Read<Grant> grant(String tokenHash) {
        return inTouch
                ? Read.of(Optional.ofNullable(knownHere.get(tokenHash)))
                : new Read.Unavailable<>("out of touch");
    }

    @Override
    public CompletableFuture<Read<StoredTransfer>> transfer(Name id) {
        askedFor = id;
        return completedFuture(stored);
    }

    @Override
    public CompletableFuture<Read<Page<Row>>> decisions(long after, int limit) {
        return completedFuture(new Read.Unavailable<>("it is behind"));
    }

    @Override
    public CompletableFuture<Read<Page<Alert>>> alerts(long after, int limit) {
        return after > alerts.size() ? completedFuture(new Read.Missing<>()) : found(new Page<>(alerts, alerts.size()));
    }

    @Override
    public CompletableFuture<Read<Page<StoredCase>>> cases(long after, long through, int limit) {
        return found(new Page<>(List.of(), Math.max(0, after)));
    }

    @Override
    public CompletableFuture<Read<OpenedPage>> openedCases(long after, int limit) {
        return found(new OpenedPage(List.of(), after, 0));
    }

    @Override
    public CompletableFuture<Read<StoredCase>> oneCase(String id, long alertsAfter) {
        return alerts.isEmpty()
                ? completedFuture(new Read.Missing<>())
                : found(new StoredCase(
                        id, alerts.getFirst(), List.of(alerts.getFirst().id()), alertsAfter == 0 ? 9 : 0));
    }

    @Override
    public CompletableFuture<Read<AccountView>> account(Name account) {
        return found(new AccountView(account, null, List.of(), List.of()));
    }

    @Override
    public CompletableFuture<Read<Totals>> totals() {
        return CompletableFuture.completedFuture(new Read.Found<>(new Totals(4, 3, 2, 1)));
    }

    @Override
    public CompletableFuture<Read<Long>> announcedThrough() {
        return found(0L);
    }

    @Override
    public CompletableFuture<Read<Policy>> policy() {
        return found(Policy.DEFAULT);
    }

    @Override
    public CompletableFuture<Read<List<Grant>>> grants() {
        return grants.get().thenApply(read -> {
            // As a real node is, it is now up to date.
            if (read instanceof Read.Found<List<Grant>>(List<Grant> found)) {
                found.forEach(grant -> knownHere.put(grant.tokenHash(), grant));
            }
            return read;
        });
    }

    @Override
    public CompletableFuture<Read<AccountView>> formerAccount(Name account) {
        return account(account);
    }

    @Override
    public CompletableFuture<Read<Long>> endOfLog() {
        return found(lastPosition());
    }

    @Override
    public CompletableFuture<Read<Conflicts>> conflicts(List<Event> events, SenderView view) {
        return found(new Conflicts(lastPosition(), Map.of()));
    }

    @Override
    public CompletableFuture<Read<NameHolder>> numbering(Name account) {
        return found(new NameHolder(List.of()));
    }

    @Override
    public Imports imports() {
        return this;
    }

    @Override
    public CompletableFuture<Read<File>> file(String digest) {
        return found(new File(7, List.of(0, 2), Optional.of(ImportTrail.from(5))));
    }

    @Override
    public CompletableFuture<Read<Sifted>> sift(String digest, List<Event> rows) {
        return found(new Sifted(7, rows.subList(0, 1), rows.size() > 1 ? List.of(1) : List.of()));
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> staleAmong(String digest, List<Event> rows) {
        return found(List.of(rows.size() - 1));
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> changedAmong(String digest, List<Event> rows) {
        return found(List.of());
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> notInForceAmong(List<Event> rows) {
        return found(List.of());
    }

    @Override
    public CompletableFuture<Read<List<ApprovalRequest>>> waiting() {
        return found(List.of());
    }

    @Override
    public CompletableFuture<Read<List<Event.Account>>> unlinkingAmong(List<Event> rows, long position) {
        return found(List.of());
    }

    @Override
    public CompletableFuture<Read<List<Integer>>> guardedAmong(List<Event> rows, Precondition precondition) {
        return found(List.of());
    }

    private static <T> CompletableFuture<Read<T>> found(T value) {
        return completedFuture(new Read.Found<>(value));
    }
}
