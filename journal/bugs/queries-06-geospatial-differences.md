# Geospatial queries missed or added matches

- **Found by:** A model-run comparison of queries with MongoDB 7.0. The `crs` came from a test of applications.
- **Symptom:** `$geoWithin` of overlapping polygons missed a line inside one of them. `$near: [x, y, distance]` ignored the distance.
  A ring outside its shell was indexed. A point with an unknown `crs` was indexed, and failed the searches around
  it.
- **Cause:** An edge of any polygon counted as the boundary. The parsers of a center, a polygon and an indexed point lacked the checks.
- **Fix:** Each stored part must be within one polygon. The third value is the maximum distance. Both invalid values get 16755 and match
  nothing. A deletion and a restore still generate the keys of 0.4.0 for them, so stored data and backups stay usable.
- **Test:** The four cases in `test_mongodb_differences.py` and `test_foreign_values.py`, `listed/geo.txt`, and
  `restore_and_delete_a_location_that_an_earlier_release_has_indexed`.
- **Cost:** Parsing a polygon passes over its shell twice per hole. An unknown `crs` in a query gets error 2, as in MongoDB, instead of 238.
