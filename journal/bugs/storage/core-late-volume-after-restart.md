# A replica that had restarted on the mount point wrote into two directories

**Found by** an independent tester of the core.

**Symptom.** A replica rejoined on the empty mount point and restarted there. When its volume was mounted, it kept its open files in the hidden
directory and overwrote the volume's chain and checkpoint, while it reported itself healthy.

**Cause.** Only a process that started as a learner pinned and watched its data directory. Any other opened files by path.

**Fix.** Every process pins its data directory, and keeps it over its internal restarts. It then [moves to the volume](../recovery/restore-volumes-mounted-together.md).
Voters had kept paths because `os.Root` refuses symbolic links that leave the directory, so the pinned directory now resolves those itself, for files too.

The key directory is still opened by path. A replica cannot start without it, so it cannot be late.

**Surprise.** The script that showed the bug then failed on an absent `log/checkpoint`. It reads that file on the volume, and the copied directory had not lived long
enough to get one. A clean stop now writes the checkpoint and the heads.

**Cost.** One more system call for each component of a path, when a file is opened.

**Tests.** `dataloss.VolumesMountedTogetherOverVotersKeepTheirVotes`, in which one replica restarts as a voter, and `disk.PinnedDirectoryFollowsALinkedFile`.
