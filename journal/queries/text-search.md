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

RESULTS
