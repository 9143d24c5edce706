# A command whose output could not be written exited 0

**Found by** an independent tester (a model) of the clients, with the output sent to a full disk.

**How it showed.** `submit` exited 0 with its answers cut short, and `token create` with no token.

**Cause.** A `PrintWriter` keeps its failures to itself, and nobody asked.

**Fix.** `Main` asks after every command, says so and exits 1. `submit` also stops at the first answers that it cannot write.

**Test.** `MainTest`. **Cost.** None.
