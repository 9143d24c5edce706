# An exporter kept to nodes that had left

**Found by** an independent tester (a model) of clients and connectors, on real nodes. After all five nodes were replaced, an exporter with `--dir` wrote 100 of 200 rows, and neither went on nor exited.

**Cause.** It read the folder's nodes once.

**Fix.** It reads them again after each setback, and makes a new client if they differ (`Nodes`). While one known node answers, it needs no other.
With `--nodes` it uses the URLs that it was given, which may be a proxy's.

**Test.** `ExporterTest.oneThatWasGivenTheClustersFolderFindsTheNodesThatReplacedItsOwn`.

**Cost.** One small file is read for each setback.
