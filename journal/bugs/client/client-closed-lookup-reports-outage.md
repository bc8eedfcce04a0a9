# A client that was closed during an outage reported that outage forever

**Found by** an independent tester of the client.

**How it showed.** `Lookup`, `Dial` and `GetRevocationList` gave `ErrNotFresh` after `Close`, so a loop that retried until `ErrClosed` did not end.

**Cause.** `ResolveCached` returned the error of the closed resolver's last sync.

**Fix.** After `Close`, each error of `ResolveCached` is `ErrClosed`. It does not wrap `ErrNotFresh`, which callers retry.

**Cost.** None.

**Test.** `TestLookupsAfterCloseDuringAnOutageFailWithErrClosed` in `client`.
