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

// getChainAsVersion3 sends GetChain like a program that implements state version 3, and so offers no version.
func getChainAsVersion3(t *testing.T, address string) (protocol.Message, error) {
	return callWithoutVersion(t, address, encodeCall(&protocol.GetChain{}))
}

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

func TestStateVersion4RefusesEarlierPrograms(t *testing.T) {
	const relayPortOffset, relayStatusPortOffset = 50, 51
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{StateVersion: 3})
	harness.StartProcess(t, filepath.Join(t.TempDir(), "relay.log"), cluster.Executable, "relay", "--config", cluster.HostConfigPath(),
		"--listen", cluster.Address(relayPortOffset), "--status-listen", cluster.Address(relayStatusPortOffset))
	waitForReplies := func(description string, isExpected func(protocol.Message) bool) {
		for _, address := range []string{cluster.ReplicaAddress(1), cluster.Address(relayPortOffset)} {
			harness.WaitUntil(t, address+" "+description, func() error {
				reply, err := getChainAsVersion3(t, address)
				if err == nil && !isExpected(reply) {
					err = fmt.Errorf("its reply is %+v", reply)
				}
				return err
			})
		}
	}
	waitForReplies("serves the program", func(reply protocol.Message) bool {
		_, isServed := reply.(*protocol.ChainReply)
		return isServed
	})
	for _, address := range []string{cluster.ReplicaAddress(1), cluster.Address(relayPortOffset)} {
		const callIDAndTagLength = 9 // The first release's call for the CRL has no field.
		reply, err := callWithoutVersion(t, address, encodeCall(&protocol.GetRevocationListV3{})[:callIDAndTagLength])
		if refused, isRefused := reply.(*protocol.Refused); !isRefused || !strings.Contains(refused.Reason, "docs/upgrade.md") {
			t.Errorf("%s answers a call of the first release with %+v and the error %v, expected a refusal that names the upgrade", address, reply, err)
		}
	}
	harness.WaitUntil(t, "the version is raised", func() error { return cluster.RunSeptet("parameters", "set", "--state-version=4").Match(0) })
	waitForReplies("names the upgrade", func(reply protocol.Message) bool {
		refused, isRefused := reply.(*protocol.Refused)
		return isRefused && strings.Contains(refused.Reason, "docs/upgrade.md")
	})
	cluster.IssueCertificate("billing", "upgraded")
}
