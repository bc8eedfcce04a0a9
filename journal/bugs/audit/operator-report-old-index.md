# Searches of an index of the first release silently omitted enrolments

Found by an independent tester of the operator's tools.

## Symptom

`host report` named no fellow host that had joined before the upgrade.

## Cause

That release stored a record without a service only under its host, without its token, and no other change at all.

## Fix

The data is not in the index, so both commands say up to which index they are incomplete. They find it as the first record without a service, if a host's record precedes that.

## Cost

A search for changes reads the host buckets of one file.

## Tests

`golden.MirrorAndAuditStateOfVersion1Open`
