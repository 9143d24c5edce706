# Checking the promises from outside

The simulator and the oracle were written beside the system, so they can share its misreadings. They also fake the log, the
sockets and the disks. The promise check was written from the documents alone, and drives real processes.

## Choices

**Record first, judge later.** No client knows what answer to expect. The judge works it out afterwards from the positions
that came back, so legs can race through different nodes and flags can change while a mule is paid. The same record can be
made on other machines and checked again.

**One record for all faults.** A record for each fault would have been easier to read, but could not show that a lost disk
took with it the legs saved three faults earlier. About a third of the planted rings keep one leg back for later.

**Reference rows whose reply is lost.** A transfer's position can be looked up afterwards, but a flag's cannot, and a stray
copy can land after the retry. So a story never undoes a row that had an unknown attempt, and the judge accepts the answers
for its earliest and its latest possible position.

**A network namespace for each node.** On loopback all nodes have one address, so a rule cannot tell who sent a packet. With a
namespace each, `ip rule ... blackhole` drops one direction of one link, no firewall package is needed, and every run uses TLS.

**Time is binding only when asked.** This was settled before the first run, with the limits and what they are counted over.
On a shared machine at a load of 150, four in five transfers timed out, and every answer was still right.

## What went wrong in the check itself

- The calm run was six seconds by the clock. On an overloaded machine it ended before any mule had been paid, and the guard
  against an empty record failed it. It now starts each kind of story three times, and its clock starts after the set-up.
- A fault was held until the count of decisions rose, but the check asks for a decision that is no timeout. On an overloaded
  machine the fault was lifted before there was one. It is now held until five probes are approved, for up to 60 s. The check stayed.
- In the first run three frozen nodes were found dead. They had died while stopped, at the moment when the shell that had
  started the suite in the background ended. It did not recur once runs were detached from their shell.
- The first load, 100 transfers and about 200 reads a second, made five nodes on two cores time out every transfer before any
  fault. The load now follows the cores, and nodes with under two cores each use only the quick compiler. Two slow or shared cores
  can still fail the rule that decisions go on without timeouts. That rule was left as it is.

## What it found

No run lost a saved transfer or gave a wrong decision, alert, case or read. It did find:

- A node that dropped its data to fetch it again bound its HTTP port before the old server had let go, and exited. This happened
  four times, after an old disk or a long freeze. In the same window one client got 500.
- A one-way cut of the leader, just after another cut had healed, stopped all decisions for 5.3 s, and for 4.5 s in a second run,
  though a new leader was elected within a second. After the log began to replace silent connections, it took 0.4 s.
- In the first two seconds of a flood, nearly all of the 21,000 transfers that were let in timed out.
- Nodes say that they are ready some seconds before they decide in time. The two runs on eight machines timed out 0.3 and 1.9 percent.
