"""The errors of lookups must match ErrNotFresh and ErrInvalid as documented (G4, G6). The control has an epoch chain, and invalid labels."""
from client_lib import run_test

run_test(lambda cluster: cluster.run_go_program("lookup_error_classes"))
