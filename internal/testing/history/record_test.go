package history

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
)

func TestTruncatedRecordKeepsItsCompleteEvents(t *testing.T) {
	var output bytes.Buffer
	writer := NewWriter(&output, "client", [32]byte{})
	var flushedLengths []int
	for i := range 5 {
		writer.Append(&Event{Kind: KindFault, Start: Time(i + 1)})
		if err := writer.Flush(); err != nil {
			t.Fatal(err)
		}
		flushedLengths = append(flushedLengths, output.Len())
	}
	for length, minCount := flushedLengths[0], 0; length <= output.Len(); length++ {
		if length == flushedLengths[minCount] {
			minCount++
		}
		record, err := ReadRecord(bytes.NewReader(output.Bytes()[:length]))
		if err != nil || !record.Truncated || len(record.Events) < minCount {
			t.Fatalf("%d bytes give %+v and error %v, expected a truncated record with %d events", length, record, err, minCount)
		}
	}
}

func compressText(text string) []byte {
	var output bytes.Buffer
	compressor := gzip.NewWriter(&output)
	fmt.Fprint(compressor, text)
	compressor.Close()
	return output.Bytes()
}

func TestReadRecordNamesTheCause(t *testing.T) {
	for expected, data := range map[string][]byte{
		"gzip header":  []byte("text"),
		"no header":    compressText(""),
		"version is 2": compressText("{\"version\":2}\n"),
		"line 2":       compressText("{\"version\":1}\n[\n"),
	} {
		if _, err := ReadRecord(bytes.NewReader(data)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	f.Add("{\"version\":1}\n{\"kind\":\"head\",\"data\":\"AQ==\"}\nnull\n")
	f.Fuzz(func(_ *testing.T, text string) {
		if record, err := ReadRecord(bytes.NewReader(compressText(text))); err == nil {
			_, _ = Check([]*Record{record}, Options{}) // It must not panic.
		}
	})
}

func TestFetchLogReadsFullAndPartialBundles(t *testing.T) {
	var expected [][]byte
	resources := map[string][]byte{"/checkpoint": []byte("origin\n258\n" + strings.Repeat("A", 43) + "=\n\n")}
	for index := range 258 {
		path := []string{"/tile/entries/000", "/tile/entries/001.p/2"}[index/bundleWidth]
		expected = append(expected, encode(int64(index)))
		resources[path] = encode(resources[path], uint16(8), int64(index))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(resources[r.URL.Path]) }))
	defer server.Close()
	if actual, err := FetchLog(t.Context(), server.URL); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("FetchLog returns %d entries and error %v, expected the %d served", len(actual), err, len(expected))
	}
}
