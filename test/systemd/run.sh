#!/usr/bin/env bash
# Installs the Debian package in a virtual machine without a network, and runs guest.sh there.
#
# Usage: sudo test/systemd/run.sh CACHE_DIRECTORY
# Needs debootstrap, e2fsprogs and qemu-system-x86. The first run installs Debian in CACHE_DIRECTORY/root.
set -euo pipefail

cache_directory=$(realpath -m "${1:?usage: $0 CACHE_DIRECTORY}")
cd "$(dirname "$0")/../.."
mkdir -p "$cache_directory"
work_directory=$(mktemp -d -p "$cache_directory")
trap 'rm -rf --one-file-system "$work_directory"' EXIT
root=$work_directory/root

if [[ ! -d $cache_directory/root ]]; then
	debootstrap --variant=minbase \
		--include=systemd,systemd-sysv,udev,dbus,linux-image-cloud-amd64,curl,openssl,bind9-dnsutils,nginx-light bookworm "$root"
	mv "$root" "$cache_directory/root"
fi
cp -a --link "$cache_directory/root" "$root"
deploy/release.sh 0.0.0 "$root/opt/test" linux/amd64 >/dev/null
cp test/systemd/guest.sh "$root/opt/test"
cat >"$root/etc/systemd/system/test.service" <<END
[Unit]
Requires=multi-user.target
After=multi-user.target
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate

[Service]
ExecStart=/opt/test/guest.sh
StandardOutput=tty
END
mkfs.ext4 -q -d "$root" "$work_directory/disk" 4G

timeout 900 qemu-system-x86_64 -smp 4 -m 2G -nic none -nographic -no-reboot \
	-drive "file=$work_directory/disk,format=raw,if=virtio,cache=unsafe" -kernel "$root/vmlinuz" -initrd "$root/initrd.img" \
	-append 'root=/dev/vda rw console=ttyS0 quiet panic=-1 systemd.unit=test.service systemd.mask=serial-getty@ttyS0.service' \
	</dev/null | tee "$work_directory/console"
grep -q '^PASS' "$work_directory/console"
