# Name lists and schema files

## The problem

A database name may contain almost any character, so `user_a,` and `user_a` followed by U+200B were created as written,
with exit code 0. A JSON parser keeps the last of two equal keys, which dropped a unique index.

## Options

| Option | Verdict |
| --- | --- |
| Repair the text: strip quotes and separators, normalize Unicode | Rejected. Such names are legal and may exist, so a repair can move or replace another database. Only byte order marks, line endings and surrounding spaces are removed, which we judged never to be intended. |
| Restrict names on the server | Rejected. It breaks applications whose names are ids such as `auth0\|123`. |
| A list of forbidden punctuation | Rejected. Each spreadsheet and word processor adds another quote or separator. |
| A list of allowed characters, with `--verbatim` | Chosen. |

A bad line fails as one name and the others continue, as a name that the server rejects always did. That keeps a pipe of
30 million names streaming.

Schema files are parsed by `serde_json` and then scanned once more for tokens, because a deserializer sees neither the
source text of a number nor whether a character was escaped. An escape is visible, so it is the way to ask for an invisible
character. A number is accepted if printing its double with as many digits gives the same digits: that admits `0.1` and
`0.10000000000000001`, and rejects `9007199254740993.0`.

A one-word title above a list cannot be told from a name, unless it is a common column header such as `name`.
