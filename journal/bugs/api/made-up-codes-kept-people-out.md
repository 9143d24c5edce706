# A flood of made-up codes kept people from signing in

**Found by** a reader (a model) of the documents, which admitted it. **It is mended in part.**

**How it showed.** Two addresses held all 16 places of a node, and a sign-in from a third was refused.

**Cause.** Only the provider can tell a made-up code, so a node bounds its tries. The places went to whoever came first.

**Fix.** An address with no try under way, and no failure in the last second, has further places, up to 128 in all.

**Cost.** A flood from that many addresses can have 128 tries under way at the provider, each with its threads.

**Still open.** A flood from a person's own address, or from over 100 others, keeps her out. Nothing in a request tells her from it, and with no bound the provider would get the whole flood under our client's name.

**Tests.** `RelyingPartyTest`. Its second test is marked as a known bug.
