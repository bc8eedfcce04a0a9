# A hung volume with 16 instances stopped the files of all others

**Found by** an independent tester of hosts.

**How it showed.** With 16 instances on a frozen volume, `crl.pem` on a healthy one lacked a revocation after 43 s.

**Cause.** All instances shared 16 workers, and a write cannot be interrupted.

**Fix.** Each file system has its own queues. An instance finds its file system at its start. A total of 512 deliveries bounds the
threads on a host with a file system for each instance.

**Options that lost.** Giving a slot back after a timeout lets the threads grow with the instances on the volume, and delays the
others by one timeout for every 16 of them.

**Cost.** Two hung volumes with 256 reload commands each, or 32 volumes with 16 instances each, still use up the total.

**Test.** `TestHungVolumeDelaysNoOtherInstanceAndIsReported` in `internal/agent`.
