# Under overload, a removal was dropped if its client closed

**Found by** an independent tester of earlier fixes, with the script `followup-overload-drops-removal`.

**Symptom.** In a storm, clients called `Deregister` with a timeout of 100 ms and closed. 3 to 8% of the removals never committed, so their endpoints stayed for their leases.

**Cause.** The close of a connection waits for the event loop in another class than its calls. It overtook them, and a closed session discards its calls. A relay had the same mistake.

**Fix.** The transport calls `OnClose` only after the last retained frame is released, for replicas and relays alike.

Posting the close in the class of requests lost: a connection's account changes when its host enrols, and a replica delays the calls of an account with many refusals. Handling calls after the
close lost too, since a client could then queue frames without a bound by reconnecting.

**Cost.** A closed connection keeps its slot until its calls are handled. An eviction at the limit of connections does not wait, and still discards them.

**Test.** `transport.CloseOvertakesNoRetainedFrame`.
