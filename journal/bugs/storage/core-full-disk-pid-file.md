# A replica on a full disk exited at its pid file

**Found by** an independent tester of the core.

**Symptom.** With `pid_file` on the full file system and no earlier file, as after a stop by systemd, the start failed instead of serving reads.

**Cause.** The command returned any error of the pid file before the replica could handle the full disk.

**Fix.** On a full disk it logs a warning, starts, and tries the file again every 2 s. The locks on the key and data directories exclude a second process meanwhile.

**Cost.** Until there is space, the file holds no process ID.

**Test.** `cli.PIDFileIsWrittenOnceThereIsSpace`.
