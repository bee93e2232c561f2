# Regular expressions on PCRE2

Patterns used to be translated for `fancy-regex`. At least twelve constructs silently matched other texts than in
MongoDB, and a recursive pattern on a text of two bytes allocated until the store died. A library call could not be
stopped, and its cost was estimated from the pattern.

## Options

| Option | Verdict |
| --- | --- |
| Translate more constructs | No end: verbs, recursion, `\K` and conditions have no equivalent. |
| The `pcre2` crate | Exposes neither limits nor callouts. |
| `pcre2-sys` with match, depth and heap limits only | The match limit starts again at each start position, and one step can scan the whole text. It bounds no time. |
| The JIT | Not built. It turns tenants' input into machine code, and most patterns are compiled for one statement. |
| `pcre2-sys` with a callout before each item | Chosen. The callout reports work, so a match stops like any other loop. |

Between two callouts runs at most one pass over the text. That pass, and a large compilation, are announced as blocking
calls. The heap limit starts at 64 KiB, and the match starts again with four times as much, reserved first.

## What went wrong

- **Callouts quadruple the code**, and PCRE2's is limited to 64 KiB. A list of 3,000 words, which MongoDB accepts, does
  not fit. Such a pattern runs without callouts, anchored at one start position per call.
- **The match limit turned answers into errors.** `^(a+)+$` on 5,000 letters had returned no document, in linear time.
  MongoDB returns none because it treats the limit as a mismatch, which is wrong for other patterns. We did not try
  `pcre2_dfa_match`, whose states include repeat counts. Instead the callout remembers the pairs of offsets that it has
  seen and backtracks at a repeated one. That is exact when the offsets are the whole state, and starts after 100,000 steps.
- **`(?=.*foo)(?=.*bar)` on 20 kB exceeded a limit of 2 s**, because PCRE2 tries an assertion at every start position.
  The callout now skips the positions inside a line for this form.
- **Stored validators cannot be compiled when the definitions are loaded.** One that PCRE2 refuses, such as `[\w-.]`,
  would make the whole database unreadable, and an expensive one would move every statement off the worker thread. They
  are compiled on use, with a second attempt in JavaScript's syntax.
- **The largest item in the profile of a short match was `memcmp` of zero bytes** on an empty vector's dangling pointer, for the literal prefix.

A filter with `12+3$` over 6,000 short strings takes 1.2 times as long as with the automaton (`time_statements`, the
best of nine alternating runs; noisier runs gave up to 1.7).
