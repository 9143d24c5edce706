# The console did not show that a restore had paused expiry

**Found by** the developer (a model) of [the pause](a-restored-cluster-released-by-itself.md), by reading.

**How it showed.** The Rules page named an expiry that was not in force, and the queues gave no cause for transfers that stayed overdue. Nor could an admin resume it there, since the form sends no unchanged rule.

**A wrong guess.** We feared that saving the rules would end the pause in passing, and so pay held money. It does not: only an edited `on_expiry` is sent.

**Fix.** The Rules page and both queues have a notice. An admin's has a button that sets the rule again, and names what will then happen. It costs a queue's page one more read.

A small point of [the console's tester](pages-and-pictures-misled.md) went with it. The sign-in page now keeps the cause of a sign-out when it is drawn again. We also reworded the sentence on why a ring is strong, and put it back: `StoredClusterIT` holds old alerts to the words that 0.2.0 gave.

**Tests.** In `ConsoleRequestsIT`: `aPauseOfExpiryShowsAndOnlyItsOwnButtonAsksToEndIt`, where the pause is made up in the browser, and `aRevocationDuringAQuestionIsExplained`.

**Left.** *Release all clean* still asks for a reason when it says that there are "0 clean timeouts".
