package sites

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/chaos"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
)

// The faults that are not behaviours of the packages liar and relayliar.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
	// FaultCutLink drops all packets between the sites of the two faulty replicas.
	FaultCutLink = "cut-link"
)

// ReplicaCommand is the command of septet-fleet that runs a correct replica with the Dialer of LoadDialer.
const ReplicaCommand = "site-replica"

const (
	// A replica's name follows behaviourPrefix and accomplicePrefix.
	behaviourPrefix, accomplicePrefix, relayBehaviourFile = "behaviour-", "accomplices-", "relay-behaviour"
	// startTimeout bounds the cluster's first boot.
	startTimeout = 2 * time.Minute
)

var (
	// Datacenters names the sites.
	Datacenters = []string{"dc1", "dc2", "dc3"}
	siteSizes   = []int{3, 2, 2}
	// ReplicaDatacenters holds the site of r1, r2 and so on.
	ReplicaDatacenters = (&devcluster.Options{SiteSizes: siteSizes}).ListDatacenters()
)

// ClusterOptions describe a Cluster.
type ClusterOptions struct {
	// Executable is the path of septet-fleet, and Directory is an empty directory.
	Executable, Directory string
	BasePort              int
	RoundTrip             time.Duration
	// MegabytesPerSecond, unless 0, limits what each replica sends on all its connections together.
	MegabytesPerSecond float64
	RelayCount         int
	HasRSARoot         bool
	// Faults is one of the Fault constants or behaviours of package liar. It applies to the members named in FaultyReplicas.
	Faults, FaultyReplicas []string
	// RotatesFaults starts every replica as a liar if Faults has behaviours, since RotateFaults can select any.
	RotatesFaults bool
	// RelayFaults is FaultKill, FaultPause or behaviours of package relayliar. It applies to the last FaultyRelayCount relays.
	RelayFaults      []string
	FaultyRelayCount int
}

func stopsProcesses(faults []string) bool {
	return len(faults) == 1 && (faults[0] == FaultKill || faults[0] == FaultPause)
}

func (o *ClusterOptions) cutsLink() bool { return slices.Equal(o.Faults, []string{FaultCutLink}) }

func (o *ClusterOptions) hasLiars() bool {
	return len(o.Faults) > 0 && !stopsProcesses(o.Faults) && !o.cutsLink()
}

func (o *ClusterOptions) hasLyingRelays() bool {
	return len(o.RelayFaults) > 0 && !stopsProcesses(o.RelayFaults)
}

func (o *ClusterOptions) shapesTraffic() bool { return o.MegabytesPerSecond > 0 || o.cutsLink() }

// listFaultyDatacenters returns the distinct datacenters of FaultyReplicas.
func (o *ClusterOptions) listFaultyDatacenters() (listed []string) {
	for _, name := range o.FaultyReplicas {
		listed = append(listed, ReplicaDatacenters[devcluster.ReplicaNumber(name)-1])
	}
	slices.Sort(listed)
	return slices.Compact(listed)
}

func (o *ClusterOptions) listFaultyRelays() (numbers []int) {
	for number := max(0, o.RelayCount-o.FaultyRelayCount) + 1; number <= o.RelayCount && len(o.RelayFaults) > 0; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

// Validate checks the faults and the network.
func (o *ClusterOptions) Validate() (err error) {
	for _, name := range o.FaultyReplicas {
		if number := devcluster.ReplicaNumber(name); number < 1 || number > devcluster.ReplicaCount || name != devcluster.ReplicaName(number) {
			return fmt.Errorf("faulty replica is %q, expected r1 to r%d", name, devcluster.ReplicaCount)
		}
	}
	switch {
	case o.RoundTrip < 0:
		return fmt.Errorf("round trip is %v, expected 0 or more", o.RoundTrip)
	case o.MegabytesPerSecond < 0:
		return fmt.Errorf("bandwidth is %v MB/s, expected 0 or more", o.MegabytesPerSecond)
	case o.FaultyRelayCount < 0:
		return fmt.Errorf("number of faulty relays is %d, expected 0 or more", o.FaultyRelayCount)
	case o.cutsLink() && len(o.listFaultyDatacenters()) != 2:
		return fmt.Errorf("faulty replicas are %v, expected one at each end of the cut link, such as r1,r4", o.FaultyReplicas)
	}
	if o.hasLiars() {
		err = liar.Plan{Behaviours: o.Faults}.Validate()
	}
	if o.hasLyingRelays() {
		err = errors.Join(err, relayliar.ValidateBehaviours(o.RelayFaults))
	}
	return err
}

// A Cluster is seven replicas and any relays in three emulated sites.
type Cluster struct {
	*devcluster.Cluster
	options ClusterOptions
}

// EnterNamespace executes the program again in a new network namespace, if the options limit bandwidth or cut a link. So it
// must precede every step that cannot be repeated.
func (o *ClusterOptions) EnterNamespace(ctx context.Context) error {
	if err := o.Validate(); err != nil || !o.shapesTraffic() {
		return err
	}
	return enterNamespace(ctx)
}

// StartCluster returns a serving Cluster, which the caller closes. It must follow EnterNamespace.
func StartCluster(ctx context.Context, options ClusterOptions) (_ *Cluster, err error) {
	septetPath := filepath.Join(options.Directory, "bin", chaos.SeptetProgram)
	if err := errors.Join(os.Mkdir(filepath.Dir(septetPath), 0o755), os.Symlink(options.Executable, septetPath)); err != nil {
		return nil, err
	}
	c := &Cluster{options: options}
	c.Cluster, err = devcluster.Open(ctx, devcluster.Options{
		Executable: septetPath, Directory: options.Directory, BasePort: options.BasePort, CertificateLifetime: 6 * time.Hour,
		SiteSizes: siteSizes, GetReplicaCommand: c.getReplicaCommand, RelayCount: options.RelayCount, GetRelayCommand: c.getRelayCommand,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err = c.Start(ctx); err == nil && options.HasRSARoot {
		err = c.CreateRSARoot(ctx, io.Discard)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// ListSettings returns the NAME=value pairs that put a process of hosts in datacenter.
func (c *Cluster) ListSettings(datacenter string) []string { return c.listSettings(datacenter, 0) }

// listSettings takes the replicaNumber 0 for a relay or hosts.
func (c *Cluster) listSettings(datacenter string, replicaNumber int) []string {
	var remoteAddresses []string
	for _, member := range c.Genesis.Members {
		if member.Datacenter != datacenter {
			remoteAddresses = append(remoteAddresses, member.Address)
		}
	}
	for number := 1; number <= c.RelayCount; number++ {
		if c.GetRelayDatacenter(number) != datacenter {
			remoteAddresses = append(remoteAddresses, c.RelayAddress(number))
		}
	}
	setting := FormatDelaySetting(c.options.RoundTrip, remoteAddresses)
	if !c.options.shapesTraffic() {
		return []string{setting}
	}
	return []string{setting, sourceVariable + "=" + getSourcePrefix(datacenter, replicaNumber)}
}

func (c *Cluster) getReplicaCommand(number int, _ []string) []string {
	return slices.Concat([]string{"env"}, c.listSettings(ReplicaDatacenters[number-1], number), c.options.GetReplicaCommand(devcluster.ReplicaName(number), 0))
}

func (c *Cluster) getRelayCommand(number int, command []string) []string {
	return slices.Concat([]string{"env"}, c.listSettings(c.GetRelayDatacenter(number), 0), c.options.GetRelayCommand(number, command[2:]...))
}

// InjectFaults starts the faults of the options.
func (c *Cluster) InjectFaults(ctx context.Context) error {
	err := c.options.InjectProcessFaults(c.Replica, c.Relay)
	if c.options.cutsLink() {
		return errors.Join(err, runBatch(ctx, "tc", listCutCommands(c.Genesis.Members, [2]string(c.options.listFaultyDatacenters()))))
	}
	return err
}

// GetReplicaCommand returns the command of the correct or lying replica in the subdirectory name. It adds clockOffset to its wall clock.
func (o *ClusterOptions) GetReplicaCommand(name string, clockOffset time.Duration) []string {
	configPath := filepath.Join(o.Directory, name, "replica.toml")
	liarCommand := []string{o.Executable, "liar", "--config", configPath, "--clock-offset", clockOffset.String()}
	switch {
	case o.hasLiars() && (o.RotatesFaults || slices.Contains(o.FaultyReplicas, name)):
		return append(liarCommand,
			"--behaviour-file", filepath.Join(o.Directory, behaviourPrefix+name), "--accomplice-file", filepath.Join(o.Directory, accomplicePrefix+name))
	case clockOffset != 0:
		return liarCommand
	default:
		return []string{o.Executable, ReplicaCommand, configPath}
	}
}

// GetRelayCommand returns the command of a correct or lying relay, with the flags of `septet relay`.
func (o *ClusterOptions) GetRelayCommand(number int, flags ...string) []string {
	command := append([]string{o.Executable, relayliar.Command}, flags...)
	if o.hasLyingRelays() && slices.Contains(o.listFaultyRelays(), number) {
		command = append(command, "--behaviour-file", filepath.Join(o.Directory, relayBehaviourFile))
	}
	return command
}

// InjectProcessFaults starts every fault but FaultCutLink. The functions take a number from 1, and return nil for a process of another machine.
func (o *ClusterOptions) InjectProcessFaults(getReplica, getRelay func(number int) *devcluster.Process) error {
	var relays []*devcluster.Process
	for _, number := range o.listFaultyRelays() {
		relays = append(relays, getRelay(number))
	}
	err := injectFault(o.RelayFaults, relays, filepath.Join(o.Directory, relayBehaviourFile))
	if o.cutsLink() {
		return err
	}
	for _, name := range o.FaultyReplicas {
		if o.hasLiars() {
			accomplices := slices.DeleteFunc(slices.Clone(o.FaultyReplicas), func(other string) bool { return other == name })
			err = errors.Join(err, writeList(filepath.Join(o.Directory, accomplicePrefix+name), accomplices))
		}
		replica := getReplica(devcluster.ReplicaNumber(name))
		err = errors.Join(err, injectFault(o.Faults, []*devcluster.Process{replica}, filepath.Join(o.Directory, behaviourPrefix+name)))
	}
	return err
}

var replicaNamePattern = regexp.MustCompile(`\br[0-9]\b`)

// RotateFaults returns a copy in which the names in FaultyReplicas and in the rules of Faults count from leader: it replaces r1, and its successor r2.
func (o *ClusterOptions) RotateFaults(leader string) *ClusterOptions {
	rotateNames := func(texts []string) (rotated []string) {
		for _, text := range texts {
			rotated = append(rotated, replicaNamePattern.ReplaceAllStringFunc(text, func(name string) string {
				return devcluster.ReplicaName((devcluster.ReplicaNumber(name)+devcluster.ReplicaNumber(leader)-2)%devcluster.ReplicaCount + 1)
			}))
		}
		return rotated
	}
	rotated := *o
	rotated.Faults, rotated.FaultyReplicas = rotateNames(o.Faults), rotateNames(o.FaultyReplicas)
	return &rotated
}

func writeList(path string, items []string) error {
	return disk.WritePath(path, []byte(strings.Join(items, ",")), 0o644)
}

func injectFault(faults []string, processes []*devcluster.Process, behaviourPath string) error {
	if !stopsProcesses(faults) {
		return writeList(behaviourPath, faults)
	}
	for _, process := range processes {
		switch {
		case process == nil:
		case faults[0] == FaultKill:
			process.Kill()
		default:
			process.Pause()
		}
	}
	return nil
}

// StopLies makes the lying replicas and relays honest.
func (o *ClusterOptions) StopLies() error {
	err := os.RemoveAll(filepath.Join(o.Directory, relayBehaviourFile))
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		err = errors.Join(err, os.RemoveAll(filepath.Join(o.Directory, behaviourPrefix+devcluster.ReplicaName(number))))
	}
	return err
}
