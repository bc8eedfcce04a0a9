#!/usr/bin/env bash
# Builds static archives, Debian packages and SHA256SUMS. One commit and toolchain give the same bytes.
#
# Usage: deploy/release.sh VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]
# Needs Go, GNU tar, GNU coreutils and dpkg-deb. A package's maintainer is $DEBFULLNAME <$DEBEMAIL>,
# and by default the author of the commit or, outside a checkout, the user.
set -euo pipefail
umask 022

if [[ ! "${1:-}" =~ ^v?[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
	echo "usage: $0 VERSION [OUTPUT_DIRECTORY [OS/ARCH...]], with a VERSION such as 1.2.0 or 1.2.0-rc.1" >&2
	exit 2
fi
version=${1#v}
output_directory=$(realpath -m "${2:-dist}")
platforms=("${@:3}")
((${#platforms[@]} > 0)) || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)

cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH
artifacts=()
maintainer_name=${DEBFULLNAME:-$(git log -1 --format=%an 2>/dev/null || id -un)}
maintainer_email=${DEBEMAIL:-$(git log -1 --format=%ae 2>/dev/null || echo "$(id -un)@$(uname -n)")}

# build_binary OS ARCH builds that platform's binary once, and prints its path. The binary uses its vector code only
# on a processor that has the instructions.
build_binary() {
	local path=$work_directory/septet-$1-$2
	[[ -e $path ]] || CGO_ENABLED=0 GOEXPERIMENT=simd GOOS=$1 GOARCH=$2 go build -trimpath -buildvcs=false -o "$path" \
		-ldflags "-s -w -X github.com/lomafreight/septet/internal/base/program.version=v$version" ./cmd/septet || return
	echo "$path"
}

# list_documentation prints the files of the manual, and those that it links to.
list_documentation() {
	local page
	find README.md CHANGELOG.md docs -name '*.md' | while read -r page; do
		sed -E 's/\]\(/\n&/g' "$page" | sed -nE "s|^\]\(([^):#]+)[)#].*|$(dirname "$page")/\1|p"
	done | xargs realpath --relative-to=. README.md CHANGELOG.md LICENSE docs | xargs -I {} find {} -type f | sort -u
}

# copy_documentation DIRECTORY
copy_documentation() {
	mkdir -p "$1"
	list_documentation | xargs cp --no-preserve=mode --parents -t "$1"
}

# build_archive OS ARCH BINARY
build_archive() {
	local name=septet_${version}_$1_$2
	local root=$work_directory/$name
	install -D "$3" "$root/septet"
	copy_documentation "$root"
	cp -R --no-preserve=mode --parents deploy/systemd "$root"
	cp -R "$work_directory/completions" "$root"
	tar -C "$work_directory" --sort=name --mtime="@$SOURCE_DATE_EPOCH" --owner=0 --group=0 --numeric-owner -c "$name" |
		gzip -n >"$output_directory/$name.tar.gz"
	artifacts+=("$name.tar.gz")
}

# build_package ARCH BINARY
build_package() {
	# A tilde sorts a pre-release before its release.
	local package_version=${version/-/\~} root=$work_directory/package-$1
	local name=septet_${package_version}_$1.deb
	install -D "$2" "$root/usr/bin/septet"
	install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/systemd/*.service
	install -D -m 644 deploy/systemd/septet.sysusers "$root/usr/lib/sysusers.d/septet.conf"
	install -D -m 644 "$work_directory/completions/septet.bash" "$root/usr/share/bash-completion/completions/septet"
	install -D -m 644 "$work_directory/completions/septet.zsh" "$root/usr/share/zsh/vendor-completions/_septet"
	install -D -m 644 "$work_directory/completions/septet.fish" "$root/usr/share/fish/vendor_completions.d/septet.fish"
	copy_documentation "$root/usr/share/doc/septet"
	ln -s LICENSE "$root/usr/share/doc/septet/copyright"
	install -D -t "$root/DEBIAN" deploy/debian/postinst deploy/debian/prerm
	sed -e "s/@VERSION@/$package_version/" -e "s/@ARCHITECTURE@/$1/" \
		-e "s/@INSTALLED_SIZE@/$(($(find "$root/usr" -type f -exec cat {} + | wc -c) / 1024))/" deploy/debian/control >"$root/DEBIAN/control"
	echo "Maintainer: $maintainer_name <$maintainer_email>" >>"$root/DEBIAN/control"
	(cd "$root" && find usr -type f -print0 | LC_ALL=C sort -z | xargs -0 md5sum) >"$root/DEBIAN/md5sums"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$name" >/dev/null
	artifacts+=("$name")
}

mkdir -p "$output_directory" "$work_directory/completions"
host_binary=$(build_binary "$(go env GOHOSTOS)" "$(go env GOHOSTARCH)")
for shell in bash zsh fish; do
	"$host_binary" completion "$shell" >"$work_directory/completions/septet.$shell"
done
for platform in "${platforms[@]}"; do
	os=${platform%/*} architecture=${platform#*/}
	binary=$(build_binary "$os" "$architecture")
	build_archive "$os" "$architecture" "$binary"
	if [[ $os == linux ]]; then
		build_package "$architecture" "$binary"
	fi
done
cd "$output_directory"
sha256sum "${artifacts[@]}" | tee SHA256SUMS
