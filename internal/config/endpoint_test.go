package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestPortsAndAliasesAreNormalizedOrRefused(t *testing.T) {
	const address = "address = '10.0.0.1:1'\n"
	for settings, expected := range map[string]string{
		address + "ports = {Peer = 2, _mongodb = 1}\naliases = ['@Wiki']": "[{mongodb 1} {peer 2}] [wiki]",
		address + "ports = {a = 0}":                                       "1 to 65535",
		address + "ports = {a = 1, A = 2}":                                "already defined",
		"ports = {a = 1}":                                                 "address",
		"aliases = ['svc']":                                               "reserved",
		"aliases = ['wiki.example.net']":                                  "not a DNS label",
	} {
		host, err := LoadHost(writeTestFile(t, t.TempDir(), hostPrefix+"[[service]]\nname = 'a'\ninstance = 'b'\n"+settings))
		actual := fmt.Sprint(err)
		if err == nil {
			actual = fmt.Sprint(host.Services[0].ListPorts(), host.Services[0].Aliases)
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%q gives %s, expected %s", settings, actual, expected)
		}
	}
}

func TestMetadataKeysKeepTheirCase(t *testing.T) {
	for _, settings := range []string{
		"Metadata = {Env = 'a', env = 'b', 'gitSHA' = 'C'}",
		"metadata.Env = 'a'\nMETADATA.env = 'b'\nmetadata.gitSHA = 'C'",
		"[Service.Metadata]\nEnv = 'a'\nenv = 'b'\ngitSHA = 'C'\n[[SERVICE]]\nName = 'c'\nInstance = 'd'",
	} {
		host, err := LoadHost(writeTestFile(t, t.TempDir(), hostPrefix+"[[service]]\nname = 'a'\ninstance = 'b'\naddress = '10.0.0.1:1'\n"+settings))
		if err != nil {
			t.Fatalf("%q gives %v", settings, err)
		}
		if actual, expected := fmt.Sprint(host.Services[0].Metadata), "map[Env:a env:b gitSHA:C]"; actual != expected {
			t.Errorf("%q gives %s, expected %s", settings, actual, expected)
		}
	}
}
