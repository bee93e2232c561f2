# Finding silent differences from MongoDB

The generated differential test ran 293,943 commands without a difference, and users still found wrong answers. Its
grammar leaves out known differences and has few unusual arguments. So a second test enumerates them, and accepts only
MongoDB's reply or an error that says "not supported".

Besides the reported faults it found:

| Input | Was | MongoDB |
| --- | --- | --- |
| A local time that occurs twice | The first occurrence | The second, unless `$dateAdd` starts at the first one's offset |
| `$jsonSchema` with `required: ["a.b"]` | A field of that name | A path |
| `range: ["current", 0]` | All documents with that value | From the document itself |
| `$rank` of null and of a missing field | Equal | Different |
| A delete with `limit: 0.5` | Deleted all matches | Refused |
| `onError`, `onNull` | Always evaluated | Only when needed |
| `9999-12-31` | Out of range | A date |
| Eight locales, such as `se` | Root order: `icu_collator` has no data for them | Their own order |

## Dates

MongoDB's `timelib` accepts an open-ended grammar, so "we cannot parse it" does not mean "invalid", and `onError` used
to overwrite valid dates. We did not link `timelib`, since one more C parser would read tenants' input. The parser has
three outcomes instead, and reports "invalid" only for classes of text that the test confirms. The cost is that some
garbage with several numbers fails the statement, where MongoDB would use `onError`.

## `$natural`

Recording insertion order needs another index in every collection, and data that exists has none. The order is refused.
