# `-haves` did not exclude `having`

- **Found by:** An earlier model-run comparison with MongoDB.
- **Symptom:** A negated word missed a document that has its stem only in a stop word. `$toDouble`, `$toDecimal` and `$abs` took a signaling
  decimal NaN for a quiet one.
- **Cause:** The index lacks stop words, and a search read the documents only if the negated term was itself one.
- **Fix:** It compares the term with the terms of the stop words. The three operators follow MongoDB.
- **Test:** `listed/text.txt` and `listed/analytics.txt`, with MongoDB's recorded replies.
- **Cost:** A few more negated words make a search read its candidates.
