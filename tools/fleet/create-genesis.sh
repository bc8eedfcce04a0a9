#!/usr/bin/env bash
# Usage: create-genesis.sh ADMIN_DIRECTORY DOMAIN MEMBER_FILE... [GENESIS_FLAG...]
# Creates admin.key and a signed genesis.pem in ADMIN_DIRECTORY.
set -euo pipefail
# shellcheck source-path=SCRIPTDIR source=common.sh
. "$(dirname "$0")/common.sh"
require_arguments 3 $#
admin_directory=$1 domain=$2
shift 2

mkdir -p "$admin_directory"
septet key generate "$admin_directory/admin.key"
septet genesis create --domain "$domain" --admin "$admin_directory/admin.pub" --out "$admin_directory/genesis.pem" "$@"
septet genesis sign "$admin_directory/genesis.pem" --admin-key "$admin_directory/admin.key"
