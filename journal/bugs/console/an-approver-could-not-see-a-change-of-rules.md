# An approver could not see what a change of rules altered

**Found by** two independent testers (models) of the console, in a browser on five nodes. With eight banks, she got 1,900 characters of JSON in which one unmarked value differed. *Changes* gave no earlier value.

**Cause.** The page compared whole rules, and printed those that it had no single field for. A key that is missing means "unchanged" in `actions`, but "dropped" in `min_amounts` and `banks`, and nothing showed that.

**Fix.** `differences.js` breaks a change into single values, and lists those whose words differ, dropped ones too. Approvals, the notice on *Rules* and *Changes* all use it.
*Changes* needs the rules just before a position, which the feed does not name, so `/v1/rules` takes `at`. To page back through the feed instead would fail behind any large import of flags.
A change that alters nothing still lists what it sets, and one that resumes expiry says so.

**Test.** `ConsoleQuestionsIT.aChangeOfRulesShowsOnlyWhatItAltersAndFromWhat`.

**Cost.** One read for each change of rules on a page of *Changes*. In format 6 most such reads find nothing, and the page then has only the new values.
