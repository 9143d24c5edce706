package ringwatch.cluster.reads;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import ringwatch.base.loop.Loop;
import ringwatch.cluster.reads.Question.Lane;
import ringwatch.cluster.reads.Questions.Label;

/** Runs one loop's jobs, and gives their questions to the {@link Courier} of each lane. Owned by its loop. */
public final class Router {
    private final Loop loop;
    private final long incarnation;
    private final int number;
    private final Shards shards;
    private final FailureLog failureLog;
    private final Map<Lane, Courier> couriers = new EnumMap<>(Lane.class);

    Router(Loop loop, long incarnation, int number, Shards shards, FailureLog failureLog) {
        this.loop = loop;
        this.incarnation = incarnation;
        this.number = number;
        this.shards = shards;
        this.failureLog = failureLog;
    }

    public Loop loop() {
        return loop;
    }

    /** From any thread: how much longer than usual a round trip to a node takes. */
    public long distanceNanos(int node) {
        return shards.routes.distanceNanos(node);
    }

    /** A job's reads, to be used on this router's loop. */
    public Reads reads(Job job) {
        return new JobReads(job, Lane.QUICK);
    }

    /** From any thread: runs a job's next step on this router's loop, unless it is called off. */
    public void run(Job job, Consumer<Reads> step) {
        loop.execute(() -> runNow(job, step));
    }

    /** The same, for a caller on this router's loop. */
    public void runNow(Job job, Consumer<Reads> step) {
        job.step(step, reads(job), failureLog);
    }

    void onReplies(Questions.Replies replies, long arrivedNanos) {
        if (replies.label().incarnation() == incarnation) {
            courier(replies.label().lane()).onReplies(replies, arrivedNanos);
        }
    }

    private Courier courier(Lane lane) {
        var courier = couriers.get(lane);
        if (courier == null) {
            courier = new Courier(loop, lane, id -> new Label(incarnation, number, lane, id, false), shards);
            couriers.put(lane, courier);
        }
        return courier;
    }

    private final class JobReads implements Reads {
        private final Job job;

        /** Where its quick questions go. */
        private final Lane quickLane;

        JobReads(Job job, Lane quickLane) {
            this.job = job;
            this.quickLane = quickLane;
        }

        @Override
        public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
            ask(shards.groups(), shard, question, then);
        }

        @Override
        public <A> void askGroups(int[] shardOf, Function<int[], Question<A>> question, BiConsumer<int[], A> then) {
            var groups = shards.groups();
            for (int[] items : Groups.split(
                    shardOf, Groups.allOf(shardOf), shard -> groups.of(shard).number())) {
                ask(groups, shardOf[items[0]], question.apply(items), new Part<>(job, shardOf, items, question, then));
            }
        }

        @Override
        public boolean isLate() {
            return job.isLate();
        }

        @Override
        public void hurry() {
            job.hurry();
        }

        @Override
        public Reads atLeisure() {
            var relaxed = job.asOf(job.index());
            relaxed.markLate();
            return new JobReads(relaxed, quickLane);
        }

        @Override
        public boolean isCalledOff() {
            return job.isCalledOff();
        }

        @Override
        public void after(long delayNanos, Consumer<Reads> rest) {
            loop.after(delayNanos, () -> job.step(rest, this, failureLog));
        }

        @Override
        public void slowly(Consumer<Reads> rest) {
            shards.slow().run(job, rest);
        }

        @Override
        public Reads inSlowLane() {
            return new JobReads(job, Lane.SLOW);
        }

        private void ask(Groups groups, int shard, Question<?> question, Consumer<?> taker) {
            if (question.lane() == Lane.QUERY) {
                job.onQuery();
            }
            var courier = courier(question.lane() == Lane.QUICK ? quickLane : question.lane());
            if (question.delayNanos() > 0) {
                loop.after(question.delayNanos(), () -> courier.ask(job, groups, shard, question, taker));
            } else {
                courier.ask(job, groups, shard, question, taker);
            }
        }
    }

    /** The items of {@link Reads#askGroups} that lie in one group. */
    private final class Part<A> implements QuestionBatch.Divisible {
        private final Job job;
        private final int[] shardOf;
        private final int[] items;
        private final Function<int[], Question<A>> question;
        private final BiConsumer<int[], A> then;

        Part(Job job, int[] shardOf, int[] items, Function<int[], Question<A>> question, BiConsumer<int[], A> then) {
            this.job = job;
            this.shardOf = shardOf;
            this.items = items;
            this.question = question;
            this.then = then;
        }

        @Override
        @SuppressWarnings("unchecked") // The question's kind makes answers of its own type.
        public void accept(Object answer) {
            then.accept(items, (A) answer);
        }

        @Override
        public void divide(Courier courier) {
            for (int[] some : Groups.split(shardOf, items, shard -> shard)) {
                Consumer<A> taker = answer -> then.accept(some, answer);
                job.step(
                        them -> courier.askAlone(job, shardOf[them[0]], question.apply(them), taker), some, failureLog);
            }
        }
    }
}
