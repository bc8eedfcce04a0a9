# A stale process shortened the shared state file

**Found by** an independent tester of the Go client.

**How it showed.** An agent was paused while all members moved, and wrote its old epoch chain when it exited. `cert issue`
then found no replica.

**Cause.** A save compared only the stored bundle, and held no lock.

**Fix.** A save merges under `disk.UpdatePath`: it keeps the longer chain, and the larger head and the later bundle that
verify under it. Longer is not always later, since an admin recovery shortens a chain. So a stored chain that a verified
recovery has dropped is replaced, and one on another branch is otherwise left alone. A file that the client has loaded or
written itself is recognised by its digest and not verified again.

**Options that lost.** Skipping the save whenever the file is ahead in one respect, as was done for the bundle, loses what
this process is ahead in.

**Cost.** A save, which follows a new epoch, a new bundle or ten minutes, also syncs the directory. It waits up to 1 s for a
process that was paused in its own save, and is then repeated at the next occasion.

**Test.** `TestStaleProcessDoesNotShortenTheStateFile` and `TestStateFileFollowsARecoveryThatOnlyOneProcessHasSeen` in
`client`. The second first failed with the fix too: its dropped branch began with the very link that the recovery made, so
nothing was dropped.
