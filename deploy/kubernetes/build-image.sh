#!/usr/bin/env bash
# Builds the image of deploy/kubernetes, with the static programs septet and septet-kubernetes and nothing else.
# One commit and toolchain give the same bytes. `docker load`, `podman load`, `skopeo copy` and `ctr images import` read the archive.
#
# Usage: deploy/kubernetes/build-image.sh NAME:TAG ARCHIVE [ARCHITECTURE]
# Needs Go, GNU tar and GNU coreutils. TAG is also the programs' version.
set -euo pipefail
umask 022

if (($# < 2 || $# > 3)) || [[ ! $1 =~ ^[a-z0-9][a-z0-9./:_-]*:[A-Za-z0-9_][A-Za-z0-9._-]*$ ]]; then
	echo "usage: $0 NAME:TAG ARCHIVE [ARCHITECTURE], such as: $0 registry.example.com/septet:1.2.0 septet-image.tar arm64" >&2
	exit 2
fi
image=$1 archive=$(realpath -m "$2") architecture=${3:-$(go env GOARCH)}
repository=$(dirname "$(realpath "$0")")/../..
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# build_program MODULE_DIRECTORY NAME
build_program() {
	CGO_ENABLED=0 GOEXPERIMENT=simd GOOS=linux GOARCH=$architecture go build -C "$1" -trimpath -buildvcs=false -o "$work_directory/root/bin/$2" \
		-ldflags "-s -w -X github.com/lomafreight/septet/internal/base/program.version=${image##*:}" "./cmd/$2"
}

# create_tar ARCHIVE DIRECTORY MEMBER...
create_tar() {
	tar -cf "$1" -C "$2" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner "${@:3}"
}

build_program "$repository" septet
build_program "$repository/kubernetes" septet-kubernetes
cd "$work_directory"
create_tar layer.tar root bin
cat >config.json <<END
{"architecture": "$architecture", "os": "linux",
 "config": {"User": "65532:65532", "Env": ["PATH=/bin", "SEPTET_CONFIG=/etc/septet/septet.toml"], "Entrypoint": ["septet-kubernetes"]},
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum <layer.tar | cut -d' ' -f1)"]}}
END
echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"$image\"], \"Layers\": [\"layer.tar\"]}]" >manifest.json
create_tar "$archive" . manifest.json config.json layer.tar
