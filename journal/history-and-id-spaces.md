# A payment in the history and in its bank's id space

**Problem.** History had the id `H2`, and its bank sent the same payment live, as `north:H2`. Both were legs: a trace found 1,000 where 500 had gone. The bank could not report `H1` either.

A column `bank` puts each id into that bank's space, and then the log's own rule for ids settles it, whatever the order or the timing. The hard part is a history without the column, which is every history so far.

| Option | Verdict |
| --- | --- |
| A warning | Not enough. The answer is still wrong |
| Refuse such a history once banks exist | Not built. Most histories overlap with nothing, and each nightly job would stop |
| A fact for each live transfer, keyed by its bare id and content | Not built. Exact, but it doubles the ids that are stored, on the hot path |
| Look every bank's transfer up under its bare id | Not built. A barrier and a read for each transfer |
| The same, only if it is no later than the newest imported transfer | Built for a history that comes first (02bfe6d0), and removed: see below |
| For a history that comes second, walk the feed of decisions | Not built. It grows with the cluster's age |
| Look each row up under each bank | Chosen, up to 50,000 look-ups. A year of 100 million rows and 50 banks would take 5 billion |

Past that bound `import` asks for the oldest and the three newest rows of each chunk, and for the whole chunk if one is found. Exports overlap at their ends, so the work follows the overlap.
A few twins in the middle of a long file are missed, and the command says how many rows it did not ask for.

**What the fix could have broken.** A user who follows the advice adds the column to a history that is imported already. That is a new file with new ids, so every row would have counted twice.
Rows with a bank are therefore looked up under their bare ids in the same way. And a file whose column `bank` 0.3.0 ignored keeps ignoring it when its import is repeated.

## The look-up before saving lost alerts

We had not measured what the look-up costs a backdated transfer. It cost a barrier and a question, about 10 ms, and transfers dated now went past.
So a chain's last leg overtook the leg before it, and was rightly approved at its position. `bench/costs 8231 0.002 3000 15000` scored 1,056 to 1,105 of 1,200 plants, where 0.3.0 scores 1,199 or 1,200.
It also missed a transfer with no time, and `import` misses one in the middle of a long file, or one that is being saved.

| Option | Verdict |
| --- | --- |
| The same look-up without its barrier | Not built. The window for overtaking is only smaller |
| The bare id's shard reports the twin as void | Not built. `T1` and `north:T1` lie on different shards. The second has stored the transfer by then, and in a stall has answered from it. Copies that restart or are rebuilt would disagree on the next resend |
| The notice lists twins, and annuls only their edges | Not built. It is sound, but needs a look-up for every bank's transfer. A history that comes second needs a stored mark for each of them, about 30 percent more disk |
| Put an id on the shard of its bare id | Not built. Exact and free, but it moves every stored id |
| Refuse a history with no bank | Not built. The banks' tokens are usually made after it |
| Count twins once where money is added up | Chosen (`Twins`) |

Twins have the same accounts and amount, so a second edge makes no ring, chain or path that a payment sent then would not make. Only a trace adds amounts up, and it reads the id of each transfer that carries money anyway.
So the rule there is exact in either order, at any timing, and for twins that 0.3.0 stored. It needs no format, and no transfer waits.

**`pass_through` adds amounts up too,** which we had overlooked. On seven nodes, five receipts of 900 with their twins let a payment of 4,400 go, and four of 250 sent one of 990 to review.
It reads its parts' transfers anyway, so it now drops twins by the same rule (`Twin`). Its screen already allowed for any part to drop out. Its short cut over edges alone gives way if two parts have the same accounts and amount.

With banks' tokens at 15,000 a second, three runs of `802408d5` scored 184, 221 and 227 of 338 chains. Two runs without the look-up, in turns with those, scored all 338.

**What is left.** Both records are listed, and both count towards an account being busy. They also count towards the receipts before `pass_window`, which are summed from edges, so twins there can make a finding weak. `import` keeps its look-ups, since a whole history loaded twice would double those counts and the graph's memory.

We looked again for a small cure, and found none that is sound. Those counts are made from edges, on the account's shard, and stop at a limit. An edge has no id, and two true payments may have the same accounts, amount and even time.
So each count would have to read the transfers of every pair of like edges, on other shards, and list on past its limit. That is a round more in every strong search, for the common case of a repeated amount.

Tests: `IdSpacesTest`, and both orders on real nodes in `RepeatedImportsIT`.
