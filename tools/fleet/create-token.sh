#!/usr/bin/env bash
# Usage: create-token.sh ADMIN_DIRECTORY HOST_COUNT
# Waits for a quorum, grants the fleet's names to a group, and writes fleet.token for HOST_COUNT hosts.
# ADMIN_DIRECTORY holds admin.key and genesis.pem, and gets the configuration septet.toml.
set -euo pipefail
# shellcheck source-path=SCRIPTDIR source=common.sh
. "$(dirname "$0")/common.sh"
require_arguments 2 $#
cd "$1"
host_count=$2
export SEPTET_CONFIG=$PWD/septet.toml

[[ -f $SEPTET_CONFIG ]] || septet config create --genesis genesis.pem --admin-key admin.key
until septet status --require-quorum; do sleep 1; done
cat >groups.toml <<END
[[group]]
name = "fleet"
services = ["storm-*", "record-*"]
networks = ["198.18.0.0/15", "10.0.0.0/8"]
max_instances = 200000
operations_per_minute = 1000000
END
septet apply groups.toml --timeout 60s
septet token create fleet --uses "$host_count" --lifetime 2h --out fleet.token
