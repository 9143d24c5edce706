# A short stall early in a load passed for a surge

**Found by** a developer (a model) who [shifted the seeds](overload-stories-turn-on-their-seeds.md) of the overload stories. A stall 1.1 s into a steady load got transfers refused.

**Cause.** `Offers` looked for the usual rate in pairs of half seconds, counted back from now in steps of half a second. Each pair held the stall or began before the load, so the steady rate seemed new.

**Fix.** It looks at every period. A wave that lies across the middle of a pair would then pass for a rate, so the far halves of the two spans must show the rate too.

**Test.** `OffersTest`. A wave of 250 ms leaves no trace. One of 400 ms still raises the usual rate by a tenth of its height, for some seconds. Before, it raised it by up to four tenths, in some periods only.
