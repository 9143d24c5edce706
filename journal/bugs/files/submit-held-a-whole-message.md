# `submit` ran out of heap on a pacs.008 of a million payments

**Found by** an independent tester (a model) of clients and connectors. With a heap of 256 MiB, `submit` ended with `OutOfMemoryError` before it had sent anything.

**Cause.** Our own fixes for [equal payments](../names/a-twin-with-its-own-time.md) made `Twins` remember every payment of a message. A node reads 10,000 at most, but `submit` has no limit.

**Fix.** `submit` already read the file twice. The first reading now keeps only a hash of each payment's values, and the second remembers only payments whose hash came twice.
A collision costs memory, and changes no answer.

**Tests.** `TwinsTest`: `aSurveyChangesNoPayment`, on 3,000 seeded messages, and `afterASurveyOnlyEqualPaymentsAreRemembered`. Both call the new method, so neither can run on the old code.
The tester's script, which stops after the first megabyte of answers, now passes on 256 MiB.

**Cost.** The heap still grows with the file: by a few bytes for each payment, and as before for payments that agree in id, accounts, amount and country. Time was not measured.
