package config

import (
	"reflect"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestLetterCaseOfAKeyDropsNothing(t *testing.T) {
	const tables = "[[service]]\nname = 'a'\ninstance = 'a'\nfiles = {directory = 'A'}\n[[service]]\nname = 'b'\ninstance = 'b'\n[service.files]\ndirectory = 'B'\n"
	directory := t.TempDir()
	expected := testutil.Must(LoadHost(writeTestFile(t, directory, hostPrefix+tables)))
	for _, spelling := range []string{"[[Service]]", "[[ 'SERVICE' ]]", `[["\u0053ervice"]]`} {
		host, err := LoadHost(writeTestFile(t, directory, hostPrefix+strings.Replace(tables, "[[service]]\nname = 'b'", spelling+"\nName = 'b'", 1)))
		if err != nil || !reflect.DeepEqual(host, expected) {
			t.Errorf("%s gave %+v with error %v, expected %+v", spelling, host, err, expected)
		}
	}
	for text, expectedError := range map[string]string{
		"Replicas = ['r2.example.net:7700']\n":                      "input:3:",
		"[agent]\ndns_listen = ''\n[Agent]\nDNS_listen = ':53'\n":   "input:6:",
		strings.Replace(tables, "'A'}", "'A', Directory = 'C'}", 1): "input:6:",
	} {
		if _, err := LoadHost(writeTestFile(t, directory, hostPrefix+text)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%q gave error %v, expected one at %s", text, err, expectedError)
		}
	}
}
