# `host report` omitted an endpoint after the lifetime was lowered

Found by an independent tester of the operator's tools.

## Symptom

A renewal under a short lifetime made the report end a lease that had six hours left.

## Cause

A lease never shrinks, but the report took the end of the last renewal.

## Fix

It takes the latest end so far. This was fixed with [the outage](../client/client-report-outage.md), before the report arrived.

## Cost

None.

## Tests

`audit.HostReportKeepsALeaseThatOutlastsALowerLifetime`, which was written after the fix; the script showed the bug before it.
