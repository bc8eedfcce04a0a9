package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestRequestThatCannotBeSubmittedIsNotWritten(t *testing.T) {
	startClusterWithHost(t)
	var commandLine strings.Builder
	commandLine.WriteString("group set g --out request.pem --timeout 1m")
	for number := range schema.MaxGrantRules {
		fmt.Fprintf(&commandLine, " --service %s%d.%s", strings.Repeat("a", 60), number, strings.Repeat("b", 63))
	}
	for number := range 20 {
		fmt.Fprintf(&commandLine, " --dns-suffix %s%d.example.com", strings.Repeat("c", 60), number)
	}
	runCommandLine(t, commandLine.String(), exitInvalidInput, fmt.Sprint("expected at most ", schema.MaxRequestLength))
	if _, err := os.Stat("request.pem"); err == nil {
		t.Error("request.pem exists")
	}
}
