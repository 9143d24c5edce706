# `submit` named no cause for JSON from Windows

**Found by** an independent tester (a model) of files. A line that held only a byte order mark ended the run with "1 lines were sent, but 0 answered". UTF-16, a JSON array and an archive without `.gz` were refused under a wrong cause.

**Cause.** The command sent the mark as a line, which a node skips at the start of a body. It split UTF-16 at single bytes, and took whatever else it did not know for CSV.

**Fix.** Marks are dropped at the start of every line. The three other kinds of file are refused by name before anything is sent.

**Test.** `TransferReaderTest`, and `DataFileTest.namesAnArchiveThatPassesForText`.
