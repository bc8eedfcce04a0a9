package largefleet

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/testing/chaos"
)

// callTimeout bounds each step between two phases.
const callTimeout = 2 * time.Minute

// Run runs this machine's roles through the phases. On the coordinator's machine it fails if a request has failed or an answer was wrong.
func Run(ctx context.Context, options Options) error {
	if err := options.complete(ctx); err != nil {
		return err
	}
	phases, err := options.listPhases()
	if err != nil {
		return err
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	_ = os.Remove(options.getSeptetPath()) // It exists only in a resumed run.
	if err := os.Symlink(options.Executable, options.getSeptetPath()); err != nil {
		return err
	}
	var machineErr error
	var machines sync.WaitGroup
	machineCtx, stopMachine := context.WithCancel(ctx)
	defer stopMachine()
	if slices.Contains(options.layout.listMachineNames(), options.MachineName) {
		machines.Go(func() { machineErr = runMachine(machineCtx, &options, phases) })
	}
	if options.layout.getCoordinator().machineName == options.MachineName {
		err = runCoordinator(ctx, &options, phases)
		stopMachine()
	}
	machines.Wait()
	return cmp.Or(err, machineErr)
}

// getSeptetPath returns a link under whose name septet-fleet is the septet command.
func (o *Options) getSeptetPath() string { return o.getPath(chaos.SeptetProgram) }

func (o *Options) getPath(elements ...string) string {
	return filepath.Join(o.Directory, filepath.Join(elements...))
}

func (o *Options) runSeptet(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, o.getSeptetPath(), arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("septet %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}
