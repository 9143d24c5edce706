# Each way in and out, against 0.4.0

Only [the bridge](the-bridges-turn.md) shows a clear loss. The new code is that of the commit "reads: weigh a query's answer once, and by its bytes where it arrives", before this release's work on the log.

## Transfers

A shortened `bench/ways_in.py` sent 2,500 a second for 2 s by each way, with the new seed 73019 at scale 0.0005. Each release had five new nodes and the client on eight cores, side by side, and they swapped cores between the three runs.
The nodes were still compiling, so the figures are high, and good only for comparing.

| Way | p50 of 0.4.0, ms | p50 now | The nodes' µs for a transfer, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| JSON from our client | 40, 44, 45 | 40, 41, 46 | 1,875; 2,088; 2,108 | 1,874; 2,060; 2,232 |
| JSON over HTTP/1.1 | 43, 46, 43 | 46, 46, 46 | 2,166; 2,332; 2,230 | 2,178; 2,410; 2,283 |
| JSON, a connection for each | 635; 1,175; 1,133 | 568; 1,116; 1,317 | 3,212; 3,928; 3,930 | 3,205; 4,143; 4,147 |
| NDJSON of 1 | 42, 48, 48 | 44, 52, 48 | 2,119; 2,269; 2,302 | 2,165; 2,296; 2,285 |
| pacs.008 of 1, the first that the nodes saw | 352, 458, 320 | 412, 369, 364 | 3,317; 3,395; 3,320 | 3,708; 3,420; 3,463 |
| NDJSON of 100 | 63, 61, 63 | 64, 61, 67 | 1,397; 1,313; 1,390 | 1,448; 1,494; 1,704 |
| pacs.008 of 100 | 92, 95, 92 | 92, 93, 94 | 1,577; 1,687; 1,624 | 1,592; 1,720; 1,744 |
| NDJSON of 5,000 | 679, 692, 741 | 780, 676, 762 | 997; 1,047; 1,093 | 1,056; 948; 1,112 |
| pacs.008 of 5,000 | 1,432; 1,346; 1,515 | 1,513; 1,367; 1,461 | 1,386; 1,470; 1,520 | 1,637; 1,463; 1,457 |

None timed out. Processor time is about 4 percent higher, and for NDJSON of 100 it is 4 to 23 percent. We did not follow that up.

## Commands and reads

`bench/commands` gave no figures on that machine within the time that we allowed it. These are from one run each of `bench/commands 48151 0.0005 20000` on starved cores, before the change to the weighing, so only a command's own processor time counts.

| Command | 0.4.0, s | Now |
| --- | ---: | ---: |
| `changes`, which does next to nothing | 5.2 | 5.8 |
| `import` of 750,000 transfers; again | 28.5; 30.3 | 33.3; 33.4 |
| `submit` of 100 | 7.3 | 6.9 |
| `submit` of 20,000; again, as resends | 9.6; 11.0 | 10.1; 9.7 |

Of 19 reads, among them the feeds with 1 and 10,000 items, the queues and a case's file, only `neighbours` took longer, 103 ms against 78. The machine's load differed, so that shows only that none is several times slower.

## Late releases

These are not compared. `bench/late_releases.py one` ran right after the largest requests above. It ended with "No release" at its first payment in one run of 0.4.0, and in all three of the new code. We had cut its message short, so we do not know whether that payment had timed out at all.
The two other runs of 0.4.0 had medians of 17 and 38 ms. On a new cluster with busy cores, the new code released six of six, with a median of 219 ms. Two more such runs had not ended when we stopped them.

`bench/costs` was not run.

## Weighing a query's answers

Five nodes served pages of 10,000 from four feeds, two queues and the changes for 40 s, under a flight recording. [Weighing](reads-by-their-size.md) had 207 of the query loops' 702 samples: half where an answer is made, and half where it arrives. A third of it was the search for the oldest format that holds the value.

Now the asker takes the size from the bytes that it reads, or from the answerer if that is its own node. The answerer counts bytes in the newest format, and keeps none. Weighing then had 49 of 472 samples.
The two runs had different mixes of work. Beside the merging of a feed's page, which did not change, weighing fell from 1.5 times as much to 0.6. We have no timing that shows it.

Answers to a question about several shards are now charged too. The answerer could send the bytes that it has counted, but they depend on the link's format, and little is left to gain.
