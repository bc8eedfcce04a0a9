# A host suspended the paths of its heartbeats, and was marked down after an outage

**How it showed.** After an outage, a host whose relays stayed silent and whose datagrams then stopped dialled no member for ten minutes. Reading the code showed a second case:
after a cold restart, no row of a host whose timers were 200 ms late ever counted, if its relay took over 2 s.

**Cause and fix.** See [No path is suspended](../../heartbeat-paths.md#no-path-is-suspended).

**Tests.** `TestHostWhoseDatagramsStopDuringAnOutageIsHeardAfterIt` and `TestStarvedHostIsHeardAfterAColdRestart` in `internal/names/heartbeat`. Both failed before.
