# Two statuses promised more than was true

**Found by** an independent tester (a model) of clients and connectors, by reading the code. Neither was shown on real nodes.

| Status | What it promises | Where that was untrue | Fix |
| --- | --- | --- | --- |
| 412, 429 or 503 | Nothing is saved | A release of many transfers that was cut short after saving some. The text said so, but the Java client sends a 429 again, and its caller then counted too few | Such a call gets 504, with the same text |
| 504 for a change | It cannot land above what is sent from now on | The Java client passed on a proxy's 504, though the proxy may still deliver the change | It ends with `CallFailed`, as after a proxy's 502 or 503 |

**Tests.** `ProblemTest`, and `DoubtTest.aProxysErrorMayHideASavedChange`. Two older tests' fake nodes gave a bare 504, and now give a problem document, as a real node does.

**Cost.** None that shows in a call which succeeds.
