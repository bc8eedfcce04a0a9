# Units and packages

**Problem.** A package's usual behaviour is wrong for a quorum system, and the strictest sandbox is wrong for
an agent that hands files to other users.

- **No restart on upgrade.** Debian's helpers restart a service when it is upgraded, so one fleet-wide upgrade
  would stop all seven replicas together. The maintainer scripts only create the user and reload systemd.
- **A static user, and no directory in the package.** `DynamicUser` moves the state to `/var/lib/private`,
  away from the manual's paths. If the package created `/var/lib/septet` for `septet`, then `replica init` as
  root would leave root's files inside it, and systemd changes owners only when the top directory's is wrong.
- **The agent is root with five capabilities.** It must chown keys and signal workloads of any user.
  `systemd-analyze security` rates the replica 1.4 and the agent 2.7, on a scale to 10.
- **A shell script and `dpkg-deb`** instead of GoReleaser or nfpm, which would be a large tool for two formats.
  The amd64 package is 7.4 MB.
- **promtool is extracted from Debian's package, not installed**, since installing starts a server on port 9090.

The units have not run under systemd, which the build machine lacks as process 1. Instead a replica ran under
`strace` from first boot to SIGTERM: all 62 system calls that it made pass the unit's filter. The package was
installed and purged with `dpkg --root`.

**Alerts use the median.** `min(quorum_margin) < 0` pages for one isolated or lying replica, and `max` lets one
liar hide an outage.
