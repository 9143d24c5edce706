# A resend tells the present state

**The problem.** A resend got only its first row. A switch that followed the guide paid the resend of a payment that the scheme had rejected. It stayed `undone` here, and a ring through it passed.

| Option | Why, or why not |
| --- | --- |
| Tell switches to read each payment before paying | A second call for every first sending, and each older switch stays wrong |
| Add the state to the shard's answer that finds the first row | That answer passes no barrier, so a copy that is behind would hide an outcome that was acknowledged. It also slows the quick lane |
| Read the transfer's file for every resend | Resends come in storms after a stall, just when shards cannot answer reads |
| **A barrier, then the node's memory of recent ends, and the file only in doubt** | Chosen. `Waits` already keeps the last 15 s of resolutions and outcomes, so a prompt resend costs one barrier and no read |

A resend whose state cannot be read gets 504, and `PDNG`. With 429 its pacs.002 would say `RJCT` of a payment that may be approved.

**Cost.** A first sending pays one test of a boolean, and no message or change of thread. A resend waits for one more commit. I did not measure a storm of resends.

**The example switch** no longer reads `/v1/resolutions`. A release in that feed may have been followed by a rejection, and an outcome never enters it, so the feed can only say which payment to ask for.
