# A transfer in two cases was released by neither false alarm

**Found by** two independent testers (models) of the console, in a browser on five nodes. Each closing with a release said "Still waiting in other cases".

**Cause.** A release of all spared a transfer with an alert in any other case, even one that was closed as a false alarm.

**Fix.** Such a case has no claim on it. Its notes still count, and one that is closed after the question was shown still spares the transfer, as changed since.

**Test.** `ConsoleQuestionsIT.aTransferInTwoCasesIsReleasedWithTheSecondFalseAlarm`.
