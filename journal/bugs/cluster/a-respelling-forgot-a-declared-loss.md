# A respelling forgot a declared loss

**Found by** `OldNamesIT`, once no node served in format 5 any more.

**Cause.** An upgrade's respelling starts the node's parts again within one process. A declaration was carried over without its time, and so was never fresh. Format 5 had not asked for freshness. The lost node's shards then waited the full ten minutes.

**Fix.** It is carried over with its time, and lapses after the same 60 s as any other.
