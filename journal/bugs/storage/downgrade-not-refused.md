# Replicas of 17dd522 could open upgraded data, and connect to upgraded peers

Found by a developer, while checking docs/upgrade.md.

## Symptom

By reading: the page promises that the previous release refuses an upgraded data directory, but until state version 3 nothing in it would stop 17dd522. The messages between replicas had changed under the same ALPN names.

## Cause

The fixes added files and fields, and none raised a version.

## Fix

Each line of `genesis-hash` has a prefix, so earlier releases take the directory for that of another genesis. The two ALPN protocols between replicas have version 2.

## Cost

One write at the first start.

## Tests

`golden.ReplicaOfVersion2Opens` checks the file. The ALPN names have no test of their own.
