# Geospatial comparisons tested all pairs of edges

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** `$geoWithin` of 25 polygons with 2,000 vertices in one with 5,000 took 21 s. `$geoIntersects`, multipolygons, the check of many holes
  and many points in one detailed polygon had the same growth.
- **Cause:** Each vertex and edge was tested against every edge of the other geometry.
- **Fix:** A geometry indexes its edges and polygons in trees of boxes. A point is located by the edges between it and the previous point, because
  a ray from outside crosses many edges of a jagged polygon. `s2` 0.2.0 has no exact predicate, so a path with an uncertain orientation is
  discarded for that ray, and the ray for the former scan.
- **Test:** `test_geo_within_of_detailed_polygons`, which now takes 0.1 s, and `compare_geometries_with_linear_work`. 2,800 random conditions on
  100 geometries each, most with vertices on a grid, gave the same documents or error code as the previous build.
- **Cost:** About 80 bytes per edge. A point still takes time for each edge between it and the previous one: 200,000 random points took 0.5 s in a
  circle of 5,000 vertices, and 7.9 s in a star with as many long spikes. In a square they took 0.30 s, against 0.25 s (one run each).
