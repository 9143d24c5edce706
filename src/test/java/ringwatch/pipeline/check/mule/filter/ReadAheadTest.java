package ringwatch.pipeline.check.mule.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.store.reference.FlagState;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.Span;

class ReadAheadTest {
    @Test
    void whatAnotherNodeReadCountsOnlyFromItsNoticeAndUntilItsSubjectChanges() {
        var notices = new Notices(this);
        var ahead = new ReadAhead(new Keys(1, 4), notices);
        var account = Name.of("A");
        var relatives = new LoadQuestions.Relatives(new Names(List.of(Name.of("C")), null), FlagState.NEVER_SET);
        notices.through = 9;
        ahead.adopt(List.of(new ReadLinks(Level.Kind.ACCOUNT, account, 10, relatives)));

        assertThat(ahead.find(Level.Kind.ACCOUNT, account, Span.at(9))).isNull();

        notices.through = 10;
        assertThat(ahead.find(Level.Kind.ACCOUNT, account, Span.at(9))).isNotNull();

        notices.changes.follow(new Saved(11, new Event.Account(account, Name.of("D"), null, null)));
        notices.through = 11;
        assertThat(ahead.find(Level.Kind.ACCOUNT, account, Span.at(11))).isNull();
    }

    @Test
    void makesRoomByDroppingItsOldestReadsAndNeverTheLatest() {
        var notices = new Notices(this);
        notices.isCurrent = true;
        notices.through = 0;
        var ahead = new ReadAhead(new Keys(1, 4), notices);

        for (int i = 0; i < 5000; i++) {
            ahead.start(null, Level.MULE, Name.of("M" + i), _ -> {});
            assertThat(ahead.find(Level.Kind.ACCOUNT, Name.of("M" + Math.max(0, i - 100)), Span.at(0)))
                    .isNotNull();
        }

        assertThat(ahead.find(Level.Kind.ACCOUNT, Name.of("M0"), Span.at(0))).isNull();
    }
}
