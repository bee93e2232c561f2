# Required images failed on excluded events

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** With a `$match` on one collection, an update of another gave 47.

**Cause.** The image was checked before the pipeline.

**Fix.** An event without its image first passes the conditions of the leading `$match` stages that do not name the image.

**Test.** `test_required_images_ignore_excluded_events`.

**Cost.** Those conditions are parsed twice.
