package fleet

import (
	"context"
	"io"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/mockcluster"
)

const resolversArgument = "resolvers"

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != resolversArgument {
		os.Exit(m.Run())
	}
	if err := RunResolvers(context.Background(), nil, os.Stdin, os.Stdout, os.Stderr); err != nil {
		log.Fatal(err)
	}
}

func newResolverProcessOptions(t *testing.T) Options {
	t.Helper()
	options := newOptions(mockcluster.Start(t, time.Hour))
	options.RunID, options.Progress, options.LookupRate = "test", io.Discard, 5000
	options.HostCount, options.ResolverCount, options.ResolverCommand = 10, 1, []string{os.Args[0], resolversArgument}
	return options
}

func TestStormRunsFewResolversInAnotherProcess(t *testing.T) {
	options := newResolverProcessOptions(t)
	options.Rate = 200
	report, err := RunStorm(t.Context(), options)
	if err != nil || report.Err() != nil || report.Verified != 40 || report.Resolvers != 1 || report.Lookups == 0 {
		t.Errorf("report is %+v with error %v, expected 40 verified and correct lookups", report, err)
	}
	options.RunID, options.ResolverCommand = "other", []string{"false"}
	if _, err := RunStorm(t.Context(), options); err == nil || !strings.Contains(err.Error(), "resolvers' process") {
		t.Errorf("error is %v, expected the failure of the resolvers' process", err)
	}
}

func TestResolverProcessChecksAnswersAgainstConfirmations(t *testing.T) {
	s := newStorm(newResolverProcessOptions(t))
	defer s.closeHosts()
	if err := s.setUpHosts(t.Context()); err != nil {
		t.Fatal(err)
	}
	process, err := s.startResolverProcess()
	if err != nil {
		t.Fatal(err)
	}
	defer process.close()
	process.begin(t.Context(), time.Now().Add(-10*time.Second))
	process.confirm(confirmation{HeadSize: 1 << 40})
	report, err := process.finish()
	if err != nil || report.LookupsWrong == 0 {
		t.Errorf("report is %+v with error %v, expected answers that are older than the confirmed head", report, err)
	}
}
