# An empty page of a bank's alerts was not the end

**Found by** an independent reviewer (a model) who listed the documents' promises. Every feed promises that an empty page means nothing is newer, and this one's page said otherwise.

**How it showed.** Behind 10,000 alerts of other banks, `/v1/account-alerts` gave an empty page. A reader that stopped there got its own alert only at its next visit, or one page for each 10,000.

**Cause.** Nothing is stored for this feed. It passes over all strong alerts, and its bound on work ended the page.

**Fix.** The search goes on until it has a find or the end. After 2 s it answers 503, and the node remembers how far that bank's search from that cursor had come. It keeps 1,024 of those.

| Option | Why not |
| --- | --- |
| An index by bank | The bank is a fact on the account's shard, so each alert's write would need a read across shards |
| No bound | A quiet bank behind millions of alerts would meet the 8 s limit of every query at each try, and never get on |

**Test.** `BankAlertsTest`. With the old end after 10,000 alerts put back, all three of its stories fail.

**Cost.** One call can work for 2 s. Readers retry on 503 already.
