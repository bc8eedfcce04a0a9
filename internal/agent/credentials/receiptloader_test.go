package credentials

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestReceiptLoaderReadsAPipeOnceAndVerifiesEachLoad(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	index, _ := log.AppendRevocationList()
	log.Commit()
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	_, err = writer.Write(testutil.Must(log.Chain.FormatReceipt(log.BuildReceipt(index))))
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))

	var loader ReceiptLoader
	path := fmt.Sprintf("/dev/fd/%d", reader.Fd())
	for attempt := range 2 {
		if receipt, err := loader.Load(path, log.Chain); err != nil || receipt.Index != index {
			t.Fatalf("load %d returns %v with error %v, expected the receipt of index %d", attempt, receipt, err, index)
		}
	}
	if _, err := loader.Load(path, verifytest.NewLog(4).Chain); err == nil {
		t.Error("the receipt verifies under another genesis")
	}
}
