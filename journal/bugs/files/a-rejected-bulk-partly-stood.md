# A rejected bulk partly stood, and a rejected return stood whole

**How it showed.** A pacs.002 rejected a group of two, and listed only the faulty payment. The other stayed a leg and closed a false ring, with exit 0. A group with no listing, a status with only `OrgnlInstrId` and `OrgnlEndToEndId`, and a return's rejection all got 404.

**Cause.** One: nothing led from a message, an instruction or a return to its payments.

**Fix.** From format 6 a pacs.008's transfer keeps digests of its `MsgId` and of its two other ids, and its `CreDtTm`. Each digest is an alias, as is a return's message and id. A group's status becomes one line for each payment that it reaches, and one more for whatever it cannot reach.

| Danger | Guard |
| --- | --- |
| A bank reuses `MsgId` each day | Messages are told apart by `CreDtTm`. Several that fit get 409 |
| The hub means a message that never came, and another bank has its id | A count, sum, time or listed payment must bear it out |
| The group is rejected as a copy | A duplicate's code on it or on any listed transaction undoes nothing |
| A listed exception matches no payment | The group's status is not applied, as it might settle that one |
| A payment came first in another message | It is left alone, and named |
| A second return is rejected, which we never saw | Only a return of the message that the status names is taken back |

| Option, weighed and not built | Why not |
| --- | --- |
| Only a further line that says "one is not rejected" | It ends the silence, but leaves each bulk to be redone by hand. It remains for payments that came as JSON or before format 6 |
| One event that rejects a message | Every check that weighs a leg would have to look up its message too |
| Match by the end-to-end id alone | Payers reuse it. Only a UUID, or Pix's form, names one payment |
| Delete a rejected return | Checks at earlier positions must still see it. So its rejection is one more outcome, which subtracts |

**Cost.** Three more numbers and up to two more facts for each transfer of a pacs.008, and none for JSON. We did not time that. A request's groups reach 10,000 payments.

**A scheme's own code for a duplicate** [has the bytes of a true rejection](a-duplicate-under-a-schemes-own-code.md), so an admin lists such codes in `duplicate_codes`.

**Tests.** `BulksIT` on five nodes. `OutcomesUnderFaultsTest` takes returns back while nodes fail, against the oracle.

## What that left

A rejected group with no count, whose payments came as JSON or before format 6, still got no further line. We had kept quiet because the report may well list them all. But nothing shows that it does, and a payment that stands by mistake closes false rings.
It now gets a line with 404, which names the count that would settle it. The cost is a needless line for a bank that sends JSON and forwards such reports. A settlement gets none, since a payment that it misses counts as a leg either way.

The digest of the `MsgId` also bears out a hub's match by `OrgnlTxId` now. A payment with a UETR or an `AccptncDtTm` had no message to compare, and got 404. It may be resent in any message, so another id still does not rule it out.
