# One rule for envelopes, and totals that are told

## Hidden messages

A message that an envelope held as text got a line only if we recognised its code: CDATA, two kinds of Base64, gzip, zip, zlib, deflate, XML Encryption. [Each](a-packed-message-vanished.md) was added after a miss, and bare encrypted bytes cannot be recognised at all.

Now any element of an envelope with over 256 characters gets a line, unless it lies in a header or a signature. That deletes 94 lines of guessing. In our public sample messages, the longest text outside a message has 91 characters, and the tests' message of two payments has over 700.

At first only `AppHdr` and `Header` were headers. On real nodes, a token in a `FedNowTechnicalHeader` and a signature that was plain text each added a line with 400 to a sound payment. So a header is now known by the end of its name, and a `Signature`'s own text is free.

**Cost.** A long token outside any header now gets a line. A message inside a header, or cut into many short elements, gets none.

## Counts and control sums

| Option | Why not |
| --- | --- |
| Refuse the message, as a clearing house does | Three public samples have wrong totals, and sound payments would go unchecked |
| A further line | [Built before, and taken back](../names/limits-where-the-input-cannot-tell.md#cures-that-we-built-and-took-back): clients pair lines with transactions |
| A word in each line | A resend's line would differ from the first |

So the reply has a header, a pacs.002 has ISO's own reason, and the commands exit with 1 if transactions may be missing. A client that reads only the lines still learns nothing, but no missing payment gets an approval.

## Documents end to end

The parser has a mode for this. But it reads all documents in the first one's encoding, so a later one that declares another is refused. It also takes only the first byte order mark, so the others are blanked.

**Tests.** `ClearingFilesTest`, and `BulksIT` for both commands.
