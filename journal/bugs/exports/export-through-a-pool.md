# The export broke a pool's other clients, and retried lasting errors

**Found by** a reviewer (a model), with PgBouncer 1.18 and with OAuth on a real broker.

**How it showed.** Other clients of a PgBouncer in transaction mode got our `search_path`, and lost their tables. A missing root certificate, a wrong password
behind a pool or beside a host that was down, and every OAuth login to Kafka were retried without end, also with `--once`.

**Fix for the pool.** Each transaction begins with `SET LOCAL`, and no statement is prepared on the server. That adds one round trip to a transaction of up to 10,000 decisions.
Qualified names would have cured only the path, and left our timeouts and isolation level on the connection. Asking for session mode would have been a warning, not a fix.

A wrong guess in the test: it compared the settings whose source is `session`, and found `transaction_isolation` among them afterwards. Its value was the other client's own.
PostgreSQL resets that value for each transaction but keeps its label. The test now compares the value.

**Fix for the errors.**

| Error | Why it passed | Now |
| --- | --- | --- |
| A certificate | The driver gives it the state of a lost connection | Told by its cause, or by the method that threw it |
| A refusal by PgBouncer | It has the state `08P01` | Told by its text. The review proposed to make all of `08P01` lasting at login, but PgBouncer gives that state to outages too |
| A wrong password, with a second host down | The driver reports only the last host | We try the hosts one by one, and report a lasting error first |
| OAuth | Kafka's client needs Jackson 2 and jose4j, and declares neither. The tests had both from the broker | We ship them. A missing class or file is lasting |

We first shipped only Jackson, which had been enough for the review's unsecured tokens. A login through a token endpoint then failed for lack of jose4j.

**Tests.** `PgBouncerIT`, `PostgresHostsIT`, and `KafkaLoginIT`, which runs the launcher so that it has only a release's libraries.
