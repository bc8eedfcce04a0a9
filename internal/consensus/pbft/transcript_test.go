package pbft

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

var rewriteTranscripts = flag.Bool("rewrite", false, "rewrite the output in testdata/*.txt")

// TestTranscripts runs testdata/*.txt on four members. Unindented lines are comments or commands,
// and indented lines are the expected output. Status and Echo messages are not shown.
func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no transcripts: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			actual := runTranscript(t, string(expected))
			if *rewriteTranscripts {
				if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if actual != string(expected) {
				t.Errorf("output differs from %s:\n%s", path, actual)
			}
		})
	}
}

type transcript struct {
	*cluster
	output   strings.Builder
	payloads map[schema.Hash]string
}

func runTranscript(t *testing.T, input string) string {
	s := &transcript{cluster: startCluster(t, 4), payloads: map[schema.Hash]string{nullDigest: "null"}}
	s.checkpointsEnabled, s.observeReady = false, s.printReady
	for line := range strings.Lines(input) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		s.output.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			s.runCommand(words[0], words[1:])
		}
	}
	return s.output.String()
}

func (s *transcript) runCommand(command string, arguments []string) {
	var nodes []*node
	for _, argument := range arguments {
		if id, err := strconv.Atoi(argument); err == nil {
			nodes = append(nodes, s.nodes[id-1])
		}
	}
	switch command {
	case "run": // DURATION
		duration, err := time.ParseDuration(arguments[0])
		if err != nil {
			s.t.Fatal(err)
		}
		s.runFor(duration)
	case "propose": // MEMBER PAYLOAD
		s.payloads[HashPayload([]byte(arguments[1]))] = arguments[1]
		s.propose(nodes[0], arguments[1])
	case "drop": // PHASE to MEMBER...
		s.isDropped = func(_, to *node, message Message) bool {
			votes := listVotes(message)
			return len(votes) > 0 && votes[0].Phase.String() == arguments[0] && slices.Contains(nodes, to)
		}
	case "heal":
		s.isDropped = nil
	case "crash": // MEMBER...
		for _, n := range nodes {
			fmt.Fprintf(&s.output, "    %d keeps %d of %d records\n", n.config.Self, n.durableCount, len(n.wal))
			s.crashNode(n, 0)
		}
	case "complain": // MEMBER...
		for _, n := range nodes {
			n.core.Complain()
		}
	case "start": // MEMBER...
		for _, n := range nodes {
			s.startNode(n)
		}
	case "state":
		for line := range strings.Lines(s.describeNodes()) {
			s.output.WriteString("    " + line)
		}
	default:
		s.t.Fatalf("unknown command %q", command)
	}
}

func (s *transcript) printReady(n *node, ready Ready) {
	printLine := func(text string) {
		fmt.Fprintf(&s.output, "    %4dms %d %s\n", s.now.Milliseconds(), n.config.Self, text)
	}
	var texts []string
	recipients := map[string][]schema.MemberID{}
	for _, message := range ready.Messages {
		envelope, _ := DecodeMessage(message.Data)
		if text := s.describeMessage(envelope.Message); text != "" {
			if recipients[text] == nil {
				texts = append(texts, text)
			}
			recipients[text] = append(recipients[text], message.To)
		}
	}
	for _, text := range texts {
		printLine(fmt.Sprint("sends ", text, " to ", recipients[text]))
	}
	for _, decision := range ready.Decisions {
		printLine(fmt.Sprintf("decides slot %d = %s", decision.Slot, s.payloads[decision.Digest]))
	}
}

func (s *transcript) describeMessage(message Message) string {
	switch message := message.(type) {
	case *Proposal:
		return "proposal" + s.describeSlot(message.Vote.Statement)
	case *Vote:
		return message.Phase.String() + s.describeSlot(message.Statement)
	case *Certificate:
		if message.Phase == PhaseComplaint {
			return fmt.Sprintf("complaint-certificate(view %d)", message.View)
		}
		return "commit-certificate" + s.describeSlot(message.Statement)
	case *ViewChange:
		text := fmt.Sprintf("view-change(view %d, checkpoint %d", message.Vote.View, message.Vote.Slot)
		for _, prepared := range message.listCertificates() {
			text += ", prepared" + s.describeSlot(prepared.Statement)
		}
		return text + ")"
	case *NewView:
		return fmt.Sprintf("new-view(view %d)", message.Vote.View)
	case *PayloadRequest:
		return "payload-request(" + s.payloads[message.Digest] + ")"
	case *PayloadReply:
		return "payload(" + s.payloads[message.Digest] + ")"
	}
	return ""
}

func (s *transcript) describeSlot(statement Statement) string {
	return fmt.Sprintf("(view %d, slot %d = %s)", statement.View, statement.Slot, s.payloads[statement.Digest])
}
