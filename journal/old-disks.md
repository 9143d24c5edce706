# Members whose disks are empty or old

## The problem

A saved event must survive any two disks being lost or rolled back. Raft assumes that a member remembers its term, its
vote and what it acknowledged. A restored disk breaks all three and looks healthy. The plain case: A, B and C commit an
entry that D and E lack; A and B go down; C returns with last week's disk; C, D and E elect a leader, and the entry is
gone. Stock Ratis does exactly that. Random restarts never found it, so every case here is a directed test.

## Options

| Option | Outcome |
| --- | --- |
| Rely on Ratis, which ignores votes from empty logs | No help against an old disk, nor against an empty one when the whole cluster starts together. |
| Hold back votes until caught up | In an earlier trial on another library, the member had forgotten its term and acknowledged a deposed leader. |
| A new member id for each lost disk | An old disk does not know that it is old, so nobody asks for the new id. |
| At each start, learn a floor from any three others | Loses the entry when B and C are both old and A is late. |
| **Learn it from all four others, or from three that have themselves passed and caught up** | Chosen. |

The floor is the highest term and the most advanced last entry among the answers. The member takes no leader below that
term, casts no vote up to it, and helps elect nobody whose log ends below that entry, itself included. `Survey` holds the
rule as a pure function.

The price is waiting. If the whole cluster starts with one machine missing, nobody can vouch for anybody, and the log
waits until the machine returns or is declared lost. With two down, restarting a third stops the log until all five are
up or the missing are declared lost. From the inside these look just like the case that loses data.
After a planned stop, [four members now suffice](bugs/cluster/a-start-waits-for-a-dead-member.md#after-a-planned-stop).

## Details that took thought

- **The fence.** With one member silent, that one may be a leader that still counts a forgotten acknowledgement. So the
  three are first moved to a higher term, which costs an election. If they are already in the term of a leader that has
  itself answered, they have left any term that the silent one led, and we skip the fence. So a restart with one node
  down causes no election.
- **Three empty disks** may have held a committed entry between them. That much can be seen, so the rest wait for an
  operator. Five empty ones start a log only if each has the marker file from the cluster's creation.
- **Which members to ask.** The member list on an old disk is old too. Each answer carries a list, the most advanced log's
  wins, and during a move both sets must satisfy the rule. A spare with an empty folder asks at its start, because it may
  hold a seat that the others are waiting for.
- **Damage.** Setting a damaged log aside makes an empty disk, which is safe. But a power cut can tear the last segment on
  all five at once, and five empty disks are not. So the last segment is cut at its last good entry, which makes an old
  disk, and only other damage sets the whole log aside.

## What we got wrong

- The gate first refused an older leader with a plain error. A member that came back with a higher term than a healthy
  leader then stayed out for good, since the leader never heard of that term. Now Ratis refuses, and names the term.
- A round of questions first ended as soon as three had answered and a fence would do. In one of five restarts under load
  the term went from 8 to 10, which fits a cold JVM fencing a leader whose answer was merely late. A round now ends early
  only if it needs no fence, and a fence must stay necessary for 600 ms.

## Each cure, switched off once

Each was switched off by hand in a copy of the code.

| Switched off | What then failed |
| --- | --- |
| The whole guard | A leader without the entry: an old voter; a whole-cluster start with one or two disks old or empty (all four cases). A second history from five empty folders. |
| The whole guard, with an empty voter and D and E never restarted | No leader even so, as Ratis covers this case. The test failed only because nobody said whom it waited for. |
| The whole guard, with a deposed leader | The old disk acknowledged its entry |
| Only those who have caught up may vouch (and the fence) | A leader, in the two cases with two bad disks and a late third |
| The floor on votes | A leader, while the only holder could answer but not stand |
| The fence | The three stayed in their old term. The test checks the term, and does not stage the lost entry. |
| Letting Ratis refuse an older leader | The member with the higher term never caught up |
| Appending on the caller's thread | A vote for a log that lacked an entry waiting behind a slow sync |
| Replies in the order of the syncs | A resent entry was acknowledged before its first copy was synced |
| Lowering a follower's match index | An idle leader never refilled an old or an empty follower |
| The check of the files | Ratis refused to start on a corrupt segment, and a cluster with five torn ones never came back |
| Refusing reads below the trim point | Entries came back where `Trimmed` was due |
| Stopping reads at the commit | An entry on two members was read |
| Taking the member list from the answers | A removed member went on believing that it had a seat |
| Handing over from a slow disk | No other member took the lead |
| Asking clients for a certificate | A stranger got answers |

No test covers the lock that keeps a vote out of the few instructions between Ratis's check of an append and its adding
the entries, nor the syncs of folders, which need real power loss. Both come from reading the source.

## Limits

Three disks that go back in time together cannot be noticed. Declaring a member lost accepts the loss of whatever only it
still held. A disk that is swapped under a running process is not covered, since the guard runs at the start.
