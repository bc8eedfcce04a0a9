package restart

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func TestNamedProgramRestartsWithOneEntry(t *testing.T) {
	t.Parallel()
	const instanceCount = 20
	cluster := harness.StartCluster(t, devcluster.Options{})
	config, observer := testutil.Must(hostconfig.Load(cluster.HostConfigPath())), cluster.OpenClient()
	config.Process = "shop"
	credentials := make([]*client.Credential, instanceCount)
	runProgram := func(count int) {
		program := testutil.Must(client.New(config))
		defer program.Close()
		var identities []*client.Identity
		for index, stored := range credentials[:count] {
			name := schema.InstanceName{Service: "shop", Instance: fmt.Sprint("i", index)}
			identities = append(identities, testutil.Must(program.NewIdentity(client.IdentityConfig{Name: name, Address: fmt.Sprint("10.0.0.1:", 8000+index), Stored: stored})))
		}
		for index, identity := range identities {
			credentials[index] = testutil.Must(identity.WaitForCredential(harness.NewContext(t)))
		}
		harness.WaitUntil(t, "the service has the program's endpoints", func() error {
			answer, err := observer.Lookup(harness.NewContext(t), "shop")
			if err == nil && len(answer.Endpoints) != count {
				err = fmt.Errorf("it has %d, expected %d", len(answer.Endpoints), count)
			}
			return err
		})
	}
	runProgram(instanceCount)
	first := cluster.GetStatus().Size
	runProgram(instanceCount - 1)

	var operations []string
	_, entries := cluster.ReadLog(1, cluster.GetStatus().Size)
	for _, encoded := range entries[first:] {
		switch entry := testutil.Must(schema.ParseEntry(encoded)).(type) {
		case *schema.ChangeEntry:
			if entry.Request.Author == schema.PublicKeyOf(config.HostKey) {
				operations = append(operations, fmt.Sprintf("%T", entry.Request.Operation))
			}
		case *schema.CertificateEntry:
			if entry.Request.Author == schema.PublicKeyOf(config.HostKey) {
				operations = append(operations, "a certificate")
			}
		}
	}
	// The program may have ended before the Release.
	if expected := []string{"*schema.OpenIncarnation", "*schema.Deregister", "*schema.Release"}; !slices.Equal(operations, expected) && !slices.Equal(operations, expected[:2]) {
		t.Errorf("a restart without one instance has logged %q, expected %q", operations, expected)
	}
}
