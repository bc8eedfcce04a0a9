package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/lomafreight/septet/internal/net/transport"
)

// A storm's requests saturate their process, and resolvers in it would miss their deadlines in the
// Go scheduler's queue. So the resolvers get a process of their own, in which each has a second
// connection. That would distort the load if more than one in minHostsPerResolver hosts did so.
// See journal/storm-generator.md.
const minHostsPerResolver = 10

// A resolverProcess is a child process that runs RunResolvers. It exchanges JSON values:
//
//	to the child    the Options
//	from the child  true, once its caches are full
//	to the child    the start time, each confirmation, and the end of the input
//	from the child  its Report
type resolverProcess struct {
	command       *exec.Cmd
	input         io.WriteCloser
	output        *json.Decoder
	confirmations chan confirmation
}

func (s *storm) needsResolverProcess() bool {
	return len(s.ResolverCommand) > 0 && s.LookupRate > 0 && !s.Restart.isEnabled() && s.ResolverCount*minHostsPerResolver <= s.HostCount
}

// startResolverProcess returns when the child's caches are full.
func (s *storm) startResolverProcess() (*resolverProcess, error) {
	command := exec.Command(s.ResolverCommand[0], s.ResolverCommand[1:]...)
	command.Stderr = s.Progress
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	p := &resolverProcess{command: command, input: input, output: json.NewDecoder(output), confirmations: make(chan confirmation, len(s.positions))}
	if err := errors.Join(json.NewEncoder(input).Encode(&s.Options), p.output.Decode(new(bool))); err != nil {
		return nil, fmt.Errorf("start the resolvers' process: %w", errors.Join(err, command.Wait()))
	}
	return p, nil
}

func (p *resolverProcess) begin(_ context.Context, start time.Time) {
	go func() {
		defer p.input.Close()
		// If a write fails, the child has ended, which finish reports.
		encoder := json.NewEncoder(p.input)
		_ = encoder.Encode(start)
		for confirmed := range p.confirmations {
			_ = encoder.Encode(confirmed)
		}
	}()
}

func (p *resolverProcess) confirm(confirmed confirmation) { p.confirmations <- confirmed }

func (p *resolverProcess) finish() (*Report, error) {
	close(p.confirmations)
	report := new(Report)
	if err := errors.Join(p.output.Decode(report), p.command.Wait()); err != nil {
		return nil, fmt.Errorf("read the report of the resolvers' process: %w", err)
	}
	return report, nil
}

func (p *resolverProcess) close() {
	_ = p.input.Close()
	_ = p.command.Wait() // finish has already waited, unless the storm did not start
}

// RunResolvers is the program of Options.ResolverCommand.
func RunResolvers(ctx context.Context, dialer transport.Dialer, stdin io.Reader, stdout, stderr io.Writer) error {
	input, output := json.NewDecoder(stdin), json.NewEncoder(stdout)
	options := Options{Dialer: dialer, Progress: stderr}
	if err := input.Decode(&options); err != nil {
		return fmt.Errorf("read the options: %w", err)
	}
	s := newStorm(options)
	s.Renew = true // the hosts are enrolled
	defer s.closeHosts()
	if err := s.setUpHosts(ctx); err != nil {
		return err
	}
	s.Renew = options.Renew
	lookups, err := s.prepareLocalLookups(ctx)
	if err != nil {
		return err
	}
	defer lookups.close()
	var start time.Time
	if err := errors.Join(output.Encode(true), input.Decode(&start)); err != nil {
		return fmt.Errorf("read the start time: %w", err)
	}
	addUsage := s.measureUsage()
	lookups.begin(ctx, time.Now().Add(time.Until(start))) // on the monotonic clock
	for confirmed := (confirmation{}); input.Decode(&confirmed) == nil; {
		lookups.confirm(confirmed)
	}
	report, _ := lookups.finish() // It cannot fail.
	addUsage(report)
	return output.Encode(report)
}
