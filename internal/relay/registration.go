package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/schema"
)

const (
	registrationCheckInterval = 250 * time.Millisecond
	// registrationTimeout bounds one attempt, and is the least time between the starts of two.
	registrationTimeout = 5 * time.Second
	// leaseRenewalCount is the number of renewals in one lifetime of a lease.
	leaseRenewalCount = 3
)

var errNotGranted = errors.New("the host's group is not granted service " + schema.RelayGrant)

// A registration keeps a granted relay's endpoint in the log, where hosts discover it. The client's heartbeats remove that of a killed relay.
type registration struct {
	client *blocking.Client
	logger *slog.Logger
	// advertised may have the unspecified IP address.
	advertised netip.AddrPort
	// findAddress reads the mirror. It returns "" for an absent name, and an error unless the mirror is fresh.
	findAddress func(schema.InstanceName) (string, error)
	// isListed says whether the mirror had the endpoint when it was last fresh.
	isListed atomic.Bool

	// name and address are those of the last request, and renewAt is zero until one has committed.
	name    schema.InstanceName
	address string
	renewAt time.Time
}

// leaseTerms are what a replica says about the host's endpoint as a relay. Without the grant, name is zero.
type leaseTerms struct {
	name     schema.InstanceName
	lifetime time.Duration
}

// maintainEndpoint registers the endpoint whenever it is missing or due, and withdraws it once ctx is done.
func (r *registration) maintainEndpoint(ctx context.Context) {
	ticker := time.NewTicker(registrationCheckInterval)
	defer ticker.Stop()
	var attemptedAt time.Time
	var lastErr error
	for {
		select {
		case <-ctx.Done():
			r.withdrawEndpoint(context.WithoutCancel(ctx))
			return
		case <-ticker.C:
		}
		address, err := r.findAddress(r.name)
		if err != nil {
			continue
		}
		r.isListed.Store(address != "" && address == r.address)
		if time.Since(attemptedAt) < registrationTimeout || r.isListed.Load() && time.Now().Before(r.renewAt) {
			continue
		}
		attemptedAt = time.Now()
		err = r.registerEndpoint(ctx)
		if err == nil && !r.isListed.Load() {
			r.logger.Info("relay registered", "name", r.name, "address", r.address)
		} else if err != nil && ctx.Err() == nil && (lastErr == nil || err.Error() != lastErr.Error()) {
			r.logger.Warn("cannot register the relay for discovery", "error", err)
		}
		lastErr = err
	}
}

func (r *registration) registerEndpoint(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	statuses, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	terms, member, err := findAgreedTerms(statuses, r.client.Chain().Latest().MaxFaulty())
	if err != nil {
		return err
	}
	address, err := completeAddress(ctx, r.advertised, member.Address)
	if err != nil {
		return err
	}
	r.name, r.address = terms.name, address.String()
	_, err = r.client.ChangeInstance(ctx, &schema.Register{Name: r.name, Address: r.address})
	if err == nil {
		r.renewAt = time.Now().Add(terms.lifetime / leaseRenewalCount)
	}
	return err
}

func (r *registration) withdrawEndpoint(ctx context.Context) {
	if r.address == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	_, err := r.client.ChangeInstance(ctx, &schema.Deregister{Name: r.name})
	if err != nil {
		r.logger.Warn("cannot withdraw the relay's endpoint", "name", r.name, "error", err)
	}
}

// findAgreedTerms returns the terms that more than maxFaulty members report, and one of those members.
func findAgreedTerms(statuses []read.MemberStatus, maxFaulty int) (leaseTerms, *schema.Member, error) {
	counts := map[leaseTerms]int{}
	for _, reply := range statuses {
		if reply.Status == nil {
			continue
		}
		terms := leaseTerms{reply.Status.RelayName, reply.Status.Parameters.CertificateLifetime}
		counts[terms]++
		if counts[terms] <= maxFaulty {
			continue
		}
		if terms.name == (schema.InstanceName{}) {
			return terms, nil, errNotGranted
		}
		return terms, &reply.Member, nil
	}
	return leaseTerms{}, nil, fmt.Errorf("fewer than %d replicas agree on the host's grant", maxFaulty+1)
}

// completeAddress replaces an unspecified IP address with the source address of the route to a replica. It sends no packet there.
func completeAddress(ctx context.Context, address netip.AddrPort, replicaAddress string) (netip.AddrPort, error) {
	ip := address.Addr().Unmap()
	if ip.IsUnspecified() {
		socket, err := new(net.Dialer).DialContext(ctx, "udp", replicaAddress)
		if err != nil {
			return address, fmt.Errorf("find the host's IP address, which --advertise can set: %w", err)
		}
		defer socket.Close()
		ip = netip.MustParseAddrPort(socket.LocalAddr().String()).Addr()
	}
	return netip.AddrPortFrom(ip, address.Port()), nil
}
