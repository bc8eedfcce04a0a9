package test

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/test/harness"
)

// callWithoutVersion sends call like a program that implements state version 3, and so offers no version.
func callWithoutVersion(t *testing.T, address string, call []byte) (protocol.Message, error) {
	dialer := tls.Dialer{Config: &tls.Config{NextProtos: []string{"septet-client/1"}, InsecureSkipVerify: true}}
	conn, err := dialer.DialContext(harness.NewContext(t), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_, err = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(call))), call...))
	var length uint32
	if err := errors.Join(err, binary.Read(conn, binary.BigEndian, &length)); err != nil {
		return nil, err
	}
	payload, err := io.ReadAll(io.LimitReader(conn, int64(length)))
	var frame protocol.Frame
	err = errors.Join(err, wire.Unmarshal(payload, &frame))
	return frame.Message, err
}

func TestProgramsOfStateVersion3AreRefused(t *testing.T) {
	const relayPortOffset, relayStatusPortOffset = 50, 51
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{StateVersion: 3})
	harness.StartProcess(t, filepath.Join(t.TempDir(), "relay.log"), cluster.Executable, "relay", "--config", cluster.HostConfigPath(),
		"--listen", cluster.Address(relayPortOffset), "--status-listen", cluster.Address(relayStatusPortOffset))
	waitForRefusals := func(reason string) {
		for _, address := range []string{cluster.ReplicaAddress(1), cluster.Address(relayPortOffset)} {
			const callIDAndTagLength = 9 // A call of an earlier release may lack fields.
			call := encodeCall(&protocol.GetChain{})
			for encoded, expectedReason := range map[string]string{string(call): reason, string(call[:callIDAndTagLength]): "upgrade"} {
				harness.WaitUntil(t, address+" refuses the call", func() error {
					reply, err := callWithoutVersion(t, address, []byte(encoded))
					refused, isRefused := reply.(*protocol.Refused)
					if err == nil && (!isRefused || !strings.Contains(refused.Reason, expectedReason) || !strings.Contains(refused.Reason, "docs/upgrade.md")) {
						err = fmt.Errorf("its reply is %+v, expected a refusal with %q", reply, expectedReason)
					}
					return err
				})
			}
		}
	}
	waitForRefusals("needs a program of state version 4 or later")
	harness.WaitUntil(t, "the version is raised", func() error { return cluster.RunSeptet("parameters", "set", "--state-version=4").Match(0) })
	waitForRefusals("the cluster has state version 4")
	cluster.IssueCertificate("billing", "upgraded")
}
