# Two joins at once left a key that was not the enrolled one

**Found by** an independent tester of authorization and the command line.

**How it showed.** With the same join run twice at once, 4 to 16 of 150 hosts were enrolled with a key that was not on their
disk.

**Cause.** `createFile` checked for absence and then renamed over the path, and all writers shared one temporary name.

**Fix.** `disk.CreatePath` writes a temporary file with a random name and publishes it with link(2), so exactly one caller
wins, and the loser loads the winner's key. Keys, tokens, requests, the genesis and configurations are all created that way.
A join also holds a lock on the key file, since two joins could otherwise both replace an ended key.

**Options that lost.** `O_EXCL` on the final name leaves a partial key after a crash. It remains only as the way to reserve
the name on a file system without hard links, such as a FAT stick for an admin's key. The lock is not on the configuration,
because any local user can open that file and hold its lock.

**Test.** `TestConcurrentJoinsEnrolOneKey` in `internal/cli`, and `TestOneConcurrentCreatePathSucceeds` in
`internal/base/disk`.
