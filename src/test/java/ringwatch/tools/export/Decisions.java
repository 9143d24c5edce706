package ringwatch.tools.export;

import java.util.List;
import java.util.stream.LongStream;
import tools.jackson.databind.json.JsonMapper;

/** Made-up decisions, for tests of a target that need no cluster. */
final class Decisions {
    private Decisions() {}

    static Page after(long cursor, int count) {
        var items = LongStream.rangeClosed(cursor + 1, cursor + count)
                .mapToObj(number -> JsonMapper.shared().readTree("""
                        {"id":"T%1$d","position":%1$d,"decision":"approve","reasons":[],"weak_reasons":[],"watched_reasons":[],
                         "decided_at":"2027-01-05T10:00:00.000001Z","rules_version":0}""".formatted(number)))
                .toList();
        return new Page(Feed.DECISIONS, Long.toString(cursor), items, Long.toString(cursor + count));
    }

    /** Returns the new bookmark. */
    static Bookmark write(Target.Session session, Bookmark before, int count) {
        var pages = List.of(after(before.reach(Feed.DECISIONS), count));
        session.write(pages, before.after(pages));
        return before.after(pages);
    }
}
