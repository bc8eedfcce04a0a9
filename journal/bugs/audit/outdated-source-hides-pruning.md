# A shorter HTTP source made a pruned entry count as unavailable

Found by an independent tester.

## Symptom

With one pruned and one shorter source, `audit` took most of its timeout, and `log get` and `log mirror` exited with 4.

## Cause

Every 404 among several sources was temporary, in case a replica lagged.

## Fix

A missing bundle is final if the source's verified head is older than the tree's by more than a heartbeat interval plus the timeout, or than the retention.
An entry in that source's last, partial bundle is read from there.

## Cost and limits

The limit uses the parameters of the genesis.

## Tests

`logclient.Client/OutdatedSourceIsNotAwaited`
