# A trace that ended at an exempt account called itself complete

**Found by** an independent reviewer (a model) who listed the documents' promises. The contract has `"complete":false` there, and the manual said that it stays true.

**How it showed.** A victim's money went to an exempt shop, which paid all of it on. The trace left it with the shop, complete, and the console showed no notice.

**Cause.** `MoneyFlow` took an exemption for an answer. It only says that nobody looked.

**Fix.** A trace is complete only if no account has `ended`. The console names each kind of end that occurs.

**Test.** `TraceTest.isIncompleteAtAnExemptAccount`, which failed first.

**Cost.** A program that wants the old meaning must ignore accounts whose `ended` is `exempt`.
