package config

import (
	"reflect"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestAppendedAgentTablesAreMerged(t *testing.T) {
	const first, second = "[[service]]\nname = 'a'\ninstance = 'a'\n", "[[service]]\nname = 'b'\ninstance = 'b'\n[service.workload]\nuser = '1'\n"
	const dns, socket, zone = "dns_listen = ''\n", "workload_socket = '''\n[agent]'''\n", "stale_zone = true"
	directory := t.TempDir()
	expected := testutil.Must(LoadHost(writeTestFile(t, directory, hostPrefix+first+second+"[agent]\n"+dns+socket+zone)))
	host, err := LoadHost(writeTestFile(t, directory, hostPrefix+"[agent]\n"+dns+first+"  [ 'Agent' ] # comment\n"+socket+second+"[agent]\n[agent]\n"+zone))
	if err != nil || !reflect.DeepEqual(host, expected) {
		t.Errorf("the result is %+v with error %v, expected %+v", host, err, expected)
	}
	for text, expectedError := range map[string]string{
		"[agent]\n" + dns + "[agent]\n" + dns:              `input:6: key "agent.dns_listen" is already set in line 4`,
		"[agent]\n" + first + "[agent]\nlisten = ''\n":     `input:8: unknown key "agent.listen"`,
		"[agent]\n[agent]\n\ndns_listen = 'port'\n":        "input:6: listen address",
		"[agent]\n[agent]\n" + zone + "\n[[service]]\n":    `input:6: key "name" is required`,
		"[agent]\n[agent]\nstale_zone = \n":                "input:5:",
		"[agent]\nrelays = ['10.1.0.21:7750']\n":           `input:4: unknown key "agent.relays"; move it above the first table`,
		first + "relays = ['10.1.0.21:7750']\n":            "move it above the first table",
		strings.Repeat("[agent]\n", maxTableRepetitions+1): "already exists",
	} {
		if _, err := LoadHost(writeTestFile(t, directory, hostPrefix+text)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%q gave error %v, expected %q", text, err, expectedError)
		}
	}
}

func FuzzSplitRepeatedTable(f *testing.F) {
	f.Add("a = 1\n[agent]\nb = '''\n[agent]'''\n[[service]]\n [agent]\nc = [\n1]\n[agent.d]")
	f.Fuzz(func(t *testing.T, text string) {
		lines := make([]string, strings.Count(text, "\n")+1)
		for _, part := range splitRepeatedTable(text, "agent") {
			for index, line := range strings.Split(part, "\n") {
				lines[index] += line
			}
		}
		if joined := strings.Join(lines, "\n"); joined != text {
			t.Errorf("the parts have the lines %q, expected each line of %q once", joined, text)
		}
	})
}
