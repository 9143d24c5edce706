# A note's position vouched for changes that its author had not seen

**Found by** an independent tester (a model) of the fixes to actions.

**How it showed.** An analyst added a note from an old view, and sent its `position` as the next `seen`, as the manual said. That action undid a colleague's, which she had never seen.

**Cause.** A position is a view only if its action was checked against one. A note is not, and nor is an action on an account that has no `seen`.

**Fix.** The answer to an action with `seen` has the `seen` for the next. It is the action's position if that was checked against this view, and else the view unchanged. No release had told programs to use `position`.
The console never did: it reads the page again after each action, and sends that page's `seen`.

| Other design | Why not |
| --- | --- |
| Refuse a note from an old view | Programs rely on notes being saved, and one without `seen` would still vouch |
| Take a `seen` that is a note's position for that note's own `seen` | A fresh view of the case gives the same number, and could then never act |

**Test.** `StaleViewsIT.theViewInTheAnswerToANoteVouchesForNothingThatItsAuthorHasNotSeen`.

**Cost.** One more field. The same note, sent again within a minute with the answer's `seen`, counts as a resend.
