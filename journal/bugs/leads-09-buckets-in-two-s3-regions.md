# With buckets in two S3 regions, no database could be erased or undropped

**Found by.** A model-run test of suspected bugs.

**Symptom.** `eraseDatabase` and `undropDatabase` failed with 6 in both regions.

**Cause.** A store signed all requests for its one `AWS_REGION`.

**Fix.** The client takes a bucket's region from the header `x-amz-bucket-region` of a 301 or 400, and repeats the call. That needs no
setting or format, and also serves `restore --archive`. Rejected: the library's `resolve_bucket_region`, which ignores `AWS_ENDPOINT`.

**Test.** `test_erase_and_undrop_with_buckets_in_two_s3_regions`, through a proxy that checks signatures. Amazon itself, and so the 301, was
not tested.

**Cost.** One failed request per process and foreign bucket.
