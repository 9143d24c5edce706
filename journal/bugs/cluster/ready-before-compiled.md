# Nodes were ready before their code was compiled (open in part)

**Found by** the timed promise check. A developer (a model) traced it, with a probe that read each thread's processor time every second.

**How it showed.** Seven nodes on eight cores were killed and started together. Once they were ready, 3,726 of 4,090 transfers timed out in 15 s.

**Cause.** On a machine of four cores or more, both of Java's compilers ran at a low priority, so that they give way to transfers. They gave way to the [rehearsal](../../warm-up.md) too, whose only purpose is to make them compile.
For most of it they got 0.3 to 0.7 of the eight cores. Its time ran out, and the banks' load then held them back in the same way. We had believed the opposite: that the compilers starved the rehearsal.

**Fix.** Only the optimising compiler gives way (`node/machine/Compilers`). Java's flag cannot tell the two apart, so the node lowers those threads itself.

Each figure is one run on the same eight cores of a virtual machine, whose 32 had a load of 60 to 200. Differences of a factor of two are within its noise.

| | Seven new nodes: timeouts in their first 10 s, of about 3,100 | Five, all killed under load: timeouts once ready | Those five were ready after |
| --- | ---: | ---: | ---: |
| Before | 2,283, with the optimising compiler confined for 6 of those seconds | 19 to 33%, in four faults, over 5 to 10 s | 45 to 53 s |
| **The fix** | 485 | 3.5%, over 12 s | 47 s |
| And compiling after 15 calls instead of 200 | 291 | | |
| The fix, a rehearsal that always reaches 8,000 transfers, and all nodes' optimising compilers on one core | 423 | 1.7%, over 11 s | 65 s |

The four faults before the fix came in longer runs, so their nodes had more data. The last two rows were not kept. With the last, `sites --timed` timed out 177 of 6,494, against 173 of 5,154 before any change.
A longer rehearsal also burdens the neighbours for longer. Linux's idle policy for the optimising compiler did about as well as one core, in turns of 4 s. We left it, since a starved thread can hold up a pause of the collector.

**Test.** `WarmUpIT.theQuickCompilerGivesWayToNothing` reads a real node's priorities, and failed before.

**Cost.** The quick compiler competes with transfers when new code gets hot. All compiler threads start at once. Java's other threads no longer get priorities of their own. None of that was timed at a high rate.

**Still open.** The optimising compilers take about three of the eight cores for some minutes, and a few percent time out at first. A load that only optimised code could carry times out much of its first second:
`BusyHostsTest.aLoadThatOnlyOptimisedCodeCanCarry…` is expected to fail. Rationing every start [was tried](../overload/a-start-under-load-timed-out.md), and refuses sound loads. Full size was not run again.
