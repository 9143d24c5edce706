package ringwatch.node.upgrade;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.node.upgrade.Findings.Stage;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.Direction;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Ref;
import ringwatch.store.SelfPayers;
import ringwatch.store.StrayIds;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.edges.ShardEdit;
import ringwatch.store.reference.ReferenceData;

/**
 * Rewrites the stores of a node that is not running, as if the events that were found had always had today's names. Each
 * keeps its position. It also indexes the {@link StrayIds}. Every step can be repeated, so after a crash it all runs again.
 */
public final class Respelling {
    private static final Logger LOG = LoggerFactory.getLogger(Respelling.class);

    /** About 30 MB of heap. */
    private static final int MERGED_AT_ONCE = 100_000;

    private final Keys keys;
    private final Disk disk;
    private final FactStore facts;
    private final Findings findings;
    private final Checkpoint checkpoint;
    private final LedgerState ledger;
    private final BitSet whole;
    private final List<Supplier<List<Saved>>> pagesWithTransfers = new ArrayList<>();

    private Respelling(ClusterConfig config, int node, Disk disk, FactStore facts) {
        this.keys = new Keys(config.keySeed(), config.shards());
        this.disk = disk;
        this.facts = facts;
        this.findings = new Findings(config.id(), disk);
        this.checkpoint = Checkpoint.open(disk, facts, config, node);
        this.ledger = checkpoint.ledger();
        this.whole = checkpoint.whole();
    }

    /**
     * Before each start of a node whose cluster may hold old names. Returns whether to {@link #run} first. What a node keeps
     * only for speed may know accounts by their old keys, so that goes.
     */
    public static boolean prepare(ClusterConfig config, Disk disk) {
        var findings = new Findings(config.id(), disk);
        if (findings.stage() != Stage.DONE) {
            disk.list().stream()
                    .filter(name ->
                            !name.equals(Checkpoint.FILE) && !name.endsWith(".run") && !name.startsWith(Findings.FILE))
                    .forEach(disk::delete);
            findings.reach(findings.stage());
        }
        return findings.stage() == Stage.LISTED;
    }

    public static void run(ClusterConfig config, int node, Disk disk, FactStore facts) {
        new Respelling(config, node, disk, facts).run();
    }

    private void run() {
        var pages = findings.pages();
        LOG.info("Respelling {} pages of events. The node serves nothing until that is done", pages.size());
        long events = 0;
        for (var stored : pages) {
            var page = stored.get();
            events += page.size();
            rewriteFacts(page);
            if (page.stream().anyMatch(saved -> saved.event() instanceof Event.Payment)) {
                pagesWithTransfers.add(stored);
            }
        }
        facts.flush();
        new MergedFlags(keys, whole::get, facts, findings.announcedThrough())
                .keepWhatAnySpellingHad(pages, MERGED_AT_ONCE);
        indexStrayIds();
        facts.flush();
        var edges = RunEdgeStore.open(disk, keys, checkpoint.manifest());
        whole.stream().forEach(shard -> rewriteEdges(new ShardEdit(edges, shard, ledger.announcedThrough()), shard));
        var respelt = ledger.withEvents(OldNames::respell);
        new Checkpoint(checkpoint.cluster(), respelt, edges.freeze().get(), checkpoint.wholeShards())
                .writeTo(disk, facts);
        edges.onCheckpointed();
        findings.reach(Stage.DONE);
        LOG.info("Respelt the names in {} events that an earlier release stored", events);
    }

    private void indexStrayIds() {
        var strays = new StrayIds(ledger.grants());
        findings.listings().stream()
                .filter(listing -> listing.hasStrayIds() && whole.get(listing.shard()))
                .forEach(listing -> strays.index(facts, listing.shard()));
    }

    private void rewriteFacts(List<Saved> page) {
        var gone = new ArrayList<Fact>();
        var fresh = new ArrayList<Fact>();
        for (var old : page) {
            var now = new Saved(old.position(), OldNames.respell(old.event()));
            addFacts(old, gone::add);
            addFacts(now, fresh::add);
            if (now.event() instanceof Event.Payment payment
                    && now.position() > ledger.erasable().records()) {
                Transfers.factsOf(keys.shard(payment.transfer().id()), now.position(), payment).stream()
                        .filter(fact -> fact.table() == Table.TRANSFERS && whole.get(fact.shard()))
                        .forEach(fact -> {
                            gone.add(fact);
                            fresh.add(fact);
                        });
            }
        }
        facts.erase(gone);
        facts.write(fresh);
    }

    /** Those that have a name in their key. */
    private void addFacts(Saved saved, Consumer<Fact> to) {
        var all = switch (saved.event()) {
            case Event.Payment _ ->
                isInGraph(saved) ? SelfPayers.factOf(keys, saved).stream().toList() : List.<Fact>of();
            case Event.Acted(var action) -> Indexes.factsOf(keys, saved.position(), action);
            default -> ReferenceData.factsOf(keys, saved);
        };
        all.stream().filter(fact -> whole.get(fact.shard())).forEach(to);
    }

    private void rewriteEdges(ShardEdit edit, int shard) {
        var positions = new LongOpenHashSet();
        forEachTransfer((position, old) -> {
            if (touches(old, shard) || touches(OldNames.respell(old), shard)) {
                positions.add(position.longValue());
            }
        });
        if (positions.isEmpty()) {
            return;
        }
        edit.remove(positions::contains);
        forEachTransfer((position, old) -> {
            var leg = OldNames.respell(old);
            long payer = keys.key(leg.payer());
            long payee = keys.key(leg.payee());
            long ref = Ref.of(position, keys.shard(leg.id()));
            if (leg.isLeg() && keys.shard(payer) == shard) {
                edit.add(payer, Direction.OUT, payee, leg.amountMinor(), leg.timeMicros(), ref);
            }
            if (leg.isLeg() && keys.shard(payee) == shard) {
                edit.add(payee, Direction.IN, payer, leg.amountMinor(), leg.timeMicros(), ref);
            }
        });
        edit.finish();
    }

    private void forEachTransfer(BiConsumer<Long, Transfer> visitor) {
        pagesWithTransfers.forEach(page -> page.get().forEach(saved -> {
            if (saved.event() instanceof Event.Payment payment && isInGraph(saved)) {
                visitor.accept(saved.position(), payment.transfer());
            }
        }));
    }

    /** A later transfer is in the ledger, and the writer enters it when the node starts. */
    private boolean isInGraph(Saved saved) {
        return saved.position() > ledger.erasable().edges() && saved.position() <= ledger.announcedThrough();
    }

    private boolean touches(Transfer transfer, int shard) {
        return keys.shard(transfer.payer()) == shard || keys.shard(transfer.payee()) == shard;
    }
}
