# Queries omitted polygons that 0.4.0 had indexed

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** After the upgrade, `$geoIntersects` missed a stored polygon whose first ring did not enclose the others.
- **Cause:** The [check of the rings](queries-06-geospatial-differences.md) also applied to stored values, whose errors mean "no location".
- **Fix:** A query of a collection with a `2dsphere` index skips that check, whatever its plan. The index refuses new such values. Other
  collections follow MongoDB.
- **Test:** `test_stored_polygon_matches_after_the_upgrade`, `restore_and_delete_a_location_that_an_earlier_release_has_indexed`.
- **Cost:** Each query copies one flag.
