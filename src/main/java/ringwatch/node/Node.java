package ringwatch.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.FolderSecrets;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Member;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.SignIns;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.serve.Controls;
import ringwatch.serve.Service;
import ringwatch.serve.backtest.Backtests;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.metrics.Outlook;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** One node, as its process and its API see it. {@link Parts} wires it together, and {@link Relay} drives it. */
public final class Node implements Service {
    private final Relay relay;
    private final Parts parts;
    private volatile TextRule namesInFolder = TextRule.NO_FIELD_NAMES;

    /** Throws {@link ringwatch.store.Damaged} if what is stored cannot be read. */
    public Node(ClusterConfig config, int id, Machine machine) {
        this(config, id, machine, UnaryOperator.identity());
    }

    /** Runs each check through {@code fitting}, by which a test can put a fault into it. */
    public Node(ClusterConfig config, int id, Machine machine, UnaryOperator<Check> fitting) {
        relay = new Relay(feed -> new Parts(config, id, machine, fitting, feed));
        parts = relay.parts();
    }

    /** From any thread: the members that were added since the cluster was created, as far as its folder knows. */
    public void introduce(List<Member> added) {
        parts.machine.transport().meet(added);
        parts.presence.introduce(added);
    }

    /** From any thread: when an operator declared nodes lost, as far as the placement has yet to take that. */
    public Map<Integer, Long> freshLosses() {
        return parts.placementController.freshLosses();
    }

    /** Takes up what an earlier start in this process was told. */
    public void recallLosses(Map<Integer, Long> toldNanos) {
        parts.placementController.recallLosses(toldNanos);
    }

    /** From any thread. Replaces the admin token that the cluster's settings named. */
    public void setFolderSecrets(FolderSecrets secrets) {
        parts.keyring.setSecrets(secrets, nowMicros());
    }

    /** From any thread. They count until the rules have some. */
    public void setFieldNames(TextRule inFolder) {
        if (!inFolder.equals(namesInFolder)) {
            namesInFolder = inFolder;
        }
    }

    @Override
    public TextRule fieldNames() {
        return rules().text(TextRule.FIELD_NAMES).orElse(namesInFolder);
    }

    @Override
    public Rules rules() {
        return parts.ledger.policy().rules();
    }

    @Override
    public boolean isSupervised(String adminTokenHash) {
        return rules().hasSecondApprovals() && !adminTokenHash.equals(parts.keyring.adminTokenHash());
    }

    @Override
    public FolderSecrets folderSecrets() {
        return parts.keyring.secrets();
    }

    /** Before the start. The listener hears of each format in force before the node stores anything in it, but for its log. */
    public void onFormat(IntConsumer listener) {
        relay.onFormat(listener);
    }

    /** From any thread. The listener is called on the front loop. */
    public void tellProgress(long everyNanos, Consumer<Progress> listener) {
        parts.front.every(everyNanos, () -> {
            var owed = parts.ledger.owed();
            listener.accept(new Progress(
                    parts.ledger.index(),
                    parts.ledger.lastPosition(),
                    owed.liveTransfers(),
                    owed.timeoutsSeen(),
                    parts.checkpointer.isSettling()));
        });
    }

    public void start() {
        relay.start();
    }

    /** From any thread. Completes within a few seconds, when the process can end without anyone noticing. */
    public CompletableFuture<Void> stop() {
        var stopped = new CompletableFuture<Void>();
        parts.front.execute(() -> {
            parts.readiness.onStopping();
            parts.ingest.onStopping();
            parts.updateStatus();
            parts.presence.tellAll();
            new Departure(parts.front, parts.ledger, parts.handOver, parts.checkpointer)
                    .begin(() -> stopped.complete(null));
        });
        return stopped;
    }

    @Override
    public Intake intake() {
        return parts.intake;
    }

    @Override
    public Results results() {
        return parts.queries;
    }

    @Override
    public Casework casework() {
        return parts.casework;
    }

    @Override
    public Backtests backtests() {
        return parts.backtester;
    }

    public boolean isRefusing() {
        return parts.ingest.isRefusing();
    }

    public FailureLog failureLog() {
        return parts.shards.failureLog();
    }

    public PrometheusRegistry metrics() {
        return parts.metrics;
    }

    @Override
    public Placement placement() {
        return parts.ledger.placement();
    }

    @Override
    public long lastPosition() {
        return parts.ledger.appliedThrough();
    }

    @Override
    public long nowMicros() {
        return parts.clock.read(parts.front.nowNanos()).micros();
    }

    @Override
    public double weight() {
        return parts.presence.strains().weight();
    }

    @Override
    public Outlook outlook() {
        return parts.storage.room.outlook();
    }

    @Override
    public Optional<String> fullness() {
        return parts.headroom.fullness();
    }

    @Override
    public List<String> notes() {
        var sites = parts.placementController.siteReport().summary(outlook().hoursToFullDisk());
        var unstamped = parts.ledger.stamps().refusal();
        var early = Optional.of(parts.ledger.aging().earlyThrough())
                .filter(through ->
                        through > 0 && through == parts.ledger.policy().cutoff().edges());
        return Stream.of(
                        fullness().map(cause -> cause + ", so transfers are refused. See `retention`."),
                        early.map(through ->
                                "For want of room, edges were forgotten early through position " + through + "."),
                        Optional.of(sites),
                        Optional.ofNullable(unstamped).map(refusal -> refusal.cause() + ". See `clock`."),
                        parts.archiveBound.summary(parts.gauges.archives()))
                .flatMap(Optional::stream)
                .toList();
    }

    @Override
    public Controls controls() {
        return parts.controls;
    }

    @Override
    public NodeStatus status() {
        var last = parts.presence.lastStatus(parts.id).orElseThrow();
        // After a pause of the whole process, a probe that has been waiting comes before the front loop's next look.
        return last.ready() && !parts.outbox.isInTouch() ? last.withProblem(Readiness.OUT_OF_TOUCH) : last;
    }

    @Override
    public NodeStatus statusForClients() {
        var last = status();
        if (placement().left().contains(parts.id)) {
            return last.withProblem("This node has left the cluster. Stop it");
        } else if (last.ready() && parts.presence.awaitsShards()) {
            return last.withProblem(Presence.AWAITS_SHARDS);
        }
        return last.ready() && !last.reachesEveryShard() && parts.presence.anyCanCheck()
                ? last.withProblem("This node reaches no copy of some shard, while other nodes do")
                : last;
    }

    @Override
    public List<NodeStatus> peers() {
        return parts.presence
                .statuses()
                .filter(status -> status.id() != parts.id)
                .toList();
    }

    @Override
    public Optional<Grant> lastKnownGrant(String tokenHash) {
        return parts.ledger.grant(tokenHash);
    }

    @Override
    public Read<Grant> grant(String tokenHash) {
        return parts.keyring.grant(tokenHash);
    }

    @Override
    public Optional<SignIns.Setting> provider() {
        return parts.ledger.provider();
    }
}
