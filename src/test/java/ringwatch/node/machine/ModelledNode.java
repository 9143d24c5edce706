package ringwatch.node.machine;

import static ringwatch.node.machine.ModelledMachine.logNormal;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Statuses;
import ringwatch.cluster.reads.Copies;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Questions;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.Router;
import ringwatch.cluster.reads.Shards;
import ringwatch.pipeline.check.Timeline;

/**
 * A graph node that routes, hedges and answers by the real code. Its checks and its log are stand-ins, with about the rounds, widths
 * and costs of {@code meridian} at full size.
 */
final class ModelledNode {
    private static final long ENTRY_NANOS = Nanos.millis(4);
    private static final long UPLINK_PATIENCE_NANOS = Nanos.millis(6);

    /** The shares of checks that need over one round, over two, and so on. */
    private static final double[] MORE_ROUNDS = {.33, .15, .06, .022, .008, .003, .0012, .0004, .00015, .00005};

    private static final double[] PROBES_IN_ROUND = {2.5, 4, 6, 10, 16};
    private static final int UNHURRIED_ROUNDS = 2;
    private static final int PROBES_TO_CONFIRM = 4;

    /** The node that takes a transfer reads about a mule's new neighbour, in hurried rounds, for this share of all transfers. */
    private static final double NEW_NEIGHBOURS = 0.001;

    @WireId(910)
    record Probes(int count) implements Question<Integer> {}

    final ModelledMachine machine;
    final ModelledLinks links;
    final Presence presence;
    final Shards shards;

    private final Loop clock;
    private final SplittableRandom random;
    private final Loop front;
    private final Loop http;
    private final Loop writer;
    private final int shardCount;
    private long offeredNanos;
    private List<Runnable> offers = new ArrayList<>();
    private List<Runnable> committed = new ArrayList<>();

    ModelledNode(
            int id,
            Ledger ledger,
            Loop clock,
            ModelledMachine machine,
            SplittableRandom random,
            IntFunction<ModelledLinks> others) {
        this.clock = clock;
        this.machine = machine;
        this.random = random;
        shardCount = ledger.placement().copies().size();
        links = new ModelledLinks(id, clock, machine, others);
        front = machine.thread();
        http = machine.thread();
        writer = machine.thread();
        var mesh = new Mesh(id, links);
        presence = new Presence(front, mesh, ledger, new Leadership(id));
        var questions = new Questions();
        questions.serve(Probes.class, Integer.class, (_, probes) -> {
            machine.spend(8 + 11 * probes.count * logNormal(random, 1));
            return probes.count;
        });
        var copies = new Copies();
        copies.setWhole(ledger.placement().shardsOf(id));
        var quick = List.of(machine.thread(), machine.thread(), machine.thread());
        var loops = new Shards.Loops(front, Optional.of(links.sockets), quick, 1, clock, clock, clock, List.of(clock));
        shards = new Shards(loops, mesh, ledger, presence, copies, questions, id);
        mesh.open();
        var status = Statuses.ready(id);
        front.every(Presence.TICK_NANOS, () -> {
            presence.hear(status);
            presence.tick();
            machine.spend(300);
        });
    }

    /** Follows a log that carries so many transfers a second. */
    void follow(int rate) {
        double transfers = rate * (ENTRY_NANOS / 1e9);
        clock.every(ENTRY_NANOS, () -> {
            var entry = committed;
            committed = new ArrayList<>();
            links.absorb(front, () -> {
                machine.spend(200 + 1 * transfers);
                entry.forEach(Runnable::run);
                writer.execute(() -> write(transfers));
                if (clock.nowNanos() - offeredNanos >= UPLINK_PATIENCE_NANOS) {
                    offer();
                }
            });
        });
    }

    /** Takes so many transfers in one packet, and says how long each took until its verdict. */
    void take(int transfers, LongConsumer onAnswer) {
        links.absorb(http, () -> {
            long arrivedNanos = clock.nowNanos();
            machine.spend(70 * transfers);
            front.execute(() -> {
                if (random.nextDouble() < NEW_NEIGHBOURS * transfers) {
                    readNeighbour(4);
                }
                var routers = shards.quick();
                long firstNanos = routers.getFirst().loop().queueDelayNanos();
                long secondNanos = routers.getLast().loop().queueDelayNanos();
                boolean toFirst = firstNanos == secondNanos ? random.nextInt(5) < 3 : firstNanos < secondNanos;
                for (int i = 0; i < transfers; i++) {
                    new Check(routers.get(toFirst ? 0 : 1), arrivedNanos, onAnswer).begin();
                }
            });
        });
    }

    private void write(double transfers) {
        machine.spend((250 + 0.7 * transfers) * logNormal(random, 0.7));
        writer.execute(() -> front.execute(this::offer));
    }

    private void offer() {
        var message = offers;
        offers = new ArrayList<>();
        offeredNanos = clock.nowNanos();
        long commitNanos = (long) (8e6 * logNormal(random, 0.5));
        links.emit(() -> clock.after(commitNanos, () -> committed.addAll(message)));
    }

    private void readNeighbour(int rounds) {
        var reads = shards.front().reads(new Job(0));
        reads.hurry();
        ask(reads, 1, rounds == 1 ? () -> {} : () -> readNeighbour(rounds - 1));
    }

    private void ask(Reads reads, int probes, Runnable then) {
        int[] missing = {probes};
        machine.spend(15 + 12 * probes * logNormal(random, 1.2));
        reads.askGroups(random.ints(probes, 0, shardCount).toArray(), items -> new Probes(items.length), (_, count) -> {
            machine.spend(10);
            missing[0] -= count;
            if (missing[0] == 0) {
                then.run();
            }
        });
    }

    /** Its first round leaves at once, its second when it is saved, and the one that confirms a finding when it is announced. */
    private final class Check {
        private final Router router;
        private final long arrivedNanos;
        private final LongConsumer onAnswer;
        private final double ease = random.nextDouble();
        private final Job saved;
        private final Job announced;
        private int missingForSecond = 2;
        private int missingForEnd = 2;

        Check(Router router, long arrivedNanos, LongConsumer onAnswer) {
            this.router = router;
            this.arrivedNanos = arrivedNanos;
            this.onAnswer = onAnswer;
            saved = job();
            announced = job();
        }

        void begin() {
            router.run(job(), reads -> ask(reads, probes(0), this::towardsSecond));
            offers.add(() -> {
                router.run(saved, _ -> towardsSecond());
                offers.add(() -> router.run(announced, _ -> towardsEnd()));
            });
        }

        private Job job() {
            var job = new Job(0);
            job.dueBy(arrivedNanos + Timeline.BUDGET_NANOS);
            return job;
        }

        private void towardsSecond() {
            if (--missingForSecond == 0) {
                afterRounds(1);
            }
        }

        private void afterRounds(int rounds) {
            if (rounds > MORE_ROUNDS.length || ease >= MORE_ROUNDS[rounds - 1]) {
                towardsEnd();
                return;
            }
            var reads = router.reads(saved);
            if (rounds >= UNHURRIED_ROUNDS) {
                reads.hurry();
            }
            ask(reads, probes(rounds), () -> afterRounds(rounds + 1));
        }

        private void towardsEnd() {
            if (--missingForEnd > 0) {
                return;
            } else if (ease < MORE_ROUNDS[0] && random.nextBoolean()) {
                ask(router.reads(announced), PROBES_TO_CONFIRM, this::end);
            } else {
                end();
            }
        }

        private void end() {
            front.execute(() -> {
                long tookNanos = clock.nowNanos() - arrivedNanos;
                offers.add(() -> onAnswer.accept(tookNanos));
            });
        }

        private int probes(int roundsBefore) {
            double mean = PROBES_IN_ROUND[Math.min(roundsBefore, PROBES_IN_ROUND.length - 1)];
            return (int) Math.max(1, Math.round(mean * logNormal(random, roundsBefore == 0 ? 0.3 : 1)));
        }
    }
}
