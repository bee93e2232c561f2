# A dotted field name left rows in a text index, and a byte order mark hid a word

- **Found by:** A model-run comparison of queries with MongoDB 7.0. The mark came from a test of applications.
- **Symptom:** A search returned a replaced document and counted a deleted one. `sunday` missed a text that starts with U+FEFF.
- **Cause:** The tokenizer joined names into a path, whereas the writer compared only the first component. It also kept U+FEFF in a word.
- **Fix:** Tokenizer version 2 skips such names, as MongoDB does also under `$**`, and removes the mark. Under version 1 the writer compares
  all terms if a path has a dot. Once cluster version 5 is active, maintenance steps delete and refill each text index in place, and
  searches score the documents meanwhile. A second index beside the old one was rejected: it can exceed the limit on definitions, and emits
  index events. Before `upgrade finalize` the old rows stay, because 0.4.0 must be able to read them.
- **Test:** `test_text_index_forgets_deleted_document`, `test_search_finds_the_word_after_a_byte_order_mark`, the seeded
  `rebuild_a_text_index_beside_writes_and_searches`, and `test_repairs.py`.
- **Cost:** Tokenizer version 2, and format version 4 of the definitions during a rebuild. Each text index of 0.4.0 is written once more,
  and its searches read the collection until then.
