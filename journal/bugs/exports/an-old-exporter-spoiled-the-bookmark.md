# An old exporter's bookmark stopped the new one for good

**Found by** an independent tester (a model) of the operator's tools, on real nodes. An exporter of `fd837d6` followed a cluster that this release had restored.
The new exporter then exited at every start, with `For input string: "20-a51364ba"`.

**Cause.** [A restored cluster marks its cursors](a-cursor-from-before-a-restore.md) unless it is asked for plain ones. We had assumed that stored bookmarks stay numbers, but an old exporter does not ask.

**Fix.** A bookmark drops the mark from each of its cursors. The fingerprint of the last item guards the place, as for any other.

**Test.** `ExporterTest.cursorsThatAnOlderExporterStoredWithARestoresMarkAreFollowed`.

**Cost.** None.
