package runner

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/agent/credentials"
)

// startFollowingTrust keeps the roots and the CRL current without a claim. No file changes after stop has returned.
func (h *holder) startFollowingTrust(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for hasWarned := false; ctx.Err() == nil; {
			err := h.client.FollowTrust(ctx, &h.Request, h.storeFiles)
			if _, isRefusal := errors.AsType[*claimapi.StatusError](err); isRefusal && !hasWarned {
				hasWarned = true
				fmt.Fprintf(h.Warnings, "septet: the roots and the CRL are not being updated; retrying: %v\n", err)
			}
			select {
			case <-ctx.Done():
			case <-time.After(claimRetryInterval):
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// keepMissingLists returns current, followed by the CRLs in previous of those roots in bundle for which it has none. A
// restarted agent lacks the CRL of an RSA root that cannot sign. All arguments are PEM.
func keepMissingLists(previous, current, bundle []byte) []byte {
	countBlocks := func(encoded []byte) int { return bytes.Count(encoded, []byte("-----BEGIN ")) }
	if countBlocks(current) >= countBlocks(previous) { // This spares decoding long CRLs.
		return current
	}
	// An invalid value has no lists.
	previousLists, _ := credentials.DecodeRevocationLists(previous)
	currentLists, _ := credentials.DecodeRevocationLists(current)
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		root, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue
		}
		isOfRoot := func(list *x509.RevocationList) bool { return bytes.Equal(list.AuthorityKeyId, root.SubjectKeyId) }
		if index := slices.IndexFunc(previousLists, isOfRoot); index >= 0 && !slices.ContainsFunc(currentLists, isOfRoot) {
			currentLists = append(currentLists, previousLists[index])
		}
	}
	return credentials.EncodeRevocationLists(currentLists)
}
