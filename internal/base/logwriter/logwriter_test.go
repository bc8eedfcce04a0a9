package logwriter

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestStalledReaderLosesOnlyCountedMessages(t *testing.T) {
	const messageCount = 2 * maxQueuedCount
	for messageLength, expectedCount := range map[int]int{10: 1 + maxQueuedCount, 1024: maxQueuedSize / 1024} {
		synctest.Test(t, func(t *testing.T) {
			input, output := io.Pipe()
			writer := New(output, func(droppedCount int64) { fmt.Fprintln(output, "dropped", droppedCount) })
			formatMessage := func(index int) string { return fmt.Sprintf("%*d", messageLength-1, index) }
			for index := range messageCount {
				fmt.Fprintln(writer, formatMessage(index))
				synctest.Wait()
			}
			writer.Close() // It returns although nothing has been read.
			lines := bufio.NewScanner(input)
			expectLine := func(expected string) {
				if !lines.Scan() || lines.Text() != expected {
					t.Fatalf("line is %q, expected %q", lines.Text(), expected)
				}
			}
			for index := range expectedCount {
				expectLine(formatMessage(index))
			}
			expectLine(fmt.Sprint("dropped ", messageCount-expectedCount))
		})
	}
}
