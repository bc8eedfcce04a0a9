# `cert verify` failed for a valid certificate after eight cancelled root rotations

Found by an independent tester of the commands.

## Symptom

Its `bundle.pem` had a root that had been pending, and the command called that foreign.

## Cause

The bundle keeps eight roots, and the check knew no others.

## Fix

A root's serial number is its log index, so the command fetches that entry and compares the hash. That needs no rule change. Refusing a ninth rotation would have delayed an urgent one. Without a host key, or once that entry is pruned, the check still fails.

## Cost

One call, only for such a root.

## Tests

`operations.CertificateVerifiesAfterItsPendingRootHasLeftTheBundle`
