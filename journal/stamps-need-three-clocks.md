# A stamp needs three clocks that agree

## The problem

A transfer without `time` is stamped by the cluster, and stamps must rise. So one stamp that is an hour ahead spoils the next hour's. We had answered that
with [the median of the members' clocks](bugs/time/one-clock-moved-all-stamps.md), and patched it [once](bugs/time/seats-moved-past-wrong-clocks.md). Independent testers (models)
broke it in five ways, on real nodes under libfaketime. Each time none of ten real rings alerted, and all that were no rings did.

| Case | Cause |
| --- | --- |
| Two members are stopped while ahead, one after the other. Then a third is ahead for 3 s | A dead member voted with its last reading for ever |
| The only member that the others reach restarts an hour ahead | A leader stamped by however few readings it had, even its own alone |
| [One member is dead, and two of four go back](bugs/time/two-wrong-clocks-can-still-win.md) | Of four readings, the earlier middle one won |
| [Two seats move while three machines are ahead](bugs/time/two-wrong-clocks-can-still-win.md) | A member that had left voted beside a new one |
| All clocks are ahead for a moment | Stamps stayed ahead, and nothing noticed |

They share one wrong guess of ours: that the cluster must always give a stamp. That is why the dead kept their votes. It is also the hidden premise of our proof that no rule avoids wrong stamps.

## Options

| Option | Verdict |
| --- | --- |
| Only let readings expire | Cures the first case, and leaves a median of one or two readings more often. Not built alone |
| Believe a step only after a wait | Built earlier and taken out: 10 of 10 real rings after a wrong step, but stamps lagged up to an hour after a right one |
| Require `time` | Breaks every sender that leaves it out |
| Save the transfer and send it to review | Its wrong stamp would still be a leg of other transfers' rings |
| **Refuse while no three fresh clocks agree, or the last stamp is ahead of them** | Chosen |

We had once turned refusing down as "an outage after right steps too". That holds for refusing after any step. A right step forward leaves no stamp ahead, so this rule refuses nothing then.
A right step back does cause refusals, and should: the earlier stamps were wrong.

## The design

- The leader writes into each entry whether three readings agreed on its time. The ledger decides from that, so every node and every replay leaves out the same transfers.
  Entries of earlier releases count as unchecked, and give the stamps that they always gave.
- A reading lasts 2 s, and clocks agree within 0.5 s. Both are chosen, not measured. The stamp is still the median, so a clock that is 0.3 s off is outvoted as before.
- A new or woken leader has no readings. It holds its entries for up to 150 ms, so that an election refuses nothing.
- A resend needs no stamp. A 429 would call a saved transfer unsaved, so its id is looked up first.
- After a stamp a year ahead, waiting is no cure. `clock --reset-stamps` lets stamps fall back. Only an operator can know that the present time is the right one.

## Results

On real nodes under libfaketime, with errors of an hour, one run each. The rings were sent once three clocks were right again.

| Case | Meanwhile | Real rings that alerted | False ones |
| --- | --- | --- | --- |
| Two stopped, a third ahead | 429 | 10 of 10 | 0 of 10 |
| The only reachable member restarts ahead, six times | Right stamps | 10 of 10 | 0 of 10 |
| One dead, two of four back | 429 | 10 of 10 | 0 of 10 |
| Two seats move | Right stamps | 10 of 10 | 0 of 10 |
| All ahead, and then right | One wrong stamp, then 429 until the reset | 10 of 10 | 0 of 10 |

With right clocks we sent about 10,700 transfers without `time` while the leader was killed, stopped and paused, alone and with a second node, and while all five were paused.
None was refused for want of a stamp.

With the expiry and the ledger's refusal taken out, 5 of the 18 cases of `ClocksTest` fail. `StampsAreTrue` watches the simulator's random runs.

## What it costs, and what stays

With two members down, one wrong clock among the other three stops stamps, where the median went on. Two against one looks the same whether one clock is wrong or two.

Three clocks that are wrong alike still give wrong stamps for as long as they are. No node has anything to hold them against.
