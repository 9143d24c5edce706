# Pages promised flags, passed over news, and hid transfers

**Found by** a tester (a model), in a browser.

| What showed | Cause | Fix |
| --- | --- | --- |
| An email was "flagged as a mule", and nothing was held | Nearly any text is a valid account, and a mule may be flagged before its first transfer | An unknown account is refused if its text is a known identifier, or has the shape of an email, a phone number or a case. Search offers the flag only otherwise, and names the account that it would set |
| A release passed a colleague's new note | A note was held to undo nothing, and so to make no view stale | That stays so for what can be undone. A release or rejection is refused by a newer note on the transfer or on one of its cases |
| A rejection passed a removed flag | Only releases looked at flags, and only at those of the two ends | Both look at both flags of every account in the transfer's alerts, and are refused by a change that speaks against them |
| Transfers to oneself were missing, and so was an account that had no others | They make no edges | The index that showed such an account to exist now lists them. It has no shard for them, so all are asked |
| A slow double click took a case and put it back | *Put back* appeared under the pointer | It stands elsewhere |
| On a restored cluster an unknown account could not be flagged. This one was found by reading | The page sent `Ringwatch-Position` as `seen`, but after a restore that number also names the cluster | It takes `seen` from `/v1/committed`, and treats the header as text |

Refusing every account that has an `@` was turned down: some payment schemes name accounts so. A known account is always taken, and `/v1/flags` takes any.
An address or a device that nobody holds cannot be told from an account, so the page says that a flag on one stops nothing.

Ignoring clicks for a while after a redraw was turned down too. Any such time is too short for someone and too long for another.

**[Covered later](a-rejection-passed-on-withdrawn-evidence.md).** A view did not go stale when a country ceased to be high-risk, or an identifier was removed or exempted.

**Tests.** `ResolutionRulesTest`, `ConsoleStalePagesIT.aReleasePassesNoNewNoteAndARejectionNoRemovedFlag`, `ConsoleIT` and `ConsoleRestoredIT`.

**Left as it is.** An independent tester (a model) noted that `/v1/flags` and `flags.csv` still take `ann@mail.example` as a mule's account. There any id of 1 to 64 characters is an account,
a flag may come before the account's first transfer, and a wallet's id may well be its owner's email. Refusing it would lose a true flag from a feed that nobody watches. The form `email:…` is refused, and [later](a-flagged-email-stopped-nothing.md) so was a known email.
