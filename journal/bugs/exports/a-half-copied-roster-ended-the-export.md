# A half-copied `nodes.json` ended an exporter

**Found by** an independent tester (a model) of clients and connectors, on real nodes. While PostgreSQL was down, the file was left empty for a moment, as `scp` leaves it. The exporter exited.

**Cause.** It [reads the file after each setback](exporter-kept-to-nodes-that-had-left.md), and let a failure of that read through.

**Fix.** `Nodes` keeps the last good list, and logs why. The next setback reads the file again. At the start there is no good list, so a bad file still ends the command.

**Test.** `ExporterTest.aListOfNodesThatIsHalfCopiedDuringAnOutageEndsNothing`. In the tester's script the exporter now goes on trying.

**Cost.** None.
