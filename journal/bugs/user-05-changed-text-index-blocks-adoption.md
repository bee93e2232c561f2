# A changed text index blocked the adoption

- **Found by:** A model-run test from the view of an application team.
- **Symptom:** The application had repeated the declared text index. A version added a field, and with it a new default name, and failed
  with "can have only one text index".
- **Cause:** A successor was matched only by name, so the repetition outlasted the declaration.
- **Fix:** A declared text index succeeds the previously declared one. `dropIndexes: "*"` also ends the repetitions of declared indexes.
- **Test:** `test_schema_adds_a_field_to_a_repeated_text_index`.
- **Cost:** None.
