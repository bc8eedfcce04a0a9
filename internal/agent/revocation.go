package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"
	"weak"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/base/workqueue"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/revocation"
)

// maxRevocationFileSize is above the PEM of the longest two CRLs that a replica can send.
const maxRevocationFileSize = 48 << 20

// errListReplaced says that a stored list need not be decoded.
var errListReplaced = errors.New("a replica has supplied this CRL or a later one")

var errListNotDecoded = errors.New("the stored CRL has not been decoded")

// The client holds the agent's only CRL. A revocationFiles converts between it and the instances'
// files, once for each list however many instances there are.
type revocationFiles struct {
	// reads runs one read of a whole file at a time, so that the next can use its result.
	reads *workqueue.Queue

	mutex sync.Mutex
	// restored holds the SHA-256 of each file whose list the client has been given.
	restored map[[sha256.Size]byte]bool
	// decodedLists are those of the last file that was decoded, whose SHA-256 is decodedDigest.
	decodedLists            []*x509.RevocationList
	decodedDigest           [sha256.Size]byte
	encoded, encodedWithRSA encodedList
}

// An encodedList holds the PEM of list. That is longer than the list, so it is kept only while a writer uses it.
type encodedList struct {
	list   *revocation.List
	start  weak.Pointer[byte]
	length int
}

// encodeList returns the content of the file for list. It is shared and must not be modified.
func (f *revocationFiles) encodeList(list *revocation.List) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	cached := &f.encoded
	if list.Bundle.TrustsRSA {
		cached = &f.encodedWithRSA
	}
	start := cached.start.Value()
	if start == nil || !isSameList(list, cached.list) {
		encoded := credentials.EncodeRevocationLists(list.ListAll())
		start = &encoded[0]
		cached.start, cached.length = weak.Make(start), len(encoded)
	}
	cached.list = list
	if list.Receipt != nil {
		f.decodedLists, f.decodedDigest = nil, [sha256.Size]byte{}
	}
	return unsafe.Slice(start, cached.length)
}

// restoreList gives cluster the CRLs in root, and returns them.
func (f *revocationFiles) restoreList(cluster *blocking.Client, root *os.Root) ([]*x509.RevocationList, error) {
	file, err := credentials.OpenRegularFile(root, credentials.RevocationListFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return f.restoreListFrom(cluster, file)
}

// restoreListFrom does not hold the mutex while it reads file, which may hang.
func (f *revocationFiles) restoreListFrom(cluster *blocking.Client, file io.ReaderAt) (lists []*x509.RevocationList, err error) {
	hash := sha256.New()
	length, err := io.Copy(hash, io.NewSectionReader(file, 0, maxRevocationFileSize))
	if err != nil {
		return nil, err
	}
	digest := [sha256.Size]byte(hash.Sum(nil))
	if lists, err = f.restoreContent(cluster, digest, nil); !errors.Is(err, errListNotDecoded) {
		return lists, err
	}
	f.reads.Run(func() {
		if lists, err = f.restoreContent(cluster, digest, nil); !errors.Is(err, errListNotDecoded) {
			return
		}
		content := make([]byte, length)
		if _, err = file.ReadAt(content, 0); err == nil {
			lists, err = f.restoreContent(cluster, sha256.Sum256(content), content)
		}
	})
	return lists, err
}

// restoreContent gives cluster the CRLs of the file with digest. If content is nil and it needs that, it returns errListNotDecoded.
func (f *revocationFiles) restoreContent(cluster *blocking.Client, digest [sha256.Size]byte, content []byte) (_ []*x509.RevocationList, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if held, _ := cluster.RevocationList(); f.restored[digest] && held != nil && held.Receipt != nil {
		return nil, errListReplaced
	}
	if digest != f.decodedDigest {
		if content == nil {
			return nil, errListNotDecoded
		}
		lists, err := credentials.DecodeRevocationLists(content)
		if err != nil {
			return nil, err
		}
		f.decodedDigest, f.decodedLists = digest, lists
	}
	if !f.restored[digest] { // A failure may end once the client has a longer chain or a later bundle.
		err = cluster.RestoreRevocationList(f.decodedLists...)
		f.restored[digest] = err == nil
	}
	return f.decodedLists, err
}

func isSameList(a, b *revocation.List) bool {
	return a == b || a != nil && b != nil && a.Bundle.Version == b.Bundle.Version &&
		slices.EqualFunc(a.ListAll(), b.ListAll(), func(a, b *x509.RevocationList) bool { return bytes.Equal(a.Signature, b.Signature) })
}

// restoreRevocationList keeps a restart from forgetting a revocation or a change of the roots: a replica
// could then serve an older CRL than the one in the files, or none.
func (i *instance) restoreRevocationList(directory string) {
	cluster := i.agent.client
	bundles, err := readDirectory(directory, func(root *os.Root) (storedBundles, error) {
		lists, err := i.agent.revocationFiles.restoreList(cluster, root)
		roots, rootsErr := credentials.ReadUnverifiedBundle(root)
		if errors.Is(err, errListReplaced) || rootsErr != nil || cluster.Bundle() == nil {
			return storedBundles{}, err
		}
		return buildStoredBundles(cluster.Bundle(), readBundleVersion(root, i.agent.hostKey, roots), roots, lists), err
	})
	if bundles != (storedBundles{}) { // A new directory has no roots, and the instance keeps those of its predecessor.
		i.updateSnapshot(func(*snapshot) { i.storedBundles = cmp.Or(i.storedBundles, bundles) })
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errListReplaced) {
		i.getLogger().Warn("ignoring the stored CRL", "error", err)
	}
}

func (i *instance) getStoredBundles() storedBundles {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.storedBundles
}

func (a *agent) distributeRevocationLists(ctx context.Context) error {
	// An agent without instances fetches no CRL.
	select {
	case <-ctx.Done():
		return nil
	case <-a.instances.hasInstances:
	}
	a.client.WatchListState(ctx, func() {
		for _, instance := range a.instances.listInstances() {
			instance.updateSnapshot(func(*snapshot) {})
			instance.scheduleDelivery()
		}
	})
	return nil
}

// RevocationListStatus describes the CRL that the agent holds.
type RevocationListStatus struct {
	Index      int64     `json:"index"`
	ThisUpdate time.Time `json:"this_update"`
	NextUpdate time.Time `json:"next_update"`
	// Current says that a quorum has confirmed, in the last 5 seconds, that no newer CRL exists. If an instance trusts
	// the RSA roots, the agent also holds that CRL of each.
	Current bool `json:"current"`
}

// getRevocationListStatus returns an error if workloads that check the CRL would reject every peer, or may get none.
func (a *agent) getRevocationListStatus() (status RevocationListStatus, err error) {
	if a.client.IsConfirmingList() {
		err = errors.New("no quorum has confirmed the CRL since the start")
	}
	list, isCurrent := a.client.RevocationList()
	if list == nil {
		return status, errors.New("no replica has supplied a CRL")
	}
	for _, part := range revocation.WithRSA(list).ListAll() {
		if err == nil && !part.NextUpdate.IsZero() && time.Now().After(part.NextUpdate) {
			err = fmt.Errorf("the CRL expired at %s; its issuer is %q", part.NextUpdate.Format(time.RFC3339), part.Issuer)
		}
	}
	if revocation.LacksRSAList(revocation.WithRSA(list)) && slices.ContainsFunc(a.instances.listInstances(), func(i *instance) bool { return i.service.TrustsRSA() }) {
		isCurrent = false
	}
	return RevocationListStatus{list.Number.Int64(), list.ThisUpdate, list.NextUpdate, isCurrent}, err
}

// checkWorkloadListSize fails from shortly before the size at which the Workload API refuses the callers of i. List may be nil.
func (i *instance) checkWorkloadListSize(list *revocation.List) error {
	if list == nil || i.service.Workload == nil || i.service.Workload.OmitCRL {
		return nil
	}
	totalSize := 0
	for _, part := range list.ListAll() {
		totalSize += len(part.Raw)
	}
	if totalSize <= workloadapi.MaxRevocationListSize {
		return nil
	}
	return fmt.Errorf("the CRL has %d bytes, and the Workload API may refuse callers from %d; set service.workload.omit_crl, and read %s instead",
		totalSize, workloadapi.MaxRevocationListSize, credentials.RevocationListFile)
}
