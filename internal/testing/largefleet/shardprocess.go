package largefleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"github.com/lomafreight/septet/internal/testing/sites"
)

// shardSettings let a shard finish most phases without a collection. All shards would start one together, and saturate the machine.
var shardSettings = []string{"GOMAXPROCS=2", "GOGC=300"}

// A shardProcess is the coordinator's end of a shard.
type shardProcess struct {
	index   int
	command *exec.Cmd
	encoder *json.Encoder
	decoder *json.Decoder
	logPath string
}

func (r *runner) startShard(ctx context.Context, setup shardSetup) (*shardProcess, error) {
	name := "shard" + strconv.Itoa(setup.Index)
	p := &shardProcess{index: setup.Index, command: r.cluster.Command(ctx), logPath: r.cluster.Path(name + ".log")}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p.command.Path, p.command.Args, p.command.Stderr = r.Executable, []string{r.Executable, ShardCommand}, logFile
	p.command.Env = append(p.command.Env, r.cluster.ListSettings(sites.Datacenters[getDatacenterIndex(int32(setup.Index))])...)
	p.command.Env = append(append(p.command.Env, shardSettings...), r.getProfileSetting(name))
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	p.encoder, p.decoder = json.NewEncoder(input), json.NewDecoder(output)
	return p, p.encoder.Encode(setup)
}

// call sends message, and waits for the reply.
func (p *shardProcess) call(message, reply any) error {
	err := p.encoder.Encode(message)
	if err == nil {
		err = p.decoder.Decode(reply)
	}
	if err != nil {
		log, _ := os.ReadFile(p.logPath) // Without it the error is still true.
		return fmt.Errorf("shard %d: %w; the end of its log:\n%s", p.index, err, log[max(0, len(log)-1000):])
	}
	return nil
}

func (p *shardProcess) isInLostDatacenter() bool {
	return getDatacenterIndex(int32(p.index)) == lostDatacenter
}

func (p *shardProcess) kill() {
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	_ = p.command.Wait()
}
