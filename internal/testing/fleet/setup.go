package fleet

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

const (
	// contactTimeout bounds the admin's requests, and enrollTimeout each host's.
	contactTimeout = 30 * time.Second
	enrollTimeout  = 2 * time.Minute
	// setupConcurrency bounds the hosts that enrol, or fill their caches, at once.
	setupConcurrency = 256
	// maxRSAKeyCount bounds the distinct RSA keys, each of which takes 50 ms or more to generate.
	maxRSAKeyCount   = 64
	spareDescriptors = 64
)

func (s *storm) setUp(ctx context.Context) error {
	if err := checkDescriptorLimit((s.HostCount + s.ShardCount - 1) / s.ShardCount); err != nil {
		return err
	}
	if err := s.generateLeafKeys(ctx); err != nil {
		return err
	}
	err := s.setUpHosts(ctx)
	if err == nil && s.Restart.isEnabled() {
		err = s.prepareRestart(ctx)
	}
	if err != nil || s.ShardIndex > 0 {
		return err
	}
	// The group is new in each run, so that a renewal's hostile hosts start with a full quota.
	s.hostileHosts, err = EnrollHostileHosts(ctx, s.getAdminConfig(), s.AdminKeys, "hostile-"+drawRunID(), s.Hostile)
	return err
}

func (s *storm) getAdminConfig() blocking.Config {
	return blocking.Config{GenesisHash: s.GenesisHash, Replicas: s.Replicas, HostKey: s.AdminKeys[0], DialContext: s.Dialer}
}

// setUpHosts creates this shard's hosts, and enrols them unless they renew.
func (s *storm) setUpHosts(ctx context.Context) error {
	admin, err := blocking.New(s.getAdminConfig())
	if err != nil {
		return err
	}
	defer admin.Close()
	token, err := s.createToken(ctx, admin)
	if err != nil {
		return err
	}
	members := admin.Chain().Latest().Members
	for number := s.ShardIndex; number < s.HostCount; number += s.ShardCount {
		h := &host{number: number, datacenter: s.Datacenter}
		if h.datacenter == "" {
			h.datacenter = members[number/s.ShardCount%len(members)].Datacenter
		}
		h.Client, err = s.newClient(h, admin)
		if err != nil {
			return err
		}
		s.hosts = append(s.hosts, h)
	}
	if s.Renew {
		return nil
	}
	fmt.Fprintf(s.Progress, "enrolling %d hosts\n", len(s.hosts))
	return RunConcurrently(ctx, len(s.hosts), setupConcurrency, func(ctx context.Context, i int) error {
		ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
		defer cancel()
		name := s.plan.getPrefix() + "h" + strconv.Itoa(s.hosts[i].number)
		if _, err := s.hosts[i].Enroll(ctx, token, name); err != nil {
			return fmt.Errorf("enrol host %s: %w", name, err)
		}
		if !s.ColdStart {
			return nil
		}
		if s.LookupRate > 0 && s.hosts[i].number < s.ResolverCount {
			// A host has discovered its relays before it restarts.
			err := cacheName(ctx, s.hosts[i].Client, blocking.Query{Service: nametrie.GetRelayService(s.hosts[i].datacenter), All: true})
			if err != nil {
				return fmt.Errorf("look up the relays of host %s: %w", name, err)
			}
		}
		s.hosts[i].Close()
		restarted, err := s.newClient(s.hosts[i], s.hosts[i].Client)
		if err == nil {
			s.hosts[i].Client = restarted
		}
		return err
	})
}

// newClient returns a client for h, which starts with the chain, the head and the relays of informed.
func (s *storm) newClient(h *host, informed *blocking.Client) (*blocking.Client, error) {
	return blocking.NewWithRelaysOf(blocking.Config{
		GenesisHash: s.GenesisHash, Replicas: s.Replicas, Relays: s.Relays, Chain: informed.Chain(), Head: informed.Head(),
		HostKey: s.deriveHostKey(h.number), Datacenter: h.datacenter, DialContext: h.newCountingDialer(s.Dialer),
		SendHeartbeats: s.Heartbeats,
	}, informed)
}

// createToken creates the shard's group and a token for it. For a renewal it only fetches the head.
func (s *storm) createToken(ctx context.Context, admin *blocking.Client) (*client.Token, error) {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	if _, err := admin.GetHead(ctx); err != nil || s.Renew {
		return nil, err
	}
	instancesPerHost := uint32((s.InstanceCount + s.HostCount - 1) / s.HostCount)
	group := &schema.SetGroup{Group: s.plan.getPrefix() + "g" + strconv.Itoa(s.ShardIndex), Grant: schema.Grant{
		Services: []string{s.plan.getPrefix() + "*"}, Networks: []string{endpointNetwork},
		MaxInstances: instancesPerHost, OperationsPerMinute: min(60*instancesPerHost, math.MaxInt32),
	}}
	if s.Issuer != "" {
		group.Grant.Issuers = []string{string(s.Issuer)}
	}
	return CreateGroupToken(ctx, admin, s.AdminKeys, s.HostCount, group)
}

// CreateGroupToken creates group, and a token with which hostCount hosts can join it.
func CreateGroupToken(ctx context.Context, admin *blocking.Client, adminKeys []ed25519.PrivateKey, hostCount int, group *schema.SetGroup) (*client.Token, error) {
	if _, err := admin.Execute(ctx, group, adminKeys[0], adminKeys[1:]...); err != nil {
		return nil, fmt.Errorf("create group %s: %w", group.Group, err)
	}
	token, err := admin.CreateToken(ctx, group.Group, time.Hour, uint32(hostCount), adminKeys[0], adminKeys[1:]...)
	if err != nil {
		return nil, fmt.Errorf("create a join token: %w", err)
	}
	return token, nil
}

// deriveHostKey returns a secret key that a later run with the same ID derives again.
func (s *storm) deriveHostKey(number int) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, s.AdminKeys[0].Seed())
	mac.Write(schema.SignedMessage("fleet-host-key", s.GenesisHash, fmt.Appendf(nil, "%s/%d", s.RunID, number)))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

func (s *storm) generateLeafKeys(ctx context.Context) error {
	keyCount := len(s.positions)
	if strings.HasPrefix(s.KeyType, "rsa") {
		keyCount = min(keyCount, maxRSAKeyCount)
	}
	fmt.Fprintf(s.Progress, "run %s: generating %d leaf keys\n", s.RunID, keyCount)
	s.leafKeys = make([]crypto.PublicKey, keyCount)
	return RunConcurrently(ctx, keyCount, runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
		key, err := client.GenerateKey(s.KeyType)
		if err == nil {
			s.leafKeys[i] = key.Public()
		}
		return err
	})
}

// checkDescriptorLimit refuses more hosts than this process can hold connections for.
func checkDescriptorLimit(hostCount int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the open file limit: %w", err)
	}
	if uint64(hostCount+spareDescriptors) > limit.Cur {
		return fmt.Errorf("%d hosts need a connection each, and the open file limit is %d: raise it or use --shards", hostCount, limit.Cur)
	}
	return nil
}

// RunConcurrently calls task for 0 to count-1, at most limit at a time, until one fails.
func RunConcurrently(ctx context.Context, count, limit int, task func(context.Context, int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < count && groupCtx.Err() == nil; i++ {
		group.Go(func() error { return task(groupCtx, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
