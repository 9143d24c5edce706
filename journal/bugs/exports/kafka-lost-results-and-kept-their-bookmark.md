# Kafka lost results and kept their bookmark

**Found by** a reviewer (a model) who read the exporter against Kafka's source, and ran it on three brokers.

**How it showed.** After a topic was deleted between two runs, `--once` exited 0 with "Caught up with 37700 decisions", while the topic held 17,400.
Deleted under a running exporter, it came back with one copy. Topics that allowed unclean elections, or had `min.insync.replicas=1`, passed our check.

**Cause.** We took a missing topic for a first run, and believed that `allow.auto.create.topics=false` binds a producer. It binds only consumers.
Beneath both lay one assumption: that a bookmark proves its results. In PostgreSQL it does. In Kafka they lie in different partitions.

**Fix.** The bookmark also holds each topic's id and each partition's end offset (`Extent`). The exporter compares them at its start, when idle, before it sends and before it commits.
It also checks the offset that each new record gets, since its own appends would hide a partition that had just been cut short.

| Way | Verdict |
| --- | --- |
| Refuse a missing topic | Too little: any producer may have made it again |
| Count the records | Expiry and compaction remove them rightly, and it reads the whole topic |
| The topic's id alone | Misses an unclean election, which keeps the id |
| Id and end offsets | Chosen. Neither expiry nor compaction lowers an end |
| Write the lost items again | The offsets do not say which items they were, and a consumer that had read them would get them twice |

The loss can also go the other way: a bookmark that falls back would double results. Aborted transactions take offsets too, so an end beyond the bookmark proves nothing.
The exporter reads that stretch at its start, and refuses only committed records. So it now needs to read the results' topics, and to see their settings.

**Tests.** `KafkaLossIT` deletes topics and a partition's files under a real broker. `KafkaTopicsIT` has the settings.

**Earlier bookmarks** have no extents, only counts. At first we required that a topic's offsets have room for the count. But each transaction's marker takes an offset too, so ten records passed for eleven.
Now the first start reads the topics, counts their committed records, and commits the bookmark again with extents. It refuses a surplus too, since that bookmark would double results.
The read may take long, so its patience counts from the last progress. Its result outlives the session, or two exporters could fence each other out of it for ever.

**What stays.** An expired offset may have been a record or a marker, and Kafka does not remember which. We count it as a record, so a loss passes if it is no larger than the expired markers and aborted records.
The exporter no longer passes over that in silence. It logs how many records it took for expired, and what to do if Kafka has had an accident.
We first tried to bound the loss by the offsets that are left over after the count, and so to clear most topics. The test refuted that: one expired marker hid one lost record, with no offset left over. Any expired offset leaves a doubt.

It is a limit of a check on Kafka's own durability, and not a loss by the exporter. A refusal would do harm for certain where the loss is only possible, so no default is safe. None of these was built:

| Way | Why not |
| --- | --- |
| Refuse a topic that has expired offsets | Kafka keeps a week by default, so nearly every sound export would have to start anew, and its consumers would get everything twice |
| Compare what is kept with the cluster's feed | Records have no number in the feed, so it reads the whole feed too, which the cluster may have forgotten. It says nothing of the expired part |
| Count only what is newer than all that has expired, and find that place in the feed by its time | Earlier releases' times could step back, so it would refuse sound topics. The feed of cases is not counted by its cursor |
| Work the markers out from the bookmarks' offsets | That gives the number of transactions, but not which partitions each wrote to |
| Count between older bookmarks | Compaction has removed all but the latest ones |
