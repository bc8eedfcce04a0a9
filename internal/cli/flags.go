package cli

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// durationValue is a flag that also accepts days, as in "90d".
type durationValue time.Duration

func (d *durationValue) Type() string { return "duration" }

func (d *durationValue) String() string {
	if *d == 0 {
		return "0" // pflag then prints no default
	}
	return config.FormatDuration(time.Duration(*d))
}

func (d *durationValue) Set(text string) error {
	duration, err := config.ParseDuration(text)
	*d = durationValue(duration)
	return err
}

func addDurationFlag(command *cobra.Command, target *time.Duration, name string, defaultValue time.Duration, usage string) {
	*target = defaultValue
	command.Flags().Var((*durationValue)(target), name, usage)
}

// requireFlags makes it a usage error to omit one of the named flags.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addInstanceFlag gives command the required flag --instance.
func addInstanceFlag(command *cobra.Command, instance *string) {
	command.Flags().StringVar(instance, "instance", "", "instance `ID`, a DNS label that is unique within the service")
	requireFlags(command, "instance")
}

// parseLabel returns the canonical spelling of a DNS label. Kind names it in the error.
func parseLabel(kind, label string) (string, error) {
	label = config.NormalizeName(label)
	return label, invalidInput(schema.ValidateLabel(kind, label))
}

// parseInstanceName returns the canonical spelling of a service name and an instance ID.
func parseInstanceName(service, instance string) (schema.InstanceName, error) {
	name := schema.InstanceName{Service: config.NormalizeName(service), Instance: config.NormalizeName(instance)}
	return name, invalidInput(name.Validate())
}

// parameterFlags hold the cluster parameters that the user gave. The others are zero.
type parameterFlags schema.Parameters

func (f *parameterFlags) register(command *cobra.Command) {
	addDurationFlag(command, &f.CertificateLifetime, "cert-lifetime", 0, "lifetime of certificates and endpoint leases")
	addDurationFlag(command, &f.MaxClockSkew, "max-clock-skew", 0, "largest accepted difference between the leader's clock and a replica's")
	addDurationFlag(command, &f.Retention, "retention", 0, "how long log entries are kept")
	addDurationFlag(command, &f.KeyRotationInterval, "key-rotation-interval", 0, "how often each replica rotates its signing key")
	addDurationFlag(command, &f.ShareRefreshInterval, "share-refresh-interval", 0, "how often the threshold keys are reshared")
	annotateFlags(command, refuseZeroAnnotation, "cert-lifetime", "max-clock-skew", "retention", "key-rotation-interval", "share-refresh-interval")
}

// override returns base with the parameters that the user gave.
func (f *parameterFlags) override(base schema.Parameters) schema.Parameters {
	return schema.Parameters{
		StateVersion:         cmp.Or(f.StateVersion, base.StateVersion),
		CertificateLifetime:  cmp.Or(f.CertificateLifetime, base.CertificateLifetime),
		MaxClockSkew:         cmp.Or(f.MaxClockSkew, base.MaxClockSkew),
		Retention:            cmp.Or(f.Retention, base.Retention),
		KeyRotationInterval:  cmp.Or(f.KeyRotationInterval, base.KeyRotationInterval),
		ShareRefreshInterval: cmp.Or(f.ShareRefreshInterval, base.ShareRefreshInterval),
	}
}

// adminSetFlags name the admin keys and their threshold.
type adminSetFlags struct {
	keySources []string
	threshold  uint8
}

func (f *adminSetFlags) register(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.keySources, "admin", nil, "an admin's public `key`, as a file or in hexadecimal (repeatable)")
	command.Flags().Uint8Var(&f.threshold, "threshold", 0, "`number` of admins that must sign (default: a majority)")
	annotateFlags(command, refuseZeroAnnotation, "threshold")
	requireFlags(command, "admin")
}

func (f *adminSetFlags) loadAdmins() (schema.Admins, error) {
	admins := schema.Admins{Threshold: cmp.Or(f.threshold, uint8(len(f.keySources)/2+1))}
	for _, source := range f.keySources {
		key, err := config.LoadPublicKey(source)
		if err != nil {
			return admins, invalidInput(err)
		}
		admins.Keys = append(admins.Keys, key)
	}
	return admins, invalidInput(admins.Validate())
}

// loadMembers reads member descriptions.
func loadMembers(paths []string) ([]schema.Member, error) {
	var members []schema.Member
	for _, path := range paths {
		member, err := config.LoadMember(path)
		if err != nil {
			return nil, invalidInput(err)
		}
		members = append(members, member)
	}
	return members, nil
}
