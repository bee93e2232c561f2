# A scan of cached blocks read them from the disk again

- **Found by** a model-run comparison of cold scans with release 0.4.0. No release has it.
- **Symptom.** With all blocks of a collection of 34 MB in the block cache and none in the page cache, each scan or fetch through an index read 34 MB
  from the disk, without one miss of the block cache. 0.4.0 read nothing. Answers were right.
- **Cause.** The readahead counted each step to an adjacent block, and prefetched before the lookup in the block cache. Hits there never touch the page
  cache, so the kernel evicts exactly those pages.
- **Fix.** A step to a cached block continues a sequence, but does not count. Ignoring such blocks altogether would end the sequence in a partly cached table.
- **Test.** `io_counts::scan_of_cached_blocks_prefetches_nothing` counted 964,343 prefetched bytes before.
- **Cost.** One more lookup in the block cache for each step to an adjacent block.
