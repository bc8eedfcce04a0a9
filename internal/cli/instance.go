package cli

import (
	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/schema"
)

func newInstanceCommand() *cobra.Command {
	return newCommandGroup("instance", "Remove, revoke, list and explain the service instances of any host",
		newInstanceChangeCommand("deregister", "Remove an instance's endpoint until its host registers it again",
			func(name schema.InstanceName) schema.Operation { return &schema.Deregister{Name: name} }),
		newInstanceChangeCommand("release", "Remove an instance's endpoint and end its lease, so that any host may take it",
			func(name schema.InstanceName) schema.Operation { return &schema.Release{Name: name} }),
		newInstanceChangeCommand("revoke", "Revoke an instance's certificates, remove its endpoint and block its renewal",
			func(name schema.InstanceName) schema.Operation { return &schema.RevokeInstance{Name: name} }),
		instanceTable.newCommand(), newInstanceExplainCommand())
}

func newInstanceChangeCommand(verb, summary string, build func(schema.InstanceName) schema.Operation) *cobra.Command {
	var instance string
	command := newChangeCommand(&cobra.Command{
		Use:     verb + " SERVICE --instance ID",
		Short:   summary,
		Example: "  septet instance " + verb + " billing --instance b1",
		Args:    cobra.ExactArgs(1),
	}, operatorRole, func(arguments []string) (schema.Operation, error) {
		name, err := parseInstanceName(arguments[0], instance)
		return build(name), err
	})
	addInstanceFlag(command, &instance)
	return command
}
