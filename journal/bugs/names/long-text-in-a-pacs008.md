# Long text in a pacs.008 held a node's workers, or got the whole message refused

**Found by** an independent tester (a model) of clients. A `CreDtTm` with a million decimals, over 10,000 transactions, silenced a node's reads and health checks for minutes.
33 MB of different element names took 12 s. And 1 MiB of text in an attachment, or an element inside one IBAN, got the whole message a 400.

**Cause.** One limit of 1 MiB held for all text. It was too high for the header, which is parsed again for each transaction, and too low for text that nobody reads.

**Fix.** `XmlEvents` keeps 256 characters of a value, and makes a longer one, or one with an element, a fault of the transactions that use it. Other text is skipped at any length.
A document may have 2,000 different names.

**Test.** `Pacs008ReaderTest`: `textOfAnyLengthThatIsNotReadDoesNoHarm` and `aPartThatIsNoValueIsRefusedUnparsedAndSpoilsNoOtherTransaction`.

**Cost.** One look into a set for each element.
