# On noisy hosts, refusals came seconds after a flood

**Found by** a developer (a model) who [shifted the seeds](overload-stories-turn-on-their-seeds.md) of `SurgeTest.noisyHosts…` and `busyHosts…`. Another traced it, in the simulator.

| Cause | Fix |
| --- | --- |
| Shedding lasts a second past the last refusals. Any pause in that second refused some more, which began it again. The way out, a load under 90 percent of the proven rate, was shut: after a short flood that rate is just the usual load | Nothing is refused while all that is sent is under 85 percent of the best rate of this overload (`Excess`) |
| The flood's rules last while a quarter more than usual is decided, and we infer that the cluster's idle start had lowered the usual. So a node that had been noisy kept half of its limit, and refused a load that fitted | They also end under three quarters of the flood's best rate |

**Wrong guess.** With the first fix alone, and a best rate that halved in 7 s, two of seven seeds of the noisy story still failed. It now halves in 35 s.

**Cost.** What a pause holds up at the end of an overload may time out, where it was refused. Clients that pace their resends are held only by unit tests. Nothing was run on real processes.

**Tests.** `OtherSeedsTest.noisyHosts` and `busyHosts`, `ExcessTest` and `AftermathTest.itEndsWithTheBacklog…`.
