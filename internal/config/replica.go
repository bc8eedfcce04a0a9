package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/lomafreight/septet/schema"
)

// Replica is the content of replica.toml.
type Replica struct {
	// Name is the replica's member name.
	Name        string `toml:"name"`
	GenesisFile string `toml:"genesis_file"`
	// KeyDirectory holds the signing key and the shares. It is never backed up.
	KeyDirectory  string `toml:"key_directory"`
	DataDirectory string `toml:"data_directory"`
	// Listen is the TLS listener for peers and clients.
	Listen string `toml:"listen"`
	// LogListen is the HTTP listener for the tlog-tiles read API.
	LogListen string `toml:"log_listen"`
	// StatusListen is the HTTP listener for the status page, metrics and health endpoints.
	StatusListen string `toml:"status_listen"`
	// PIDFile, unless empty, receives the process ID.
	PIDFile string `toml:"pid_file,omitempty"`
	// PeerHints maps member names to addresses to try besides the logged ones. They are untrusted.
	PeerHints map[string]string `toml:"peer_hints,omitempty"`
}

// DefaultReplica returns the settings that apply to the keys that a file omits.
func DefaultReplica() Replica {
	return Replica{
		GenesisFile: "genesis.pem", KeyDirectory: "keys", DataDirectory: "data",
		Listen: ":7700", LogListen: "127.0.0.1:7701", StatusListen: "127.0.0.1:7702",
	}
}

// IsReplicaFile reports whether path is TOML with a key that only a replica.toml has.
func IsReplicaFile(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false // a pipe cannot be read again by the loader
	}
	var keys map[string]any
	text, err := ReadText(path)
	return err == nil && toml.Unmarshal([]byte(text), &keys) == nil && cmp.Or(keys["name"], keys["key_directory"], keys["listen"]) != nil
}

// LoadReplica reads a replica.toml. The paths in the result are absolute.
func LoadReplica(path string) (*Replica, error) {
	replica := DefaultReplica()
	file, err := decodeDocument(path, &replica)
	if err != nil {
		return nil, err
	}
	file.checkLabel("name", "member name", &replica.Name)
	file.require("genesis_file", replica.GenesisFile != "")
	file.require("key_directory", replica.KeyDirectory != "")
	file.require("data_directory", replica.DataDirectory != "")
	file.checkListenAddress("listen", replica.Listen)
	file.checkListenAddress("log_listen", replica.LogListen)
	file.checkListenAddress("status_listen", replica.StatusListen)
	hints := map[string]string{}
	for name, address := range replica.PeerHints {
		key := "peer_hints." + NormalizeName(name)
		file.checkLabel(key, "member name", &name)
		file.checkAddress(key, &address)
		hints[name] = address
	}
	replica.PeerHints = hints
	if err := resolvePaths(path, &replica.GenesisFile, &replica.KeyDirectory, &replica.DataDirectory, &replica.PIDFile); err != nil {
		return nil, err
	}
	// Operators erase and restore a data directory, and either would destroy the keys.
	if relative, err := filepath.Rel(replica.DataDirectory, replica.KeyDirectory); err == nil && replica.KeyDirectory != "" && filepath.IsLocal(relative) {
		file.recordError("key_directory", fmt.Errorf("key_directory %s is within data_directory %s, expected a separate directory", replica.KeyDirectory, replica.DataDirectory))
	}
	if err := file.joinErrors(); err != nil {
		return nil, err
	}
	return &replica, nil
}

// Encode returns the settings as TOML.
func (r *Replica) Encode() ([]byte, error) {
	return encodeDocument("Settings of one Septet replica. Paths are relative to this file.", r)
}

// memberFile is the public description of a replica, from which admins build a membership.
type memberFile struct {
	Name       string           `toml:"name"`
	SigningKey schema.PublicKey `toml:"signing_key"`
	Datacenter string           `toml:"datacenter"`
	Address    string           `toml:"address"`
}

// LoadMember reads a member description. The ID of the result is zero.
func LoadMember(path string) (schema.Member, error) {
	var member memberFile
	file, err := decodeDocument(path, &member)
	if err != nil {
		return schema.Member{}, err
	}
	file.checkLabel("name", "member name", &member.Name)
	file.checkLabel("datacenter", "datacenter", &member.Datacenter)
	file.checkAddress("address", &member.Address)
	if file.require("signing_key", member.SigningKey != schema.PublicKey{}) {
		file.recordError("signing_key", member.SigningKey.Validate())
	}
	return schema.Member{Name: member.Name, SigningKey: member.SigningKey, Datacenter: member.Datacenter, Address: member.Address}, file.joinErrors()
}

// EncodeMember returns a member description as TOML.
func EncodeMember(member schema.Member) ([]byte, error) {
	return encodeDocument("Public description of one Septet replica. It holds no secret.",
		memberFile{member.Name, member.SigningKey, member.Datacenter, member.Address})
}
