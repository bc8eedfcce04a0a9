package fleet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

const (
	maxInstanceCount = 16_000_000
	maxRunIDLength   = 32
	minRate, maxRate = 0.01, 1e9
)

// Options describe a storm. Counts and rates are those of all its shards together.
type Options struct {
	GenesisHash schema.Hash
	Replicas    []string
	// Relays, if any, serve the resolvers instead of those that the log lists.
	Relays []string
	// AdminKeys create the hosts' group and token. The host keys are derived from the first.
	AdminKeys []ed25519.PrivateKey

	InstanceCount, HostCount int
	// Rate is in requests a second. If it is 0, all requests start at once.
	Rate    float64
	KeyType string
	// Issuer, unless empty, signs the certificates.
	Issuer schema.IssuerKind
	// Timeout bounds each request, from its scheduled start.
	Timeout time.Duration
	// Datacenter is that of this shard's hosts. If empty, hosts are spread like the replicas.
	Datacenter string

	LookupRate float64
	// ResolverCount bounds the number of hosts that look up names.
	ResolverCount int
	// ServicesPerResolver is the number of services that each of those hosts depends on.
	ServicesPerResolver int
	// OverflowingHostCount of those hosts use more names than their caches hold, in addition to LookupRate.
	OverflowingHostCount int
	// MinDuration is the least time for which lookups run. They do not end before the shard's requests.
	MinDuration time.Duration
	// ResolverCommand, unless empty, is a program and its arguments that call RunResolvers.
	ResolverCommand []string

	// Hostile hosts misbehave while timing. They are further hosts, which shard 0 runs.
	Hostile HostileOptions

	Restart RestartOptions

	// RunID is part of every name. If empty, it is random.
	RunID string
	// Renew renews the instances of an earlier run with the same RunID and counts.
	Renew bool
	// Heartbeats sets blocking.Config.SendHeartbeats for every host.
	Heartbeats bool
	// ColdStart starts timing with no connections and no cached names on any host.
	ColdStart bool
	// This process runs the hosts whose number is ShardIndex modulo ShardCount.
	ShardIndex, ShardCount int
	// StartTime, unless zero, is when timing starts. Setup must be complete by then.
	StartTime time.Time
	// Dialer opens the connections to replicas and relays.
	Dialer transport.Dialer `json:"-"`
	// Progress gets a line for each step of the setup.
	Progress io.Writer `json:"-"`
	// CPUProfile, unless nil, gets a profile of the generator while timing.
	CPUProfile io.Writer `json:"-"`
}

func (o *Options) validate() error {
	isRate := func(rate float64) bool { return rate == 0 || (!math.IsNaN(rate) && rate >= minRate && rate <= maxRate) }
	switch {
	case len(o.AdminKeys) == 0:
		return errors.New("the configuration has no admin_keys, which a storm needs to enrol its hosts")
	case o.InstanceCount < 1 || o.InstanceCount > maxInstanceCount:
		return fmt.Errorf("--instances is %d, expected 1 to %d", o.InstanceCount, maxInstanceCount)
	case o.HostCount < 1 || o.HostCount > maxInstanceCount:
		return fmt.Errorf("--hosts is %d, expected 1 to %d", o.HostCount, maxInstanceCount)
	case !isRate(o.Rate) || !isRate(o.LookupRate):
		return fmt.Errorf("--rate is %v and --lookups-per-second is %v, expected 0 or %v to %v", o.Rate, o.LookupRate, minRate, maxRate)
	case o.Timeout <= 0:
		return fmt.Errorf("--timeout is %v, expected a positive duration", o.Timeout)
	case o.ResolverCount < 1:
		return fmt.Errorf("--resolvers is %d, expected at least 1", o.ResolverCount)
	case o.ServicesPerResolver < 1 || o.ServicesPerResolver > names.MaxSelectors:
		return fmt.Errorf("--services-per-resolver is %d, expected 1 to %d", o.ServicesPerResolver, names.MaxSelectors)
	case o.OverflowingHostCount < 0 || o.OverflowingHostCount > min(o.ResolverCount, o.HostCount):
		return fmt.Errorf("--overflowing-hosts is %d, expected 0 to %d", o.OverflowingHostCount, min(o.ResolverCount, o.HostCount))
	case o.OverflowingHostCount > 0 && o.InstanceCount < overflowingServiceCount*meanServiceSize:
		return fmt.Errorf("--instances is %d, expected at least %d with --overflowing-hosts", o.InstanceCount, overflowingServiceCount*meanServiceSize)
	case o.Restart.isEnabled() && (o.Renew || o.ColdStart):
		return errors.New("--restart-datacenter excludes --renew and --cold-start")
	case o.Restart.isEnabled() && o.Rate == 0 && o.MinDuration <= 0:
		return errors.New("--restart-datacenter needs --rate or --min-duration, which tell the other datacenters how long to look up names")
	case o.ShardCount < 1 || o.ShardCount > min(o.HostCount, o.InstanceCount):
		return fmt.Errorf("--shards is %d, expected 1 to %d", o.ShardCount, min(o.HostCount, o.InstanceCount))
	case o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount:
		return fmt.Errorf("--shard is %d, expected 0 to %d", o.ShardIndex, o.ShardCount-1)
	case o.RunID == "" && (o.Renew || o.ShardCount > 1):
		return errors.New("--renew and --shards need --run-id")
	case len(o.RunID) > maxRunIDLength:
		return fmt.Errorf("--run-id has %d characters, expected at most %d", len(o.RunID), maxRunIDLength)
	case o.RunID != "":
		return errors.Join(schema.ValidateLabel("--run-id", o.RunID), o.Hostile.validate(), o.Restart.validate())
	}
	return errors.Join(o.Hostile.validate(), o.Restart.validate())
}
