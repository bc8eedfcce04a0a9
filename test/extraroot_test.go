package test

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

func TestConcurrentRootAddKeepsTheNewestCRLOfEachRoot(t *testing.T) {
	t.Parallel()
	const listCount = 5
	cluster, names, expiry := harness.StartCluster(t, devcluster.Options{}), []string{"first", "second"}, time.Now().Add(time.Hour)
	var commands [][]string
	for _, name := range names {
		key := client.GenerateSigningKey()
		root := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, SubjectKeyId: []byte(name), NotAfter: expiry,
			IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		}
		rootPath := harness.WriteFile(t, cluster.Path(name+".der"), string(testutil.Must(x509.CreateCertificate(rand.Reader, root, root, key.Public(), key))))
		for number := range int64(listCount) {
			list := testutil.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{Number: big.NewInt(number), ThisUpdate: time.Now(), NextUpdate: expiry}, root, key))
			listPath := harness.WriteFile(t, cluster.Path(fmt.Sprintf("%s-%d.crl", name, number)), string(list))
			commands = append(commands, []string{"root", "add", name, "--cert", rootPath, "--crl", listPath})
		}
	}
	strangerPath := cluster.Path("stranger.key")
	cluster.RunSeptet("key", "generate", strangerPath).Expect(0)
	cluster.RunSeptet(append(commands[0], "--admin-key", strangerPath)...).Expect(exitRejected)

	results := make([]harness.Result, len(commands))
	var group sync.WaitGroup
	for i, arguments := range commands {
		group.Go(func() { results[i] = cluster.RunSeptet(arguments...) })
	}
	group.Wait()
	for i, result := range results {
		if isNewest := i%listCount == listCount-1; isNewest || result.Match(2, "--crl is older") != nil {
			result.Expect(0, "committed")
		}
	}

	reader := cluster.OpenClient()
	head := testutil.Must(reader.GetHead(harness.NewContext(t)))
	harness.WaitUntil(t, "the resolver has every change", func() error {
		answer, err := reader.Lookup(harness.NewContext(t), "absent")
		if err == nil && answer.Head.Size < head.Size {
			err = fmt.Errorf("head has size %d, expected at least %d", answer.Head.Size, head.Size)
		}
		return err
	})
	roots := testutil.Must(reader.GetRevocationList(harness.NewContext(t))).Bundle.ExtraRoots
	if len(roots) != len(names) {
		t.Errorf("the bundle has %d extra roots, expected %d", len(roots), len(names))
	}
	for _, root := range roots {
		if number := root.RevocationList.Number.Int64(); number != listCount-1 {
			t.Errorf("the CRL of %s has number %d, expected %d", root.Name, number, listCount-1)
		}
	}
}
