# The guide's switch paid a rejected payment, and waited for settled ones

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The resend of a payment that the scheme had rejected got `approve` and `ACCP`, and the example paid it. The example and the manual's SQL also went on waiting for payments that an outcome had ended.

**Cause.** A resend was answered from its row alone, and the recipes were written before outcomes were. No test ran them against one.

**Fix.** [A resend tells the present state](../../a-resend-tells-the-present.md), and the guide, the example and the query go by it.

**Test.** `RecipesIT` takes 19 histories through the resend in JSON and ISO 20022, the example, and the manual's SQL on a real PostgreSQL.

**Cost.** A resend waits for one more commit, and gets 504 if its state cannot be read.
