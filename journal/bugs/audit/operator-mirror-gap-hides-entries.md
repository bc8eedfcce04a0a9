# After a gap, a mirror denied entries that it had served

Found by an independent tester of the operator's tools.

## Symptom

A mirror was not run for longer than the retention. `log get` then called up to 255 of its entries pruned, and `--repair` stopped at the gap.

## Cause

The last bundle before the gap is partial, and readers ask only for the full one. A repair stopped at the first pruned bundle.

## Fix

The mirror copies the widest partial bundle to `<bundle>.last`, and a reader that finds an entry pruned asks for that file and checks the entry against its leaf hash. A repair visits the bundles before the gap too.
Probing each width needs no new file, but costs up to 255 requests for each source whenever an entry really is pruned.

## Cost

One more request for each source for a pruned entry.

## Tests

`mirror.EntriesBeforeAGapStayReadableAndAreRepaired`
