# Commands warned of a missing hardware address

**Found by** running the tests, and the scripts of old bugs, in a network namespace with only a loopback interface.

**How it showed.** Each command that called a node began its standard error with a warning from Netty. A script that waited for the first line of `nodes remove` took the warning for it.

**Cause.** Netty makes its channels' ids from a hardware address, and warns when it takes random bytes instead. Ringwatch does not use those ids.

**Fix.** That logger shows only errors. It costs nothing.

**Test.** `CommandsIT` has a case that failed in such a namespace. On a host with a network card it passes either way.
