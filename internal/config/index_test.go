package config

import (
	"fmt"
	"testing"
)

func TestIndexIsDecimalUnlessItIsUnmistakablyASerialNumber(t *testing.T) {
	for text, expected := range map[string]int64{
		"0": 0, "601": 601, "serial=0259\r": 601, "0x259": 601, "02:59": 601, "025A": 602, "serial=1000": 4096, "1000": 1000,
	} {
		index, err := ParseIndex(text)
		if err != nil || index != expected {
			t.Errorf("ParseIndex(%q) is %d with error %v, expected %d", text, index, err, expected)
		}
	}
	for _, text := range []string{"", "0259", "076", "-1", "1e3", "1_0", "0x", "2:59", "serial=-1", "9223372036854775808", "0x8000000000000000"} {
		index, err := ParseIndex(text)
		if err == nil {
			t.Errorf("ParseIndex(%q) is %d, expected an error", text, index)
		}
	}
}

func FuzzParseIndex(f *testing.F) {
	f.Add("serial=02:59")
	f.Fuzz(func(t *testing.T, text string) {
		expected, _ := ParseIndex(text)
		for _, format := range []string{"%d", "serial=%04X", "%#x"} {
			index, err := ParseIndex(fmt.Sprintf(format, expected))
			if err != nil || index != expected {
				t.Errorf("%d in format %s parses as %d with error %v", expected, format, index, err)
			}
		}
	})
}
