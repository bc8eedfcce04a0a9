// Package clientconfig turns a host's configuration file into the settings of a client.
package clientconfig

import (
	"crypto/ed25519"
	"path/filepath"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
)

// Build returns the settings of a client that authenticates with key, which may be nil.
func Build(host *config.Host, key ed25519.PrivateKey) blocking.Config {
	return blocking.Config{
		GenesisHash: host.GenesisHash, Replicas: host.Replicas, Relays: host.Relays, HostKey: key, Datacenter: host.Datacenter,
		StateFile: filepath.Join(host.StateDirectory, "chain-"+host.GenesisHash.String()[:16]),
	}
}
