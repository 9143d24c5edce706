# A search that is itself too large (open)

**Found by** earlier runs between two large communities. A ring between two accounts with 600,000 partners each takes 10.4 million units, which are 5.2 s at the pace of hard searches.
On five real nodes with six shared cores it took 17.9 s, and 8.0 s the second time. The third took 0.1 s, since the nodes had learned its hubs by then.

**Test.** `trail.HardSearchesTest.aLargeSearchFitsFiveSecondsAtThePaceOfHardSearches`, expected to fail.

## Tried: no pace while nothing else wants the cores

The pace does hold on an idle node. A prototype dropped it, and then also made the rounds four times as large. One idle cluster of five real nodes ran the variants in turns, each time between new hubs with 300,000 partners.
The machine had over twice as much work as cores, so the figures are rough.

| | Seconds until the search ended |
| --- | --- |
| As it is | 7.4, 4.7 |
| No pace | 3.8, 4.0 |
| No pace, and rounds of 32,768 units | 2.6, 2.3, 6.9 |

That is a factor of two at best: the same bug with twice the partners. And the pace is what keeps a search's questions from filling other nodes' check loops, whose idleness the searching node does not know. The code was taken out.

## Why no exact search has a bound

Let V pay n accounts P, let n accounts Q pay U, and let U now pay V. With equal amounts and fitting times, there is a ring just if some P has paid some Q in between.

**Without work in advance.** Suppose that a search has left one P's payments and one Q's receipts unread, and says "no ring". Add a leg between those two. The search reads the same and says the same, and is wrong.
So it must read all of one side, and nothing bounds n. More cores or nodes divide that by a constant.

**With an index, kept as transfers come.** Take the legs from the Ps to the Qs as a Boolean matrix M. A new V and U, with up to 2n + 1 transfers, then ask whether u M v is true for any two vectors.
Bounded work for each transfer would answer n such questions in time of the order n². The online matrix-vector conjecture (Henzinger, Krinninger, Nanongkai and Saranurak, STOC 2015) says that this takes nearly n³,
even after polynomial preparation. This half rests on that conjecture, and is no proof.

What is left is to search less: a [`ring_window`](../../../docs/rules.md#what-is-looked-for), which is the operator's choice because it changes the answers.
