package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// writeMemberFiles returns a genesis command without admins for four members, and the first one's signing key.
func writeMemberFiles(t *testing.T, firstAddress, secondAddress string) (commandLine string, signingKey schema.PublicKey) {
	t.Chdir(t.TempDir())
	commandLine = "genesis create --domain example.internal"
	for i, address := range []string{firstAddress, secondAddress, "r3.invalid:7700", "r4.invalid:7700"} {
		member := schema.Member{Name: fmt.Sprint("r", i+1), Datacenter: "dc", Address: address, SigningKey: schema.PublicKeyOf(client.GenerateSigningKey())}
		testutil.RequireNoError(t, os.WriteFile(member.Name, testutil.Must(config.EncodeMember(member)), publicMode))
		commandLine += " " + member.Name
	}
	return commandLine, testutil.Must(config.LoadMember("r1")).SigningKey
}

func TestGenesisCreateRejectsAMemberKeyAsAnAdminKey(t *testing.T) {
	commandLine, signingKey := writeMemberFiles(t, "r1.invalid:7700", "r2.invalid:7700")
	runCommandLine(t, commandLine+" --admin "+signingKey.String(), exitInvalidInput, "signing key of member r1")
}

func TestGenesisCreateRejectsEquivalentAddresses(t *testing.T) {
	adminKey := schema.PublicKeyOf(client.GenerateSigningKey())
	for canonical, equivalent := range map[string]string{
		"r1.invalid:7701": "r1.invalid:07701",
		"[::1]:7701":      "[0:0::1]:7701",
		"127.0.0.1:7701":  "[::ffff:127.0.0.1]:7701",
	} {
		commandLine, _ := writeMemberFiles(t, canonical, equivalent)
		runCommandLine(t, commandLine+" --admin "+adminKey.String(), exitInvalidInput, "the same address "+canonical)
	}
}
