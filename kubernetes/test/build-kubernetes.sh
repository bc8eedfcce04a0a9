#!/usr/bin/env bash
# Usage: build-kubernetes.sh OUTPUT_DIRECTORY
# Builds the Kubernetes programs of the release that the controller's k8s.io/api belongs to, from their Go modules. With
# OUTPUT_DIRECTORY first in PATH, the tests use them, and so the newest version of PodCertificateRequest and streamed lists.
set -euo pipefail

mkdir -p "${1:?Usage: build-kubernetes.sh OUTPUT_DIRECTORY}"
output_directory=$(cd "$1" && pwd)
library_version=$(go list -C "$(dirname "$0")" -m -f '{{.Version}}' k8s.io/api)
release=v1.${library_version#v0.}
module_directory=$(mktemp -d)
trap 'rm -r "$module_directory"' EXIT
cd "$module_directory"

# The go.mod of k8s.io/kubernetes replaces its libraries with directories that the module does not contain.
go mod init build
go mod edit -require "k8s.io/kubernetes@$release"
module_file=$(go mod download -json "k8s.io/kubernetes@$release" | jq -er .GoMod)
libraries=$(go mod edit -json "$module_file" | jq -er '.Replace[].Old.Path')
for library in $libraries; do
	go mod edit -replace "$library=$library@$library_version"
done
CGO_ENABLED=0 go build -mod=mod -o "$output_directory/" -ldflags "-s -w -X k8s.io/component-base/version.gitVersion=$release" \
	k8s.io/kubernetes/cmd/{kube-apiserver,kube-controller-manager,kube-proxy,kube-scheduler,kubectl,kubelet}
# The API server streams lists only with a recent etcd, and pages them otherwise.
CGO_ENABLED=0 go build -mod=mod -o "$output_directory/etcd" -ldflags "-s -w" go.etcd.io/etcd/server/v3
