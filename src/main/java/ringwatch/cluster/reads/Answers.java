package ringwatch.cluster.reads;

/** Where a node says how it answers each kind of question. */
public interface Answers {
    /** Runs on any of the lane's threads, several at once, and only when this node's copy of the shard is whole and has seen the asker's notice. */
    interface Handler<Q, A> {
        A answer(int shard, Q question);
    }

    <A, Q extends Question<A>> void serve(Class<Q> kind, Class<A> answerKind, Handler<Q, A> handler);
}
