package ringwatch.node.upgrade;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.log.RestoredLog;
import ringwatch.node.upgrade.Findings.Stage;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.write.Checkpoint;
import ringwatch.store.Aliases;
import ringwatch.store.Disk;
import ringwatch.store.FactStore;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.SelfPayers;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.store.edges.ShardEdit;
import ringwatch.store.legacy.StrayIds;
import ringwatch.store.reference.ReferenceData;

/**
 * Rewrites the stores of a node that is not running, as if the events that were found had always had today's names. Each
 * keeps its position. It also indexes the {@link StrayIds} and {@link Aliases}, and enters the {@link LostEdges}.
 * Every step can be repeated, so after a crash it all runs again.
 */
public final class Respelling {
    private static final Logger LOG = LoggerFactory.getLogger(Respelling.class);

    /** About 30 MB of heap. */
    private static final int MERGED_AT_ONCE = 100_000;

    /** About 250 kB of heap for each shard. */
    private static final int CHANGES_PER_FILE = 4096;

    private final Keys keys;
    private final Disk disk;
    private final FactStore facts;
    private final Findings findings;
    private final Checkpoint checkpoint;
    private final LedgerState ledger;
    private final BitSet whole;
    private final List<EdgeChanges> edgeChanges;

    Respelling(ClusterConfig config, int node, Disk disk, FactStore facts, int changesPerFile) {
        this.keys = new Keys(config.keySeed(), config.shards());
        this.disk = disk;
        this.facts = facts;
        this.findings = new Findings(config.id(), disk);
        this.checkpoint = Checkpoint.open(disk, facts, config, node);
        this.ledger = checkpoint.ledger();
        this.whole = checkpoint.whole();
        this.edgeChanges = IntStream.range(0, keys.shards())
                .mapToObj(shard -> new EdgeChanges(keys, disk, shard, changesPerFile))
                .toList();
    }

    /**
     * Before each start of a node whose cluster may hold old names. Returns whether to {@link #run} first. What a node keeps
     * only for speed may know accounts by their old keys, so that goes.
     */
    public static boolean prepare(ClusterConfig config, Disk disk) {
        requireNoneHalfDone(disk);
        var findings = new Findings(config.id(), disk);
        if (findings.stage() == Stage.SEARCHING && isBackupOfUpgraded(config, disk)) {
            findings.findNothing(config.shards());
        } else if (findings.stage() != Stage.DONE) {
            disk.list().stream()
                    .filter(name ->
                            !name.equals(Checkpoint.FILE) && !name.endsWith(".run") && !name.startsWith(Findings.FILE))
                    .filter(name -> !name.startsWith(Disk.PARCEL_PREFIX))
                    .forEach(disk::delete);
            findings.reach(findings.stage());
        }
        return findings.stage() == Stage.LISTED;
    }

    /**
     * Whether a restore has just filled the disk from a backup that needs no upgrade. Since format 4 only upgraded copies give
     * pages for a backup. Its ledger, though, may have come from a node that was still searching.
     */
    private static boolean isBackupOfUpgraded(ClusterConfig config, Disk disk) {
        var ledger = Checkpoint.readOrFirst(disk, config, 0).ledger();
        var respelt = ledger.withEvents(OldNames::respell);
        return ledger.index() == RestoredLog.BACKUP_INDEX
                && FormatHistory.formatOf(ledger) >= 4
                && respelt.kept().equals(ledger.kept())
                && respelt.decisions().equals(ledger.decisions());
    }

    /** Stores that an earlier release left half rewritten would hide some old names from a new search. */
    public static void requireNoneHalfDone(Disk disk) {
        if (Findings.earlierStage(disk).equals(Optional.of(Stage.LISTED))) {
            throw new IllegalArgumentException("An earlier release has not finished respelling this node's names."
                    + " Run the node with that release until it logs `Respelt the names`, or empty its folder");
        }
    }

    public static void run(ClusterConfig config, int node, Disk disk, FactStore facts) {
        new Respelling(config, node, disk, facts, CHANGES_PER_FILE).run();
    }

    void run() {
        var pages = findings.pages();
        LOG.info("Respelling {} pages of events. The node serves nothing until that is done", pages.size());
        long events = 0;
        for (var stored : pages) {
            var page = stored.get();
            events += page.size();
            rewrite(page);
        }
        facts.flush();
        new MergedFlags(keys, whole::get, facts, findings.announcedThrough())
                .keepWhatAnySpellingHad(pages, MERGED_AT_ONCE);
        indexStrayIds();
        facts.flush();
        findings.lostLegs().forEach(leg -> noteEdges(leg, OldNames.respell(leg.event())));
        var edges = RunEdgeStore.open(disk, keys, checkpoint.manifest());
        whole.stream()
                .forEach(shard ->
                        edgeChanges.get(shard).applyTo(new ShardEdit(edges, shard, ledger.announcedThrough())));
        var respelt = ledger.withEvents(OldNames::respell);
        new Checkpoint(checkpoint.cluster(), respelt, edges.freeze().get(), checkpoint.wholeShards())
                .writeTo(disk, facts);
        edges.onCheckpointed();
        while (facts.reclaim()) {
            // Each call gives back some of the room of the transfers that were rewritten.
        }
        findings.reach(Stage.DONE);
        LOG.info("Respelt the names in {} events that an earlier release stored", events);
    }

    private void indexStrayIds() {
        var strays = new StrayIds(ledger.grants());
        findings.listings().stream()
                .filter(listing -> listing.hasStrayIds() && whole.get(listing.shard()))
                .forEach(listing -> strays.index(facts, listing.shard()));
    }

    /** Rewrites the facts, and notes what is to become of the edges. */
    private void rewrite(List<Saved> page) {
        var gone = new ArrayList<Fact>();
        var fresh = new ArrayList<Fact>();
        for (var old : page) {
            var now = new Saved(old.position(), OldNames.respell(old.event()));
            aliasesOf(old).filter(fact -> whole.get(fact.shard())).forEach(fresh::add);
            if (now.equals(old)) {
                continue;
            }
            addFacts(old, gone::add);
            addFacts(now, fresh::add);
            noteEdges(old, now.event());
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

    private Stream<Fact> aliasesOf(Saved old) {
        return Stream.concat(
                Aliases.factOf(keys, old).stream(),
                Aliases.ofUnknownTxId(old.event()).stream().map(alias -> Aliases.factOf(keys, old, alias)));
    }

    /** Those that have a name in their key. */
    private void addFacts(Saved saved, Consumer<Fact> to) {
        var all = switch (saved.event()) {
            case Event.Payment _ ->
                isInGraph(saved) ? SelfPayers.factOf(keys, saved).stream().toList() : List.<Fact>of();
            case Event.Acted(var action) -> Indexes.factsOf(keys, saved.position(), action);
            case Event.Reference _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.OutcomeTold _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.Upkeep _ -> ReferenceData.factsOf(keys, saved);
        };
        all.stream().filter(fact -> whole.get(fact.shard())).forEach(to);
    }

    private void noteEdges(Saved old, Event now) {
        if (old.event() instanceof Event.Payment was && now instanceof Event.Payment is && isInGraph(old)) {
            noteEdges(old.position(), was.transfer(), is.transfer());
        }
    }

    private void noteEdges(long position, Transfer old, Transfer now) {
        var change = EdgeChanges.Change.of(keys, position, now);
        Stream.of(old.payer(), old.payee(), now.payer(), now.payee())
                .map(keys::shard)
                .distinct()
                .filter(whole::get)
                .forEach(shard -> edgeChanges.get(shard).add(change));
    }

    /** A later transfer is in the ledger, and the writer enters it when the node starts. */
    private boolean isInGraph(Saved saved) {
        return saved.position() > ledger.erasable().edges() && saved.position() <= ledger.announcedThrough();
    }
}
