# The log and the parcels were never scrubbed

**Found by** a reviewer (a model) of the design, by reading. Both were made to live for seconds. Archives and absent sites now hold them for days, in which one copy after another could rot unseen.

**Fix.** A keeper reads one parcel a second from the device, and fetches a damaged one anew. A member of the log reads one old segment every 5 s, which covers the archives' bound of 16 GiB in about three hours.
At first damage stopped that node, [which was a bug of its own](the-scrub-turned-old-rot-into-an-outage.md). The start now reads closed segments past the page cache too. Otherwise it could find sound what the scrub found rotten, again and again.

**Considered.** Setting the log aside while the node runs. But the guard against old disks counts on a new incarnation of the member.

**Tests.** `BadDisksTest` and `LostKeepersTest`. Both change a file's bytes. Rot beneath a sound cached copy was not tried.

**Cost.** Up to 1.6 MiB a second of reads while the log is held, and one parcel a second. A start reads its closed segments from the device even if they are cached.

**Left.** The open segment, and a segment that was deleted, are still noticed only at a start or a read.
