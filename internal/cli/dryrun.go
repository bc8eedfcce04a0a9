package cli

import (
	"crypto/ed25519"
	"errors"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// printDryRun prints what operations would change. Without access to the cluster it prints only the operations.
func printDryRun(command *cobra.Command, signing *signingFlags, operations []schema.Operation) error {
	changes := describeChanges(operations)
	var groups []state.GroupListing
	var operators []state.OperatorListing
	var refusals []error
	err := readState(command, signing, func(reader *state.Reader) (err error) {
		groups, operators, err = readCurrentPolicy(reader, operations)
		if err == nil {
			refusals, err = previewPolicy(reader, signing, operations)
		}
		return err
	})
	if err != nil && classifyError(err) == exitRejected {
		return err
	}
	if err != nil {
		command.PrintErrf("the file is valid, but is not compared with the cluster: %v\n", err)
		return printAppliedChanges(command, changes, "dry run")
	}
	current := describeCurrentPolicy(groups, operators)
	for index, operation := range operations {
		change := &changes[index]
		switch object, isRemoval := getPolicyObject(operation); {
		case refusals[index] != nil:
			change.Error, change.Current = refusals[index].Error(), current[object]
		case current[object] == change.Change, current[object] == "" && isRemoval:
			change.Difference = "unchanged"
		case current[object] == "":
			change.Difference = "create"
		case isRemoval:
			change.Difference, change.Current = "delete", current[object]
		default:
			change.Difference, change.Current = "update", current[object]
		}
	}
	if err := printAppliedChanges(command, changes, "dry run"); err != nil {
		return err
	}
	return errors.Join(refusals...)
}

// previewPolicy returns the error that apply would get for each of operations, or nil.
func previewPolicy(reader *state.Reader, signing *signingFlags, operations []schema.Operation) ([]error, error) {
	var author schema.PublicKey
	if !needsAdminRole(signing, operations) {
		author = schema.PublicKey(signing.authorKey.Public().(ed25519.PublicKey))
	}
	refusals, err := reader.PreviewPolicy(author, operations)
	failures := make([]error, len(refusals))
	for index, refusal := range refusals {
		if refusal != nil && refusal.Code != schema.NotFound { // see applyOperation
			failures[index] = refusal
		}
	}
	return failures, err
}

// A policyObject names either a group or an operator.
type policyObject struct{ group, operator string }

func getPolicyObject(operation schema.Operation) (object policyObject, isRemoval bool) {
	switch o := operation.(type) {
	case *schema.SetGroup:
		object.group = o.Group
	case *schema.DeleteGroup:
		object.group, isRemoval = o.Group, true
	case *schema.SetOperator:
		object.operator, isRemoval = o.Operator, len(o.Services) == 0
	}
	return object, isRemoval
}

func readCurrentPolicy(reader *state.Reader, operations []schema.Operation) ([]state.GroupListing, []state.OperatorListing, error) {
	var groupNames []string
	for _, operation := range operations {
		object, _ := getPolicyObject(operation)
		groupNames = append(groupNames, object.group)
	}
	groups, err := reader.ListGroups(groupNames...)
	if err != nil {
		return nil, nil, err
	}
	operators, err := reader.ListOperators()
	return groups, operators, err
}

// describeCurrentPolicy describes each existing object by the operation that would set it.
func describeCurrentPolicy(groups []state.GroupListing, operators []state.OperatorListing) map[policyObject]string {
	descriptions := map[policyObject]string{}
	for _, group := range groups {
		descriptions[policyObject{group: group.Name}], _ = describeOperation(&schema.SetGroup{Group: group.Name, Grant: group.Grant})
	}
	for _, o := range operators {
		descriptions[policyObject{operator: o.Name}], _ = describeOperation(&schema.SetOperator{Operator: o.Name, Key: o.Key, Services: o.Services})
	}
	return descriptions
}
