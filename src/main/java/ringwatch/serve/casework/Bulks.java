package ringwatch.serve.casework;

import java.util.List;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.store.Aliases;

/** Lists the transfers that came in one message, of which there may be thousands. Only format 6 has this question. */
final class Bulks {
    @WireId(791)
    record IdsOf(Name alias, long position, int limit) implements Question.Query<Archive.SomeIds> {}

    private Bulks() {}

    static void serve(Archive archive, Answers answers) {
        answers.serve(IdsOf.class, Archive.SomeIds.class, (shard, ask) -> {
            var ids = Aliases.of(archive.facts, shard, ask.alias, ask.position, ask.limit);
            return new Archive.SomeIds(ids, ids.size() < ask.limit);
        });
    }

    static Inquiries.OfShards<List<Name>> idsOf(Archive archive, Name alias, int limit) {
        return (moment, reads, done) -> reads.<Archive.SomeIds>ask(
                archive.keys.shard(alias),
                new IdsOf(alias, moment.lastPosition(), limit),
                some -> done.accept(new Read.Found<>(some.ids())));
    }
}
