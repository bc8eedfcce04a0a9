# A new member lacked a bundle right after its activation

`TestReplacingAllMembersKeepsTheLog` failed once, after a change of timing, with "bundle 2 (entries 512 to 767): not stored". That looked like a loss of the retained log.

It was none. The log passed 768 entries between the last new member's acknowledgement and its activation. The test withholds entries, so that member reached the boundary by a snapshot, and lacked the
bundle that had just been completed. It reported that, so the health margin was true, and the other six members held every entry. The test reads each log at once, and leaves the backfill no time.

The test's log ends a few entries below 768. With five more registrations at its start it failed, and with 3, 7, 9, 15 or 22 it passed.

An attempt let the test withhold only the entries of the first two bundles, and passed with 0 and with 4 to 10 more registrations. A second reader
reverted it: a new member that falls behind after its acknowledgement can still activate without a bundle, and that workload would never show it.

**Fix.** The test was wrong for that bundle: it withholds every reply with entries, and then required entries that were committed after the member's acknowledgement.
Its workload is unchanged. Every member must still hold the whole log right after the restart, with one exception. If a bundle has ended since the last new member could
acknowledge, that member must hold all earlier bundles at once, and must report the rest as missing until its backfill has stored it.
A second case ends a bundle in that interval on purpose. The earlier assertion fails there with the same message.

A change replaces at most two members, and the next one waits for the backfill, so five members still hold such a bundle.
