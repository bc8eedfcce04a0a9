# Reading the files that people save

**Problem.** Configuration, keys, CSRs and tokens arrive through Windows editors, mail and secret stores. A
misread is worse than a rejection, and a rejection is useless without the file, line and cause.

**Options.** YAML guesses types, so an instance named `no` or `007` changes meaning. JSON has no comments.
TOML with a strict decoder reports unknown keys with positions, so it was chosen. Text decoding is one call
to `x/text`. Values are checked after decoding, against an index from each key to its line, so the structs
keep plain strings and all errors in a file are reported at once.

**What failed.**

- `encoding/pem` is line-oriented and skips a damaged block silently. The reader now finds the boundaries
  itself, accepts indentation and a block flattened to one line, and names the line of a truncated one.
- The decoder gives no position when `UnmarshalText` rejects a bare number, as in `interval = 5`, which is
  the likeliest mistake for a duration. A binary search over prefixes of the file finds the line.
- Eight kinds of file were rewritten in 143 variants (encodings, line ends, wrappers, edits). I saw no silent
  misread, and the PEM, token and receipt files were rejected only when empty. Two TOML messages were
  useless: a quoted number printed a whole Go struct, and a non-breaking space was reported as `Â`. Both are
  reworded. Quoting the offending line would have been simpler, but a token given as `--config` by mistake
  would then be printed.
