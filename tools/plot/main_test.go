package main

import (
	"encoding/xml"
	"strings"
	"testing"
)

const (
	timelineInput = "phase,certificates,request_p99_ms,answered,refused,unanswered,wrong\na<b,0,,5,0,0,0\nc,270,85.5,2000000,1,0,0\n"
	barsInput     = "chart,label,value,low,high\nRate,Septet,12000,11000,12500\nRate,a<b,0.5,,\n"
)

func TestChartsAreWellFormed(t *testing.T) {
	for kind, input := range map[string]string{"timeline": timelineInput, "bars": barsInput} {
		var output strings.Builder
		if err := run([]string{kind}, strings.NewReader(input), &output); err != nil {
			t.Fatal(err)
		}
		if err := xml.Unmarshal([]byte(output.String()), new(struct{})); err != nil || strings.Contains(output.String(), "NaN") || !strings.Contains(output.String(), "a&lt;b") {
			t.Errorf("%s gives the error %v for:\n%s", kind, err, output.String())
		}
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	for _, input := range []string{"", timelineInput, strings.Replace(barsInput, "0.5", "-1", 1), strings.Replace(barsInput, "0.5", "", 1)} {
		if err := run([]string{"bars"}, strings.NewReader(input), new(strings.Builder)); err == nil {
			t.Errorf("no error for %q", input)
		}
	}
}
