# A stored `$regexMatch` validator of 0.1.0 refused every document

- **Found by:** A model-run test of upgrades.
- **Symptom:** After the upgrade, a validator with `[\w-.]` in `$regexMatch` failed each insert with 121. A stored pattern with both
  `\x{e0}` and `\u0100` failed too. `\b` matches other text than under 0.1.0, and no upgrade step said so.
- **Cause:** An expression compiles its pattern when it is evaluated, outside the parsing of stored definitions. The fallback used a PCRE2
  option that disables `\x{}`.
- **Fix:** A validator that meets an invalid pattern is evaluated again with the stored syntax, which now rewrites `\u`. `\b` equals
  MongoDB's, and no stored definition tells which release created it, so it has an upgrade step.
- **Test:** `test_stored_patterns.py`, `accept_the_patterns_of_the_first_release_in_a_validator`.
- **Cost:** Such a validator is evaluated twice.
