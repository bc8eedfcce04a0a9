# `audit --head DIR` failed on an agent's directory, and passed over receipts that prove a fork

Found by an independent tester of the auditor and the mirror.

## Symptom

The link `current` gave "is a directory" and exit code 4. A fork's receipt in a subdirectory, or in UTF-16, gave exit code 0. The new test also hung on a FIFO in the directory.

## Cause

The auditor listed one level, took every entry that was not itself a directory for a file, and searched the raw bytes.

## Fix

It now walks the tree through links, visits each resolved path once, opens only regular files, and decodes text with the function that configuration files use.

## Cost

Files in subdirectories count toward the limit of 10,000.

## Tests

`audit.HeadDirectoryIsReadWithItsLinksAndSubdirectories`
