# Text search as index rows

## Problem

A journaling application could search its entries only with `$regex`, which reads all of them and knows no word forms.

## Options

| Option | Why not, or why |
| --- | --- |
| A search engine's own files | Transactions, replication, moves, backups and erasure would each need a second path |
| Rows with BM25 | Its corpus counters would make all writers of a collection conflict |
| Rows with MongoDB's score | Chosen. A score depends only on its document, and applications get the rankings that they know |

A key is the term, the inverted score and the `_id`. With the score in the key, the writer's comparison of keys finds what an update changes,
and one term's best documents come first. The price is that several terms cannot be merged in order, so all their entries are read.

The design had Unicode word segmentation. MongoDB splits at delimiter properties instead, so `3.5` and `a@b.c` would have given other
terms. The properties come from ICU4X, which the collations use already. A test pins a digest of the terms of every character and of
suffixed stop words, so that an upgrade of a crate cannot silently change stored terms.

Comparing NLTK's stop words with MongoDB's answers showed equal lists for five languages, 54 differences in English and up to 158 elsewhere.
Only English is adjusted, because NLTK's list would make `will` and `can` unsearchable.

The score travels beside the document, in the statement's environment. A hidden field would have shown in `$$ROOT`, and computing it again
costs a tokenization per result.

## Results

Milliseconds through PyMongo, on entries of 330 words from the manual. Each is the minimum of up to 15 runs, with three replicas, MongoDB 7.0.34
and the client on three cores of a loaded machine. A query for one `_id` takes 0.5 ms there. Searches return the best 20.

| Search | 4 MB | MongoDB | 40 MB | MongoDB |
| --- | --- | --- | --- | --- |
| A rare word, unranked | 0.6 | 0.5 | 0.5 | 0.5 |
| `database`, which is in most entries | 0.5 | 11 | 0.6 | 105 |
| Two such words | 3.4 | 14 | 14 | 142 |
| One such word without another | 3.1 | 103 | 15 | 1,087 |
| A phrase | 1.7 | 11 | 5.5 | 137 |
| A phrase with such a word that no entry has | 9.9 | 16 | 86 | 203 |
| Such a word, the newest first | 8.6 | 7.4 | 58 | 66 |
| Its count | 2.1 | 7.3 | 11 | 71 |
| One insertion | 1.1 | 1.3 | 1.7 | 6.0 |
| Building the index | 707 | 644 | 8,537 | 7,728 |

Counting without fetching took the count from 6.9 to 2.1 ms at 4 MB. Replacing two sorts of all entries by a hash map and a selection left two
words at 3.4 ms, so the sorts were a wrong guess. A count, which does little but read the entries, costs as much per entry. The goal of 2 ms is
therefore missed by searches that read more than about 1,300 entries, or fetch several hundred documents.
