package sim

// These tests are expected failures: each passes only while its bug shows.

const bugIsFixed = "so the bug is fixed: invert this test, and remove the known issue"
