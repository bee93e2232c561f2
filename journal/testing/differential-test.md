# The differential test

## Problem

MongoDB's semantics for arrays, null and missing fields are defined by its implementation. The test suite must check
them without a `mongod`.

## Choice

A seeded grammar generates the commands, so only a 16-bit digest of each reply is stored: 92 KB for 12 seeds of 11
scenarios, replayed in 0.5 s. Full recordings would show the expected reply on a failure, but take megabytes; a failure
prints the command, and running with `MONGOD_ADDRESS` prints both replies.

## What it found

The first run differed in 1,013 of 23,075 commands, mostly in the order of the reply's own fields. Filters and index
plans agreed from the start. These were wrong:

- `$toString` gave a double 6 digits. Only implicit conversions, as in `$toLower`, do that.
- `$isoWeekYear` returns a long, and the default format of `$dateToString` ends in `Z` in every time zone.
- `$dateFromString` accepts a UTC offset together with `timezone: "UTC"`.
- A projection with only `$slice` and `$elemMatch` keeps the other fields.
- `$shift` uses its default for a missing value too, and a range from `unbounded` to `current` counts documents.
- `$mod` of an integer by 1.0 is an integer. `$multiply` lost the sign of a zero.
- `multipleOf` rejected 1e300, whose decimal remainder is undefined.
- `$expr` in an upsert, `$not` in `$pull`, and `$setOnInsert` through `$[]` of a missing array are errors, and an
  invalid `limit` of `$filter` on an empty array is not.
- Of several errors in one update, the first in path order is reported.

The remaining differences are defects of MongoDB, results that depend on its plan or vary between its runs, and details
that were not worth imitating. They are listed in `docs/compatibility.md`, and the grammar or the normalization leaves
them out. After that, 150 seeds (293,943 commands) agree with MongoDB 7.0.34.

Malformed commands are barely compared. A separate test mutates generated commands, and checks only that each gets a
well-formed reply; 1,500 seeds passed with overflow checks on.
