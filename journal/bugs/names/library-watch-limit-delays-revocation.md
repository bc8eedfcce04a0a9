# A program at the limit of watches learned of a revocation a minute late

Found by an independent tester of the Go library.

## Symptom

A server that had started 2,047 watches before its first identity accepted a revoked certificate until its next poll.

## Cause

The client's own watches shared the program's limit, so that of the CRL announcement was refused.

## Fix

Watches of reserved queries have a separate limit of 16, of which a client uses three. They are not exempt, because a program can name such a query too.

## Cost

Adding a watch counts the existing ones.

## Tests

`names.ReservedWatchesHaveTheirOwnLimit`, `client.AnnouncedRevocationListIsFetchedAtTheLimitOfWatches`
