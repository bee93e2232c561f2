# A regular expression of the documented size was refused

- **Found by** a model-run check of the documented limits.
- **Symptom.** A pattern of 32,762 to 32,764 bytes failed with 2, as did a shorter one with options.
- **Cause.** The limit was 32,761 bytes for the pattern and its options together.
- **Fix.** It is 32,764 bytes for each.
- **Test.** `accept_a_regular_expression_of_the_documented_size`.
- **Cost.** None. MongoDB 7.0.34 refuses patterns of this size, so the manual is the reference here.
- **Refuted lead.** A `comment` of 70 kB passes the limit of 64 KiB on generic fields. That limit bounds what a front retains, and it
  retains only the start of a comment. MongoDB 7.0.34 accepts that comment too, and a refusal would break working programs. The manual
  now names the exception.
