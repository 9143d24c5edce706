# The question of *Release all* counted what it would not pay

**Found by** two independent testers (models) of the console, in a browser on five nodes. Its headline had the spared transfers too, and nothing said which would wait for a second approval.

**Cause.** The headline summed the whole preview, which knows only of requests that exist already.

**Fix.** The headline has what moves at once, as "1 of 3". The rest is named by id, up to 20 for each cause, with those at or above `second_approval_from` among them. *Release all clean* does the same.

**Test.** `ConsoleQuestionsIT.releasingAllCountsOnlyWhatItWillPayAndNamesTheRest`.
