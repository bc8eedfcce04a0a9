# `name lookup web.internal` returned another service if the domain was `internal`

**Found by** an independent tester of the agent and its interfaces (script `grants-namespace-equal-to-domain-lookup`).

**How it showed.** It gave the endpoints of the alias `@web`, not those of the service `web` in the namespace `internal`.

**Cause.** With a domain of one label, an alias's DNS name is also a valid service name.

**Fix.** The command and the status page refuse such a name, and give both unambiguous forms. `DialContext`, which takes no alias, reads it as the service. Refusing the namespace would not help a cluster that has it, and a fallback from one meaning to the other would return another service's endpoints whenever the first is empty.

**Cost.** With a domain of one label, `name lookup` needs `@web` or `web.internal.` for an alias.

**Test.** `schema.TestNameOfBothAnAliasAndAServiceIsRefused`.
