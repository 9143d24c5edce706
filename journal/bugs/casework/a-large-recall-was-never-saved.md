# A large recall was never saved

**Found by** an independent tester (a model) of limits. The retries were seen by the tester of the record.

**How it showed.** A camt.056 of some hundred payments got no answer in 230 s and saved nothing, while an analyst added an unrelated note every 10 s. Elsewhere 18 reports by a payee's bank got 429, "others keep changing the same thing".

**Cause.** One kind: a precondition older than it needed to be. All of a part's reports were traced between its read and its offer, and the ledger remembers a minute. A bank's right to report was read once, so each retry carried that first position.

**Fix.** Money is traced between two reads, 64 reports at a time, and each such part is saved before the next is traced. The right is read for each try.

**Tests.** `LongRecallTest`.

**Cost.** A first report reads its transfer twice.
