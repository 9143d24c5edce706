# In version 13 of pacs.008, a payment's own time was not read

**Found by** an independent tester (a model) of clients and connectors, on real nodes with no fault. A true ring whose legs a message listed out of order was approved,
three payments that were no ring got `hold`, and a resend in a later message got 409. The same payments as version 12 were judged rightly.

**Cause.** Version 13 moved `AccptncDtTm` into `AddtlDtTm`. The reader takes elements by their whole path, so it fell back to `CreDtTm` in silence. No test compared its paths with the schemas.

**Fix.** The reader takes both places. If a message has both, which no schema allows, the old place counts, as before.
No other path has moved in the schemas of 02, 07 to 10, 12 and 13, and the report on each version is valid. The schemas of 03 to 06 and 11 were not at hand.

**Resends.** 0.1.0 and `fd837d6` saved such payments with the message's time and no key, so that fix alone would answer `RJCT` for a saved payment.
`Twins` therefore also reads the payment as they did, and passes the times that this would match as `resend_keyless_times`. They count only against a transfer with no key,
and only for the first payment of a message that claims them. With a UETR they would be all times. They are cut to begin at the payment's own time, or at its `CreDtTm` if that is earlier:
a message that was made before a payment was accepted most likely held another.

| Option, weighed and not built | Why not |
| --- | --- |
| Match either time, whatever the key | Two payments that differ only in their own time would get one row |
| Match any time where there is no key | A shop's fixed `TxId` would get a row from before the upgrade for each later payment of that amount |
| Say in the changelog that the resend gets 409 | A program that resends after a 504 would reject a saved payment |

**Tests.** `SchemasTest` compares each path and the report with each schema, and failed for version 13 alone. `Version13Test` has the time and the resends.
`TwinsTest.noSavedTransferAnswersTwoPaymentsOfVersion13` tries 3,000 seeded messages against both readings. Both failed before the fix.
On five real nodes the tester's script passes, and messages that `fd837d6` had saved got their rows after the upgrade, over HTTP and from `submit`.

**Cost.** One more optional field in JSON, which `submit` needs. Nothing stored or sent between nodes changes. Such a payment is parsed a third time, which was not measured.
Old transfers keep their wrong times and their rows. A resend gets 400 if its `AccptncDtTm` is no valid time, and [409 in some cases](../../../docs/earlier-releases.md#data-from-before-020).
So does that of a payment which a build between `fd837d6` and this fix saved with a key.
[As for any transfer with no key](a-mark-for-no-resend.md#a-first-transfer-with-no-key), an equal payment with its id that fits those times, in another message, cannot be told from its resend.
