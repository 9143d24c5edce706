# One account under two spellings

In ISO 9362, `COBADEFF` and `COBADEFFXXX` name the same office, and real messages use both lengths. An account without an IBAN is
its agent's BIC, a colon and its number, so one account can arrive under two ids. A ring through both is not found. Unicode's two
ways to write `Ü` do the same to an account's id. Nothing below was built.

| Option | Why not |
| --- | --- |
| The pacs.008 reader writes one length | Flags and history come from files, under the ids that banks write. A flag on `COBADEFF:1` would no longer meet a message that says `COBADEFF`, which loses a hold that works today |
| Every account id that looks like a BIC and a colon gets one length | `CUSTOMER:1` looks like one, in Oman. It breaks the rule that ids differ in all but letter case and spaces, and changes the id that a bank reads back |
| **Ids stay as written** | Chosen. [The manual](../docs/iso20022.md#what-is-read) tells a hub to settle on one form |

A table of aliases, saved as reference data, would be the sound way. It would also join an IBAN to its local number, which no rule of spelling can.
