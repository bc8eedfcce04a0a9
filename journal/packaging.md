# Units and packages

**Problem.** A package's usual behaviour is wrong for a quorum system, and the strictest sandbox is wrong for
an agent that hands files to other users.

- **No restart on upgrade.** Debian's helpers restart a service when it is upgraded, so one fleet-wide upgrade
  would stop all seven replicas together. The maintainer scripts only create the user and reload systemd.
- **A static user, and no directory in the package.** `DynamicUser` moves the state to `/var/lib/private`,
  away from the manual's paths. If the package created `/var/lib/septet` for `septet`, then `replica init` as
  root would leave root's files inside it, and systemd changes owners only when the top directory's is wrong.
- **The agent is root with five capabilities.** It must chown keys and signal workloads of any user.
  `systemd-analyze security` rates the replica 1.4 and the agent 3.2, on a scale to 10.
- **A shell script and `dpkg-deb`** instead of GoReleaser or nfpm, which would be a large tool for two formats.
  The amd64 package is 7.4 MB.
- **promtool is extracted from Debian's package, not installed**, since installing starts a server on port 9090.

**A wrong guess: the agent's file-system sandbox.** The units were first checked only with `systemd-analyze` and `strace`.
Under real systemd, `ProtectSystem=strict` made the manual's own example fail on `mkdir /etc/billing`, although `config check`
passed, and `ProtectHome` did the same below `/home`. `PrivateTmp` would hide a pid file without any error. Asking for a
`ReadWritePaths` line per service leaves the default broken, and a root process that may run `systemctl` is not confined by it.
So only `/usr` and `/boot` are now read-only, which raised the rating from 2.7.

`test/systemd/run.sh` installs the package in a Debian machine under qemu, starts all three units, and has a workload's own
user complete mutual TLS with nginx across a renewal. It fails with the earlier unit. It took 4 minutes without hardware
virtualization on an overloaded machine, and is not part of CI.

**Alerts use the median.** `min(quorum_margin) < 0` pages for one isolated or lying replica, and `max` lets one
liar hide an outage.
