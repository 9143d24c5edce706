# A file that was replaced during its import was read as the old one

**Found by** an independent tester (a model) of files, in the code. Tests then showed two harms. A file that was replaced before its turn was read by the old header, so payer and payee could change places.
One that was replaced after its digest was made had its rows saved under that digest, and the old file then counted as saved.

**Cause.** A file is opened by its name for each pass.

**Fix.** `DataFile` notes the file's identity, size and time. One that has changed before its turn is opened anew. After that, they are compared before each chunk is sent, and a change ends the import.
`submit` does not compare them: it keeps no digest, and its file may be growing.

**Test.** `DataFileTest`.

**Cost.** One `stat` for each chunk. A rewrite in place that keeps the size and the time is not seen.
