# UTF-8 appended to a UTF-16 name list

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `user_42` became four letters of other scripts, and `create-database` created that name and exited with
  0.
- **Cause:** Almost any even number of bytes is valid UTF-16.
- **Fix:** In a UTF-16 file, a line is rejected if part of it reads as names in UTF-8 and ends with a UTF-8 line ending
  or with the file. Nothing is decoded differently.
- **Tests:** `reject_utf8_that_was_appended_to_utf16` in `src/input/names.rs`.
- **Cost:** Some names, mostly Chinese ones on a last line without a line ending, look the same. They need that line
  ending or `--verbatim`.
