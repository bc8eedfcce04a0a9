#!/usr/bin/env bash
# Prepares new network, mount, PID, IPC and UTS namespaces as their process 1, and runs a test in them.
# Nothing in them can create a cgroup or change a sysctl of the machine, and all of it ends with this process.
#
# Usage: isolate.sh DIRECTORY COMMAND...
set -euo pipefail
directory=$1
[[ $$ == 1 ]] || exit 2

hostname node1
ip link set lo up
ip address add 10.99.0.1/32 dev lo
ip route add 10.96.0.0/16 dev lo src 10.99.0.1 # kube-proxy translates cluster IPs, but they need a route.
sysctl -qw net.ipv4.ip_forward=1
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /var/log
# The kubelet and containerd write to fixed paths below /var/lib.
mkdir -p "$directory"/var-lib/{upper,work}
mount -t overlay overlay -o "lowerdir=/var/lib,upperdir=$directory/var-lib/upper,workdir=$directory/var-lib/work" /var/lib
mount --bind /proc/sys /proc/sys
mount --bind /proc/sys/net /proc/sys/net
mount -o remount,bind,ro /proc/sys

# replace_file PATH CONTENT changes a file only in this mount namespace.
replace_file() {
	local replacement
	replacement=$(mktemp -p /run)
	echo "$2" >"$replacement"
	mount --bind "$replacement" "$1"
}

# The kubelet exits unless it reads these values.
for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
	kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
	replace_file "/proc/sys/${setting%=*}" "${setting#*=}"
done
replace_file /etc/resolv.conf "nameserver 10.99.0.1"
for mount_point in $(findmnt -rn -t cgroup,cgroup2 -o TARGET); do mount -o remount,bind,ro "$mount_point"; done
mount --make-rshared /

# The shell stays, to reap the processes that containerd detaches.
"${@:2}" &
wait $!
