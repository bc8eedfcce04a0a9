# Doctor failed a data directory at the root of an ext4 volume

Found by an independent tester of the core. `lost+found` belongs to root, and the check for mixed owners compared every entry.

It now skips that directory at the top of the key and data directories. A list of the replica's own file names was not chosen, since it would have to
follow every new file.

Test: `TestOnlyTheFileSystemsOwnDirectoryMayHaveAnotherOwner`.
