# `host report` omitted an endpoint that still resolved after a long outage

Found by an independent tester of the auditor and the mirror.

## Symptom

With a 40 s lifetime and a 43 s outage, a lookup gave the address after `--since`, and the report did not.

## Cause

The report ended a lease by wall time, but leases end in log age. It also took a certificate's expiry for the end of its lease, which is one clock skew bound later, and let a shorter lifetime shorten a lease.

## Fix

The index has each lease's length, and a record for each batch by which time and age advanced differently. The report moves the end of a lease by those shifts.

Storing the age in every record lost: `--since` is a wall time, and the nearest record can be hours away in an idle cluster, so its age would be a guess. Entries that an earlier release indexed have no shifts.

## Cost

Eight bytes that rarely change in each record, before compression.

## Tests

`audit.HostReportEndsALeaseInLogAge`
