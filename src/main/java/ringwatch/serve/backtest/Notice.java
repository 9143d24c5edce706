package ringwatch.serve.backtest;

/** An entry of the log, and the position that was announced by then. */
record Notice(long index, long through) {}
