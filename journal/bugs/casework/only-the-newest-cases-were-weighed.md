# An action weighs only some of the cases around it

**Found by** the developer (a model) who set [those bounds](../../a-warning-finds-what-it-protects.md). It is narrowed, and still open.

**How it showed.** In a test, an account was in 40 rings, and an exemption passed over a note on the oldest ring's case. A stale release passed over a note on an account in the fifth case or later of those that cite its transfer.

**Cause.** To read a case as a whole means to read its alerts, so an account read 32 cases and a transfer four.

**Fix, in part.** An account now reads the notes and verdicts of every case that is found, at one question each. A transfer that is read alone reads 32 citing cases as a whole.

| Option for the rest | Why not |
| --- | --- |
| Read them all | A hub's page would read thousands of cases, and get 503 |
| Take any remark in the cluster for news, once the bound is passed | On a busy cluster no hub could ever be exempted |
| Refuse an action with no page, once it is passed | A group's treasury is in many rings, and is trusted by a file |

A cure would start from the few remarks since the page was read, and ask of each whether it shares a case with the subject. That was not built.

**Tests.** In `StandingsTest`, `aNoteOnAnyCaseThatNamesAnAccountStandsAgainstItsExemption` and `aNoteInTheTwentiethCaseThatCitesATransferIsNewsToItsRelease` failed before. `andSoIsOneInTheFortieth` is expected to fail.
