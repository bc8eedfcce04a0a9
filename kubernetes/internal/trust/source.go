// Package trust gives pods the cluster's roots and its CRL: in a ClusterTrustBundle, in ConfigMaps and over HTTP.
//
// Invariants:
//   - A process publishes nothing before a quorum has confirmed it, so no replica can make a new pod of the controller go
//     back to earlier roots or an earlier CRL.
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
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
)

// pollInterval is the time between two looks at the client's memory.
const pollInterval = 200 * time.Millisecond

// rsaListTimeout bounds the wait for the first CRL of an RSA root. A server that checks CRLs rejects every certificate of a
// root that has none, but a root that cannot sign must not stop the revocations of the others.
const rsaListTimeout = 5 * time.Second

// A snapshot is a confirmed CRL and its roots, in PEM. It is immutable.
type snapshot struct {
	list                              *revocation.List
	roots, revocationList             string
	rootsDigest, revocationListDigest objects.Digest
}

func newSnapshot(list *revocation.List, roots, revocationList string) *snapshot {
	return &snapshot{list, roots, revocationList, objects.ComputeDigest(roots), objects.ComputeDigest(revocationList)}
}

// A Source follows the CRL, on the leader and on each standby. It is safe for concurrent use.
type Source struct {
	Client *blocking.Client
	Issuer objects.Issuer
	latest atomic.Pointer[snapshot]
	// incompleteSince is zero while each trusted RSA root has a CRL. Only Run uses it.
	incompleteSince time.Time
}

// Run returns when ctx ends.
func (s *Source) Run(ctx context.Context) {
	go s.Client.WatchListState(ctx, func() {}) // The client fetches the CRL only while that is watched.
	if s.Issuer == objects.IssuerRSA {
		s.Client.FollowRSALists()
	}
	wait.UntilWithContext(ctx, func(context.Context) {
		if list, isCurrent := s.Client.RevocationList(); isCurrent {
			s.updateSnapshot(list, time.Now())
		}
	}, pollInterval)
}

func (s *Source) updateSnapshot(list *revocation.List, now time.Time) {
	if previous := s.latest.Load(); previous != nil && previous.list == list {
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
	s.latest.Store(newSnapshot(list, string(credentials.EncodeCertificate(trusted.Bundle.ListCertificates()...)), string(credentials.EncodeRevocationLists(lists))))
}

// HasList reports whether a quorum has ever confirmed a CRL. GetCertificateLifetime and a ConfigMapWriter require that.
func (s *Source) HasList() bool { return s.latest.Load() != nil }

// HasQuorum reports whether a quorum has confirmed the CRL in the last 5 seconds. It implies HasList.
func (s *Source) HasQuorum() bool {
	_, isCurrent := s.Client.RevocationList()
	return isCurrent && s.HasList()
}

// GetCertificateLifetime returns the validity of the CRL, which is the cluster's certificate lifetime.
func (s *Source) GetCertificateLifetime() time.Duration {
	list := s.latest.Load().list
	return list.NextUpdate.Sub(list.ThisUpdate)
}

// ServeHTTP serves the CRL of each root in PEM. Without a quorum it serves the last confirmed ones.
func (s *Source) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	latest := s.latest.Load()
	if latest == nil {
		http.Error(response, "no quorum has confirmed a CRL yet", http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "application/x-pem-file")
	response.Header().Set("ETag", fmt.Sprintf(`"%x"`, latest.revocationListDigest))
	http.ServeContent(response, request, "", time.Time{}, strings.NewReader(latest.revocationList))
}
