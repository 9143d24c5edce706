# A damaged `.gz` saved altered rows, and what followed a member vanished

**Found by** an independent tester (a model) of files. One flipped bit saved 7782.72 as 7982.72 before the checksum was reached. Rows behind a member, if no sound header came first, were dropped with exit status 0.

**Cause.** Rows were sent as they were unpacked. The JDK's `GZIPInputStream` takes any failure to read the next header for the end.

**Fix.** `DataFile` unpacks an archive to its end before any of it is used, with Commons Compress, which refuses bytes that are left over.
The tester proposed to go on loading a file that is only cut short. But it has no checksum, and damage can look the same.

**Test.** `DataFileTest`.

**Cost.** One more pass over a `.gz`, and the library with the three that it needs. A file that is cut short or padded with zeros loads nothing until it is unpacked.
