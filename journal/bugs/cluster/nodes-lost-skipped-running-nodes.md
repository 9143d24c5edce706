# `nodes lost` skipped running nodes

**Found by** an independent tester (a model) of sites and certificates.

**How it showed.** A site of eleven nodes fell silent. `nodes lost --site` exited with 0, but never told the running node behind them in the list, and the log went on waiting.

**Cause.** The poll asks eight nodes at a time, and all shared one deadline. Eight silent ones used it up. The command told only those that had answered, and said nothing of the rest.

**Fix.** A silent node gives up its turn after a third of the patience, and the deadline begins once all have been asked. That also mends `status`. `nodes lost` waits for each node's own answer or timeout.
It names each node that it could not tell and exits with 1, unless that node is declared lost too, which the others' answers now say.

**On the way,** `ResizingIT` failed once with "node 4 still answers". Nodes say that for two seconds after another's last word, and the command can come sooner after a kill. It now asks again for up to 3.5 s.

**Tests.** `StatusPollTest.aNodeBehindALargeSilentSiteIsStillAsked`, which fails without the fix, and `LossDeclarationTest`.

**Cost.** `status` takes 0.3 s more for each eight silent nodes. Of two commands for two dead nodes, the first now exits with 1, though its declaration holds.

**What stays.** A node still forgets a declaration when it stops. A stored one could come back with an old disk, after the lost node has rejoined, and let the guard pass without the one member that knows more. `SitesTest.aDeclarationOfLossOutlivesARestart` shows it.
With two sites left, one still gets a third seat: five seats cannot lie otherwise, and four do not survive two failed nodes. Both were only reasoned, and neither cure was tried.
