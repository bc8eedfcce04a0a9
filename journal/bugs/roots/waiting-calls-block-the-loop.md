# Calls for the next CRL could block the loop of a relay or a replica

**Found by.** Reading which work of a call runs outside its account's turn on the loop. It was counted in a unit test, and not timed on a process.

**How it showed.** A call for a CRL that is not there yet waits, and needs no enrolled key. When the list arrived, one callback encoded every reply. Ten connections may have 10,000 such calls, and
with a list of 3 MB that callback copied 31 GB. The send queue does not stop it: a connection that overflows is closed only in a later callback.

**Cause.** The number of waiting calls was bounded, and the length of their replies was not. At a relay a call can wait for any later list. At a replica it can wait from the execution of a list to its signature.

**Fix.** The replies leave in turns by account, at most 4 MiB and one reply in a callback, with a pause of 1 ms. A call that is still queued 2 s after its deadline is refused. A limit for each connection would have left one list for each
of any number of connections.

**Test.** `TestCallsForWholeListsNeitherBlockTheLoopNorDelayAnotherAccount` in `internal/net/publication`.
