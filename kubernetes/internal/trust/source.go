// Package trust gives pods the cluster's roots and its CRL: in a ClusterTrustBundle, in ConfigMaps and over HTTP.
//
// Invariants:
//   - A process publishes nothing before a quorum has confirmed it, so no replica can make a new pod of the controller go
//     back to earlier roots or an earlier CRL.
//   - A CRL is served only within maxListAge of its confirmation. A ConfigMap gets any later one, from any pod.
//   - The RSA roots and their CRLs appear only under the names of objects.IssuerRSA.
package trust

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
)

// pollInterval is the time between two looks at the client's memory.
const pollInterval = 200 * time.Millisecond

// maxListAge is the time for which a pod serves a CRL that may have been replaced. A sync takes up to half of it.
const maxListAge = 2 * names.MaxStaleness

// rsaListTimeout bounds the wait for the first CRL of an RSA root. A server that checks CRLs rejects every certificate of a
// root that has none, but a root that cannot sign must not stop the revocations of the others.
const rsaListTimeout = 5 * time.Second

// ErrNotCurrent says why a pod serves no CRL.
var ErrNotCurrent = fmt.Errorf("no quorum has confirmed the CRL in the last %v", maxListAge)

// A snapshot is a confirmed CRL and its roots, in PEM. It is immutable.
type snapshot struct {
	list                              *revocation.List
	roots, revocationList             string
	rootsDigest, revocationListDigest objects.Digest
	version                           objects.ListVersion
	// lacksRSAList is set if the CRL of an RSA root is missing or earlier than the others.
	lacksRSAList bool
}

func newSnapshot(list *revocation.List, roots, revocationList string) *snapshot {
	return &snapshot{
		list: list, roots: roots, revocationList: revocationList, version: objects.ParseListVersion(revocationList),
		rootsDigest: objects.ComputeDigest(roots), revocationListDigest: objects.ComputeDigest(revocationList),
	}
}

// A confirmation says that its snapshot has every revocation before confirmedAt.
type confirmation struct {
	*snapshot
	confirmedAt time.Time
}

func (c *confirmation) isCurrent() bool { return c != nil && time.Since(c.confirmedAt) <= maxListAge }

// A Source has the CRLs and the roots of one issuer, on the leader and on each standby. It is safe for concurrent use.
type Source struct {
	Follower *Follower
	Issuer   objects.Issuer
	latest   atomic.Pointer[confirmation]
	// incompleteSince is zero while each trusted RSA root has a CRL. Only Run uses it.
	incompleteSince time.Time
}

// Run returns when ctx ends.
func (s *Source) Run(ctx context.Context) {
	wait.UntilWithContext(ctx, func(context.Context) {
		if list, confirmedAt := s.Follower.getList(); !confirmedAt.IsZero() {
			s.updateSnapshot(list, confirmedAt, time.Now())
		}
	}, pollInterval)
}

func (s *Source) updateSnapshot(list *revocation.List, confirmedAt, now time.Time) {
	if previous := s.latest.Load(); previous != nil && previous.list == list {
		s.latest.Store(&confirmation{previous.snapshot, confirmedAt})
		return
	}
	trusted := list
	if s.Issuer == objects.IssuerRSA {
		trusted = revocation.WithRSA(list)
	}
	lists := trusted.ListAll()
	if s.Issuer != objects.IssuerRSA || len(lists) == len(list.ListAll())+len(list.Bundle.RSARoots) {
		s.incompleteSince = time.Time{}
	} else if s.incompleteSince = cmp.Or(s.incompleteSince, now); now.Sub(s.incompleteSince) < rsaListTimeout {
		return
	}
	next := newSnapshot(list, string(credentials.EncodeCertificate(trusted.Bundle.ListCertificates()...)), string(credentials.EncodeRevocationLists(lists)))
	next.lacksRSAList = revocation.LacksRSAList(trusted)
	s.latest.Store(&confirmation{next, confirmedAt})
}

// HasList reports whether a quorum has ever confirmed a CRL. GetCertificateLifetime requires that.
func (s *Source) HasList() bool { return s.latest.Load() != nil }

// IsCurrent reports whether the CRL has every revocation that is older than maxListAge.
func (s *Source) IsCurrent() bool { return s.latest.Load().isCurrent() }

// HasQuorum reports whether a quorum has accepted the host's key in the last 5 seconds. It implies HasList.
func (s *Source) HasQuorum() bool { return s.HasList() && s.Follower.isSynced() }

// GetList returns the latest confirmed CRL. It requires HasList.
func (s *Source) GetList() *revocation.List { return s.latest.Load().list }

// GetCertificateLifetime returns the validity of the CRL, which is the cluster's certificate lifetime.
func (s *Source) GetCertificateLifetime() time.Duration {
	list := s.GetList()
	return list.NextUpdate.Sub(list.ThisUpdate)
}

// ServeHTTP serves the CRL of each root in PEM, while that is current.
func (s *Source) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	latest := s.latest.Load()
	if !latest.isCurrent() {
		http.Error(response, ErrNotCurrent.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "application/x-pem-file")
	response.Header().Set("ETag", fmt.Sprintf(`"%x"`, latest.revocationListDigest))
	http.ServeContent(response, request, "", time.Time{}, strings.NewReader(latest.revocationList))
}
