package chaos

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	jobService = "batch"
	// maxReleaseDelay is how long an endpoint may outlast `septet run`, by docs/run.md.
	maxReleaseDelay = 5 * time.Second
)

// A job is a process of `septet run`, whose command has started.
type job struct {
	instance
	command *exec.Cmd
	// input ends the command when it is closed.
	input *os.File
	// directory is SEPTET_CREDENTIALS.
	directory string
}

// startJob returns once the command of the job runs.
func (a *agentHost) startJob(ctx context.Context, i instance) (*job, error) {
	arguments := []string{"run", i.service, "--socket", a.getSocket("claims"), "--instance", i.id, "--address", i.address, "--timeout", agentCallTimeout.String()}
	if i.issuer != "" {
		arguments = append(arguments, "--issuer", i.issuer)
	}
	if i.lifetime != 0 {
		arguments = append(arguments, "--lifetime", i.lifetime.String())
	}
	inputReader, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer inputReader.Close()
	var errorOutput bytes.Buffer
	j := &job{instance: i, input: input, command: a.Command(context.WithoutCancel(ctx), append(arguments, "--", "sh", "-c", `echo "$SEPTET_CREDENTIALS"; exec cat`)...)}
	j.command.Env, j.command.Stdin, j.command.Stderr = append(j.command.Env, "XDG_RUNTIME_DIR="+a.socketDirectory), inputReader, &errorOutput
	output, err := j.command.StdoutPipe()
	if err == nil {
		err = j.command.Start()
	}
	if err != nil {
		input.Close()
		return nil, err
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	if j.directory = strings.TrimSpace(line); err != nil {
		return nil, fmt.Errorf("septet run: %w: %s", j.stop(false), errorOutput.Bytes())
	}
	return j, nil
}

// stop kills `septet run` or ends its command, and returns the result of the process.
func (j *job) stop(kills bool) error {
	if kills {
		_ = j.command.Process.Kill() // It fails only if the process has exited.
	}
	j.input.Close()
	return j.command.Wait()
}

// recordJob runs a short job, with either issuer and either lifetime.
func (w *workloadRecorder) recordJob(ctx context.Context, random *rand.Rand) {
	i := instance{
		service: jobService, id: fmt.Sprint("job-", random.Uint32()), address: drawAddress(random),
		issuer: drawElement(random, "", "rsa"), lifetime: drawElement(random, 0, shortLifetime),
	}
	duration := time.Duration(random.Int64N(int64(2 * maxFaultTime)))
	w.recordRun(ctx, i, random.IntN(2) == 0, func(*job) { _ = sleep(ctx, duration) }) // The end of ctx ends the job.
}

// recordRun runs a job while hold runs. It records its files at both ends, and its endpoint.
func (w *workloadRecorder) recordRun(ctx context.Context, i instance, kills bool, hold func(*job)) {
	var j *job
	event := i.newEvent(history.KindCredential)
	w.recordCall(ctx, event, func(ctx context.Context) (err error) {
		if j, err = w.startJob(ctx, i); err != nil {
			return err
		}
		return readCredentialFiles(j.directory, event)
	})
	if j == nil {
		return
	}
	start := history.Now()
	hold(j)
	event = i.newEvent(history.KindCredential)
	w.recordCall(ctx, event, func(context.Context) error { return readCredentialFiles(j.directory, event) })
	w.recordPresence(history.KindPresent, i, start)
	if err := j.stop(kills); err != nil && !kills {
		w.writer.Append(&history.Event{Kind: history.KindFailure, Start: start, End: history.Now(), Text: "septet run: " + err.Error()})
	}
	if w.datacenter == relayDatacenter {
		w.recordAbsence(ctx, i, maxReleaseDelay+maxRequestDelay)
	} else {
		w.recordAbsence(ctx, i, maxReleaseDelay)
	}
}

// recordAbsence records that the endpoint of i must be gone after delay.
func (w *workloadRecorder) recordAbsence(ctx context.Context, i instance, delay time.Duration) {
	start := history.Now().Add(delay)
	if sleep(ctx, delay+presenceInterval) == nil {
		w.recordPresence(history.KindAbsent, i, start)
	}
}
