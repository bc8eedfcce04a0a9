package doctor

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// CheckReplica checks the replica whose settings are at path. It need not be running.
func CheckReplica(ctx context.Context, path string, settings *config.Replica) *Report {
	r := new(Report)
	genesis := r.checkGenesisFile(settings)
	r.checkReplicaModes(path, settings)
	r.checkReplicaDisks(settings)
	end := r.beginCheck("listeners")
	r.checkUnauthenticatedListener("log_listen", settings.LogListen)
	r.checkUnauthenticatedListener("status_listen", settings.StatusListen)
	end("those without authentication are on loopback")
	if genesis == nil {
		return r
	}
	cluster, err := NewReplicaClient(settings, genesis)
	if err != nil {
		r.fail(err.Error(), "Correct the addresses in %s.", path)
		return r
	}
	defer cluster.Close()
	r.checkIdentity(settings, r.checkCluster(ctx, cluster))
	return r
}

// NewReplicaClient returns an anonymous client that trusts the replica's genesis.
func NewReplicaClient(settings *config.Replica, genesis *schema.Genesis) (*blocking.Client, error) {
	chain, err := verify.NewChain(genesis, genesis.Hash())
	if err != nil {
		return nil, err
	}
	// Every member of the genesis may have moved, so these addresses come in addition to theirs.
	addresses := slices.Sorted(maps.Values(settings.PeerHints))
	if keys, err := keystore.Open(disk.Directory(settings.KeyDirectory), nil); err == nil {
		addresses = append(addresses, keys.PeerAddresses...)
	}
	return blocking.New(blocking.Config{GenesisHash: genesis.Hash(), Chain: chain, Replicas: append(addresses, getDialAddress(settings.Listen))})
}

// checkGenesisFile returns nil unless the genesis is valid.
func (r *Report) checkGenesisFile(settings *config.Replica) *schema.Genesis {
	end := r.beginCheck("genesis")
	signed, err := config.LoadGenesis(settings.GenesisFile)
	if err == nil {
		err = verify.CheckGenesis(signed)
	}
	if err != nil {
		r.fail(err.Error(), "Copy the genesis that the admins signed to %s. The cluster checks did not run.", settings.GenesisFile)
		return nil
	}
	genesis := &signed.Genesis
	if _, err := ledger.CheckGenesisBinding(disk.Directory(settings.DataDirectory), genesis.Hash()); err != nil {
		r.fail(err.Error(), "Check genesis_file and data_directory, and run `septet doctor` as the user that runs the replica.")
	}
	if err := ledger.CheckRestoreComplete(disk.Directory(settings.DataDirectory)); err != nil {
		r.fail(err.Error(), "The replica does not start until a restore into %s has succeeded.", settings.DataDirectory)
	}
	end("%s is approved by its admins, with hash %s", genesis.Domain, genesis.Hash())
	return genesis
}

func (r *Report) checkReplicaModes(path string, settings *config.Replica) {
	defer r.beginCheck("file modes")("only their owner can read the keys, and no file is writable by all")
	r.checkSecret(settings.KeyDirectory)
	keyFiles, _ := os.ReadDir(settings.KeyDirectory) // checkIdentity reports the failure
	for _, file := range keyFiles {
		keyPath := filepath.Join(settings.KeyDirectory, file.Name())
		if info := r.stat(keyPath); info != nil && info.Mode().IsRegular() {
			r.checkSecret(keyPath)
		}
	}
	for _, protected := range []string{path, filepath.Dir(path), settings.GenesisFile, settings.DataDirectory} {
		r.checkProtected(protected)
	}
	r.checkOwners(getOwner, settings.KeyDirectory, settings.DataDirectory)
}

func (r *Report) checkReplicaDisks(settings *config.Replica) {
	end := r.beginCheck("disks")
	if directory, _ := r.checkDisk(settings.KeyDirectory, smallLowSpace); directory != "" && isInMemory(directory) {
		r.warn(directory+" is in memory, and a reboot erases the keys", "Move it to a local disk.")
	}
	if directory, freeBytes := r.checkDisk(settings.DataDirectory, replicaLowSpace); directory != "" {
		syncTime := r.checkDurability(directory)
		end("%s has %s free, and fsync takes %v", directory, formatBytes(freeBytes), syncTime.Round(10*time.Microsecond))
	}
}

// checkIdentity compares the keys and the settings with the membership. Observation may be nil.
func (r *Report) checkIdentity(settings *config.Replica, observation *Observation) {
	end := r.beginCheck("identity")
	keys, err := keystore.Open(disk.Directory(settings.KeyDirectory), nil)
	if err != nil {
		r.fail(err.Error(), "Run `septet doctor` as the user that runs the replica. %s", r.recommendChange("If the keys are lost, see runbooks/replace-member.md."))
		return
	}
	if observation == nil || observation.countAnswers() == 0 {
		end("the keys are readable; no member answered with the current membership")
		return
	}
	member := observation.Membership.ByKey(schema.PublicKeyOf(keys.Signing))
	if member == nil && keys.Next != nil {
		member = observation.Membership.ByKey(schema.PublicKeyOf(keys.Next))
	}
	switch {
	case member == nil:
		r.warn(fmt.Sprintf("no member of epoch %d has this replica's signing key %s", observation.Membership.Epoch, schema.PublicKeyOf(keys.Signing)),
			"%s", r.recommendChange("Unless a pending change adds it, send member.toml of a new replica to the admins; see runbooks/replace-member.md."))
	case member.Name != settings.Name:
		r.fail(fmt.Sprintf("name is %q, but the signing key is that of member %s", settings.Name, member.Name), "Correct name or key_directory.")
	case getPort(member.Address) != getPort(settings.Listen) || isLoopback(settings.Listen) && !isLoopback(member.Address):
		r.warn(fmt.Sprintf("listen is %q, but peers connect to %s", settings.Listen, member.Address),
			"Unless a proxy forwards that address, correct listen. %s", r.recommendChange("Or run `septet member set-address`."))
	}
	end("the signing key is that of member %s in epoch %d", settings.Name, observation.Membership.Epoch)
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}
