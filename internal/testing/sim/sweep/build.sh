#!/usr/bin/env bash
# Builds the sweep command, or the command $2 beside it, at $1 with a memoized crypto/ed25519. Seven replicas in one process verify
# every signature up to seven times, and this build does so at most once. Results are the same, so
# any failure also reproduces without it.
set -euo pipefail
output=$(realpath "${1:?usage: build.sh OUTPUT [COMMAND]}")
cd "$(dirname "$0")"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

original=$(go env GOROOT)/src/crypto/ed25519/ed25519.go
sed -e 's/^func Verify(/func verifyUncached(/' -e 's/^func Sign(/func signUncached(/' -e 's/^import (/&\n\t"sync"/' "$original" >"$directory/ed25519.go"
cat >>"$directory/ed25519.go" <<'GO'

var (
	validMutex sync.Mutex
	validSet   = map[string]bool{}
)

func encodeItem(publicKey, message, signature []byte) string {
	return string(publicKey) + string(signature) + string(message)
}

func recordValid(item string) {
	validMutex.Lock()
	defer validMutex.Unlock()
	if len(validSet) >= 1<<17 {
		clear(validSet)
	}
	validSet[item] = true
}

func Sign(privateKey PrivateKey, message []byte) []byte {
	signature := signUncached(privateKey, message)
	recordValid(encodeItem(privateKey[SeedSize:], message, signature))
	return signature
}

func Verify(publicKey PublicKey, message, signature []byte) bool {
	item := encodeItem(publicKey, message, signature)
	validMutex.Lock()
	isValid := validSet[item] && len(publicKey) == PublicKeySize && len(signature) == SignatureSize
	validMutex.Unlock()
	if !isValid && verifyUncached(publicKey, message, signature) {
		recordValid(item)
		return true
	}
	return isValid
}
GO
printf '{"Replace": {"%s": "%s"}}' "$original" "$directory/ed25519.go" >"$directory/overlay.json"
CGO_ENABLED=0 go build -overlay "$directory/overlay.json" -o "$output" "../${2:-sweep}"
