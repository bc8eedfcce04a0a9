#!/usr/bin/env bash
# Writes the keys and certificates of the control plane to the working directory, and a kubeconfig for the admin and for each node.
set -euo pipefail
new_key=(-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2)

# issue_certificate NAME SUBJECT
issue_certificate() {
	openssl req -x509 -CA ca.pem -CAkey ca.key "${new_key[@]}" -subj "$2" -keyout "$1.key" -out "$1.pem" \
		-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1,IP:10.99.0.1,IP:10.96.0.1
	cat >"$1.kubeconfig" <<-END
		{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		 "clusters": [{"name": "test", "cluster": {"server": "https://10.99.0.1:6443", "certificate-authority": "$PWD/ca.pem"}}],
		 "users": [{"name": "test", "user": {"client-certificate": "$PWD/$1.pem", "client-key": "$PWD/$1.key"}}],
		 "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}
	END
}

openssl req -x509 "${new_key[@]}" -subj /CN=kubernetes-ca -keyout ca.key -out ca.pem
openssl ecparam -name prime256v1 -genkey -noout -out service-account.key
issue_certificate admin /O=system:masters/CN=admin
issue_certificate node1 /O=system:nodes/CN=system:node:node1
issue_certificate node2 /O=system:nodes/CN=system:node:node2
