# The exporter went on with a restored cluster that was behind its target

**Found by** two independent testers (models), of connectors and of clients, with PostgreSQL on five real nodes.

**How it showed.** Once a retention had forgotten anything, a target that was ahead of a restored backup was accepted, and showed 15
rejected transfers as released. With no retention, the same happened if the cluster's address was switched under a running exporter.

**Cause.** The target's last items were compared with the cluster's only when a session began. Under a retention, "cannot compare"
passed for "equal", and resolutions were never compared.

**Fix.** Every request begins one item early, and fails unless that item is the last that was read. Only an item that is forgotten
is not compared, and the cursor must then stand exactly at the cutoff. The separate check at a session's start is gone.

**Tests.** `ExporterTest.aTargetThatIsAheadOfARestoreIsRefusedUnderARetentionToo` and `aRestoreUnderARunningExporterIsNoticed`.

**Cost.** One more item in each reply, also when nothing is new. If a target's last resolution is one that
[leaves the feed](../casework/reused-id-hid-resolutions.md), the exporter refuses the cluster.
