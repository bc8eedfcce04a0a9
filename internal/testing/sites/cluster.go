package sites

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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
	behaviourFile, relayBehaviourFile = "behaviour", "relay-behaviour"
	// startTimeout bounds the cluster's first boot.
	startTimeout = 2 * time.Minute
)

var (
	// Datacenters names the sites.
	Datacenters        = []string{"dc1", "dc2", "dc3"}
	siteSizes          = []int{3, 2, 2}
	replicaDatacenters = (&devcluster.Options{SiteSizes: siteSizes}).ListDatacenters()
)

// ClusterOptions describe a Cluster.
type ClusterOptions struct {
	// Executable is the path of septet-fleet, and Directory is an empty directory.
	Executable, Directory string
	BasePort              int
	// CertificateLifetime is 6 hours if it is 0.
	CertificateLifetime time.Duration
	RoundTrip           time.Duration
	// MegabytesPerSecond, unless 0, limits what each replica sends on all its connections together.
	MegabytesPerSecond float64
	RelayCount         int
	HasRSARoot         bool
	// Faults is one of the Fault constants or behaviours of package liar. It applies to the members named in FaultyReplicas.
	Faults, FaultyReplicas []string
	// RelayFaults is FaultKill, FaultPause or behaviours of package relayliar. It applies to the last FaultyRelayCount relays.
	RelayFaults      []string
	FaultyRelayCount int
	// GetCommandPrefix, unless nil, returns the arguments of env that precede the command of the replica or relay with name.
	GetCommandPrefix func(name string) []string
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
		listed = append(listed, replicaDatacenters[devcluster.ReplicaNumber(name)-1])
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

func (o *ClusterOptions) validate() (err error) {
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
	// ClockOffset is added to the wall clock of each replica that starts afterwards.
	ClockOffset time.Duration

	options ClusterOptions
}

// StartCluster returns a serving Cluster, which the caller closes. To limit bandwidth or cut a link, it first
// executes the program again in a new network namespace.
func StartCluster(ctx context.Context, options ClusterOptions) (_ *Cluster, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.shapesTraffic() {
		if err := enterNamespace(ctx, options.Executable); err != nil {
			return nil, err
		}
	}
	septetPath := filepath.Join(options.Directory, "bin", chaos.SeptetProgram)
	if err := errors.Join(os.Mkdir(filepath.Dir(septetPath), 0o755), os.Symlink(options.Executable, septetPath)); err != nil {
		return nil, err
	}
	c := &Cluster{options: options}
	c.Cluster, err = devcluster.Open(ctx, devcluster.Options{
		Executable: septetPath, Directory: options.Directory, BasePort: options.BasePort, CertificateLifetime: cmp.Or(options.CertificateLifetime, 6*time.Hour),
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
	setting := delayVariable + "=" + (c.options.RoundTrip / 2).String()
	for _, member := range c.Genesis.Members {
		if member.Datacenter != datacenter {
			setting += " " + member.Address
		}
	}
	for number := 1; number <= c.RelayCount; number++ {
		if c.GetRelayDatacenter(number) != datacenter {
			setting += " " + c.RelayAddress(number)
		}
	}
	if !c.options.shapesTraffic() {
		return []string{setting}
	}
	return []string{setting, sourceVariable + "=" + getSourcePrefix(datacenter, replicaNumber)}
}

func (c *Cluster) wrapCommand(name string, settings []string, arguments ...string) []string {
	if c.options.GetCommandPrefix != nil {
		settings = append(settings, c.options.GetCommandPrefix(name)...)
	}
	return slices.Concat([]string{"env"}, settings, []string{c.options.Executable}, arguments)
}

// getReplicaCommand returns the command of a correct or lying replica with the delays of its site.
func (c *Cluster) getReplicaCommand(number int, _ []string) []string {
	name := devcluster.ReplicaName(number)
	settings, configPath := c.listSettings(replicaDatacenters[number-1], number), c.Path(name, "replica.toml")
	liarArguments := []string{"liar", "--config", configPath, "--clock-offset", c.ClockOffset.String()}
	switch {
	case c.options.hasLiars() && slices.Contains(c.options.FaultyReplicas, name):
		accomplices := slices.DeleteFunc(slices.Clone(c.options.FaultyReplicas), func(other string) bool { return other == name })
		return c.wrapCommand(name, settings, append(liarArguments, "--behaviour-file", c.Path(behaviourFile), "--accomplice", strings.Join(accomplices, ","))...)
	case c.ClockOffset != 0:
		return c.wrapCommand(name, settings, liarArguments...)
	default:
		return c.wrapCommand(name, settings, ReplicaCommand, configPath)
	}
}

// getRelayCommand returns the command of a correct or lying relay with the delays of its site.
func (c *Cluster) getRelayCommand(number int, command []string) []string {
	arguments := append([]string{relayliar.Command}, command[2:]...)
	if c.options.hasLyingRelays() && slices.Contains(c.options.listFaultyRelays(), number) {
		arguments = append(arguments, "--behaviour-file", c.Path(relayBehaviourFile))
	}
	return c.wrapCommand(devcluster.RelayName(number), c.listSettings(c.GetRelayDatacenter(number), 0), arguments...)
}

// InjectFaults starts the faults of the options.
func (c *Cluster) InjectFaults(ctx context.Context) error {
	var replicas, relays []*devcluster.Process
	for _, name := range c.options.FaultyReplicas {
		replicas = append(replicas, c.Replica(devcluster.ReplicaNumber(name)))
	}
	for _, number := range c.options.listFaultyRelays() {
		relays = append(relays, c.Relay(number))
	}
	err := injectFault(c.options.RelayFaults, relays, c.Path(relayBehaviourFile))
	if c.options.cutsLink() {
		return errors.Join(err, runBatch(ctx, "tc", listCutCommands(c.Genesis.Members, [2]string(c.options.listFaultyDatacenters()))))
	}
	return errors.Join(err, injectFault(c.options.Faults, replicas, c.Path(behaviourFile)))
}

func injectFault(faults []string, processes []*devcluster.Process, behaviourPath string) error {
	if !stopsProcesses(faults) {
		return disk.WritePath(behaviourPath, []byte(strings.Join(faults, ",")), 0o644)
	}
	for _, process := range processes {
		if faults[0] == FaultKill {
			process.Kill()
		} else {
			process.Pause()
		}
	}
	return nil
}

// RepairFaults makes the liars honest, resumes each paused replica and relay, and starts each that is not running. A cut link stays.
func (c *Cluster) RepairFaults() error {
	err := errors.Join(os.RemoveAll(c.Path(behaviourFile)), os.RemoveAll(c.Path(relayBehaviourFile)))
	repairAll := func(count int, getProcess func(int) *devcluster.Process, start func(int) (*devcluster.Process, error)) {
		for number := 1; number <= count && err == nil; number++ {
			if process := getProcess(number); process.Running() {
				process.Resume()
			} else {
				_, err = start(number)
			}
		}
	}
	repairAll(devcluster.ReplicaCount, c.Replica, c.StartReplica)
	repairAll(c.RelayCount, c.Relay, c.StartRelay)
	return err
}
