# The other tests starved the calm run on a slower host

**Found by** our own run of all tests, on 32 cores of an Intel Xeon at 2.8 GHz.

**How it showed.** The calm run had eight cores of its own, and still timed out 1,542 of 2,883 transfers. The run with sites had no calm bank's transfer in time, so its doctored records could not be made.

**Cause.** We first suspected our own fixes. With the other parts stopped, eight cores gave a p99 of 120 ms and no timeout, and 0.4.0 beside it 119. All 32 gave 51. So the busy cores slowed the eight, probably as threads of the same physical cores. We did not run 0.4.0 under that load.

**Fix.** The three runs of the fault suite come before the other parts. They keep their eight cores, limits, load and seed: all 32 would have been an easier test. A model that had not written the change checked that.

**Cost.** The tests take about ten minutes longer on that host, and 120 ms leaves little room there.
